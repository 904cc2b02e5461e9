"""Deletes older checkpoints down to the tool's limit."""

from __future__ import annotations

from collections.abc import Iterable
from pathlib import Path

from swarmfill.torch.integrations import folders, in_place, spares
from swarmfill.torch.integrations.manifest import manifest_of


def rotate(
    found: Iterable[Path], limit: int | None, kept: Iterable[Path], by: folders.Draft, sign: str
) -> None:
    """`found` goes from the oldest to the newest. Those that are `kept` stay in any case.

    So do the newest of all, and the newest of the run that has just saved. Unfinished ones go
    first, and then those that were made up. So neither kind takes the place of another.
    """
    if not limit or limit <= 0:
        return
    idle = [each for each in found if not in_place.is_being_written(each)]
    finished = [each for each in idle if spares.is_finished(each, sign)]
    own = [each for each in finished if folders.stamp_of(each).founded_ns == by.stamp.founded_ns]
    staying = {*kept, *finished[-1:], *own[-1:]}
    made_up = [each for each in finished if _is_made_up(each)]
    order = [each for each in idle if each not in finished] + made_up
    if not by.made_up:
        order += [each for each in finished if each not in made_up]
    for each in [each for each in order if each not in staying][: max(len(idle) - limit, 0)]:
        in_place.disturb_writers(each)  # One that was paused must not finish a part of it.
        folders.remove([each, *spares.beside(each, spares.SPARE)], by.root.parent)


def _is_made_up(folder: Path) -> bool:
    manifest = manifest_of(folder)
    return manifest is not None and manifest.made_up
