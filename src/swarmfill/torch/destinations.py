"""Where an exported model's files go: a folder on a disk, or one in a bucket."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import torch
from safetensors import SafetensorError
from safetensors.torch import save_file

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.bucket.client import Bucket
from swarmfill.checkpoint.locations import Location, Url
from swarmfill.errors import SwarmfillError
from swarmfill.net import files
from swarmfill.state.layout import Tensor

_METADATA = {"format": "pt"}
_MOST_TEXT_BYTES = 1 << 28


class _OnDisk:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def place(self, name: str) -> Path:
        return self._folder / name

    def sizes(self, names: Iterable[str]) -> dict[str, int]:
        """Of those that exist."""
        return {n: self.place(n).stat().st_size for n in names if self.place(n).exists()}

    def read(self, name: str) -> bytes:
        return self.place(name).read_bytes()

    def write(self, name: str, text: bytes) -> None:
        files.write(self.place(name), text)

    def write_tensors(self, by_file: Mapping[str, dict[str, torch.Tensor]]) -> None:
        self._folder.mkdir(parents=True, exist_ok=True)
        with contextlib.ExitStack() as drafts:
            for name, content in by_file.items():
                try:
                    draft = drafts.enter_context(files.replacing(self.place(name)))
                    draft.touch()
                    mode = draft.stat().st_mode  # safetensors puts a private file in its place.
                    save_file(content, draft, _METADATA)
                    draft.chmod(mode)
                except SafetensorError as error:
                    raise SwarmfillError(
                        f"Cannot write {self.place(name)}: {error}. Nothing was replaced."
                    ) from None

    def delete(self, name: str) -> None:
        self.place(name).unlink(missing_ok=True)


class _InBucket:
    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket

    def place(self, name: str) -> Url:
        return Url(f"{self._bucket.url}/{name}")

    def sizes(self, names: Iterable[str]) -> dict[str, int]:
        found = self._bucket.list().objects
        return {name: found[name].size for name in names if name in found}

    def read(self, name: str) -> bytes:
        return self._bucket.get(name, _MOST_TEXT_BYTES)

    def write(self, name: str, text: bytes) -> None:
        self._bucket.put(name, text)

    def write_tensors(self, by_file: Mapping[str, dict[str, torch.Tensor]]) -> None:
        """The safetensors library would first build each whole file in memory."""
        for name, content in by_file.items():
            specs = [
                Tensor(key, str(each.dtype).removeprefix("torch."), tuple(each.shape), each.nbytes)
                for key, each in content.items()
            ]
            header = form.index(specs, _METADATA)
            header += b" " * (-len(header) % form.LENGTH.size)
            flat = (content[specs[at].name].contiguous().view(-1) for at in form.order(specs))
            data = (each.view(torch.uint8).numpy().data for each in flat if len(each))
            self._bucket.put(name, form.LENGTH.pack(len(header)), header, *data)

    def delete(self, name: str) -> None:
        self._bucket.delete([name])


Destination = _OnDisk | _InBucket


@contextlib.contextmanager
def opened(folder: Location) -> Iterator[Destination]:
    if isinstance(folder, Path):
        yield _OnDisk(folder)
        return
    try:
        with Bucket(folder) as bucket:
            yield _InBucket(bucket)
    except OSError as error:
        raise SwarmfillError(
            f"Cannot export to {folder}: {error.strerror}. Each file there is whole, but some may "
            "be another model's. Export again with --force."
        ) from None
