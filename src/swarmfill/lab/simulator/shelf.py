"""An operator's checkpoints, placed by the production code, which must lose no better one."""

from __future__ import annotations

import math
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint import retention
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.worker import Worker
from swarmfill.lab.simulator.world import World
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of

_NAME = "checkpoint.safetensors"


class _Copy(NamedTuple):
    run: bytes
    step: int
    finite: bool
    confirmed: bool

    def covers(self, other: _Copy) -> bool:
        """It is at least as good in every way."""
        return self.run == other.run and all(
            a >= b for a, b in zip(self[1:], other[1:], strict=True)
        )


class Shelf:
    """The files are in memory between two pulls, so a run that fails leaves none behind."""

    def __init__(self, world: World) -> None:
        self._world = world
        self.saved: dict[bytes, _Copy] = {}
        """By the file's bytes."""
        self._files: dict[str, bytes] = {}
        self._diverged: tuple[float, bool] = (math.inf, False)

    def diverge(self, in_tensor: bool) -> None:
        """Every later step has NaN, in a tensor or in a plain value."""
        step = max(each.step for each in self._world.workers.values())
        self._diverged = min(self._diverged, (step + 1, in_tensor))

    def save(self, reached: Sequence[Worker]) -> None:
        """The pull is modelled: it takes the newest state that these workers hold."""
        holders = [each for each in reached if each.sidecar.donor.held]
        if not holders:
            return
        newest = max(holders, key=lambda each: each.step)
        witnesses = tuple(each.name for each in holders if each.state == newest.state)
        finite = newest.step < self._diverged[0]
        copy = _Copy(newest.life.run or b"", newest.step, finite, len(witnesses) > 1)
        self._world.trace("operator", f"saves step {copy.step}, held by {' '.join(witnesses)}")
        self.saved[file := self._file(newest, copy, witnesses)] = copy
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            for each, data in {**self._files, "draft": file}.items():
                (folder / each).write_bytes(data)
            # With no history, which may be thinned out and so must not be what saves a copy.
            retention.place(folder / "draft", folder / _NAME, keep=0)
            self._files = {each.name: each.read_bytes() for each in folder.iterdir()}
        self._check()

    def _file(self, holder: Worker, copy: _Copy, witnesses: tuple[str, ...]) -> bytes:
        value, in_tensor = 1.0 if copy.finite else math.nan, self._diverged[1]
        scale = np.array([value]) if in_tensor else value
        capture = Tree({"blocks": np.array(holder.state, np.uint64), "scale": scale}).capture()
        description = capture.describe()
        text = form.header(
            form.Contents(description, copy.step, copy.run, root_of(capture), witnesses)
        )
        file = bytearray(b"".join((form.LENGTH.pack(len(text)), text, *capture.buffers())))
        form.seal(memoryview(file), text)
        return bytes(file)

    def _check(self) -> None:
        named, kept = self.saved[self._files[_NAME]], [self.saved[x] for x in self._files.values()]
        for copy in self.saved.values():
            if not any(each.covers(copy) for each in kept):
                raise Violation(f"the checkpoint of step {copy.step} was lost to a worse one")
            if (copy.finite, copy.step) > (named.finite, named.step):
                raise Violation(f"a restore would load step {named.step}, and not {copy.step}")
