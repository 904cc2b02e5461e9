"""Makes one checkpoint of rescue files that are each damaged in other tensors."""

from __future__ import annotations

import contextlib
import dataclasses
from collections.abc import Iterable, Sequence
from pathlib import Path

import xxhash

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.draft import draft_at
from swarmfill.checkpoint.locations import locate
from swarmfill.state.layout import Description
from swarmfill.transfer import root_of


class _File:
    def __init__(self, path: Path | str) -> None:
        try:
            self.contents = form.check(stored := form.Stored(path), allow_damaged=True)
            self.views = form.views(stored.map(), self.contents.description.tensors)
        except (OSError, ValueError) as error:
            reason = error.strerror if isinstance(error, OSError) else error
            raise _refusal(f"{path} cannot be read: {reason}") from None
        self.path, self.step, self.damaged = path, self.contents.step, dict(self.contents.damaged)


@dataclasses.dataclass
class _Mended:
    """A `Capture` whose tensors lie in the files."""

    description: Description
    views: list[memoryview]

    def describe(self) -> Description:
        return self.description

    def buffers(self) -> Sequence[memoryview]:
        return self.views


def mend(files: Iterable[Path | str], path: Path | str, *, keep_damage: bool = False) -> Path | str:
    """Writes the latest step in `files` to `path`, with each tensor from a file where it is sound.

    It raises if a tensor is sound in none, unless `keep_damage` accepts it as it is: with its
    flipped bit, or with whatever a failed step or repair wrote over it. Returns where the
    checkpoint is, as `Worker.save` does. The `files` are not changed.
    """
    opened = sorted(map(_File, files), key=lambda each: -each.step)
    if not opened:
        raise _refusal("no file was given")
    latest = opened[0]
    contents, description = latest.contents, latest.contents.description
    for each in opened:
        own = each.contents
        if (own.run, own.description.tensors) != (contents.run, description.tensors):
            raise _refusal(f"{latest.path} and {each.path} are of different runs or layouts")
        if each.step == latest.step and own.description.values != description.values:
            raise _refusal(f"{latest.path} and {each.path} differ in their plain values")
    views = [_sound(opened, place, keep_damage) for place in range(len(description.tensors))]
    root = root_of(mended := _Mended(description, views))
    contents = dataclasses.replace(contents, root=root, damaged=())
    with contextlib.closing(draft_at(locate(path), own=True)) as draft:
        return draft.place(draft.write(contents, mended)).path


def _sound(files: Sequence[_File], place: int, keep_damage: bool) -> memoryview:
    """A tensor has the same bytes at every step since it was last written."""
    latest = files[0]
    name = latest.contents.description.tensors[place].name
    since = latest.damaged.get(name, latest.step)
    sound = [each for each in files if each.step >= since and name not in each.damaged]
    if len(sound) > 1 and len({xxhash.xxh3_128_digest(each.views[place]) for each in sound}) > 1:
        paths = " and ".join(str(each.path) for each in sound)
        raise _refusal(f"{name!r} differs in {paths}, and nothing shows which is right")
    if not (sound or keep_damage):
        raise _refusal(
            f"no file has a sound {name!r} of step {since} or later. Add another worker's file, "
            "or restore an earlier checkpoint. keep_damage=True accepts the tensor as it is, with "
            "a flipped bit or with whatever a failed step or repair wrote over it"
        )
    return (sound[0] if sound else latest).views[place]


def _refusal(reason: str) -> form.BadCheckpoint:
    return form.BadCheckpoint(f"Cannot mend: {reason}. Nothing was written.")
