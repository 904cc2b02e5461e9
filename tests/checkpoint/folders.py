"""Folders of checkpoints, and file systems that refuse or limit their writes."""

import contextlib
import errno
import os
import shutil
from types import SimpleNamespace

import numpy as np

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.retention import place
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of


def steps_in(folder):
    paths = (each for each in folder.iterdir() if each.suffix != ".deleted-in-vain")
    return sorted(form.check(form.Stored(path).map()).step for path in paths)


def refuse(*_, **__):
    raise PermissionError(errno.EPERM, "Operation not permitted")


def limit(monkeypatch, folder, megabytes, quota=False):
    """A quota does not show in the free space."""
    allocate = os.posix_fallocate

    def free_bytes():
        while True:
            with contextlib.suppress(FileNotFoundError):  # Another writer has renamed one.
                sizes = {each.st_ino: each.st_size for each in map(os.stat, folder.iterdir())}
                return int(megabytes * 2**20) - sum(sizes.values())

    def limited(descriptor, start, size):
        if size - os.fstat(descriptor).st_size > free_bytes():
            raise OSError(errno.EDQUOT if quota else errno.ENOSPC, "No space")
        allocate(descriptor, start, size)

    monkeypatch.setattr(os, "posix_fallocate", limited)
    if not quota:
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes()))


THREE, ALONE = ("a", "b", "c"), ("a",)


def run_id(letter):
    """Runs with small letters are related. Each with a capital is a family of its own."""
    return letter.encode() * 16 if letter.isupper() else letter.encode() * 8 + b"relative"


class Shelf:
    """It keeps no history unless told to, since no rule here may depend on that."""

    def __init__(self, folder, keep=0):
        self.keep = keep
        self.folder, self.file = folder, folder / "check[point].safetensors"

    def save(self, run, step, value=1.0, witnesses=THREE, **more):
        state = {"w": np.full(3, value, np.float32), "mask": np.array([0, -np.inf]), **more}
        capture = Tree(state).capture()
        description = capture.describe()
        contents = form.Contents(description, step, run_id(run), root_of(capture), witnesses)
        text = form.header(contents)
        file = memoryview(bytearray(form.LENGTH.pack(len(text)) + text + bytes(description.nbytes)))
        for view, data in zip(
            form.views(file, description.tensors), capture.buffers(), strict=True
        ):
            view[:] = data
        form.seal(file, text)
        (self.folder / "draft").write_bytes(file)
        return place(self.folder / "draft", self.file, self.keep)

    def read(self, path):
        contents = form.check(file := form.Stored(path).map())
        values = np.frombuffer(form.views(file, contents.description.tensors)[-1], np.float32)
        return contents.run[:1].decode(), contents.step, str(values[0]), len(contents.witnesses)

    @property
    def holds(self):
        """The run and step of the named file, and then of those beside it."""
        others = sorted(self.read(each)[:2] for each in self.folder.iterdir() if each != self.file)
        return [self.read(self.file)[:2], *others]
