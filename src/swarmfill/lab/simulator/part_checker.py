"""Judges a pull by the steps that its shards truly are at, which no worker is told."""

from __future__ import annotations

import struct
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import cast

from swarmfill.group.events import Stepped
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.observed import Holder, Process, Scene
from swarmfill.lab.simulator.truth import Run
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.division import COMMON, Shape

_RECEIPT = struct.Struct("=3Q")
"""Of a donor's copy: its version, its part, and the number of its run."""


@dataclass
class _Pull:
    shape: Shape
    step: int
    """Of the common state."""
    steps: dict[int, int]
    """Of each shard that is held: one at which it was current."""
    coming: dict[int, int] = field(default_factory=dict)
    """Of each that a donor has shipped, and that would be taken."""
    hashed: set[int] = field(default_factory=set)
    """The part groups that have been hashed, and not changed since."""


class PartChecker:
    """A production check would mend most of what this finds, and so hide it."""

    def __init__(self, world: Scene, histories: Mapping[bytes, Run]) -> None:
        self._world, self._histories = world, histories
        self._runs: list[bytes] = []
        self.rolls = 0
        """How many have passed their check."""
        self.partial_updates = 0
        self.relayed = 0
        """The shards that workers have given while they were still joining."""
        self._pulls: dict[Holder, _Pull] = {}

    def began(self, holder: Holder, shape: Shape, step: int, intact: bool = False) -> None:
        steps = dict.fromkeys(range(len(shape.sizes) * intact), step)
        self._pulls[holder] = _Pull(shape, step, steps)

    def ended(self, holder: Holder) -> None:
        self._pulls.pop(holder, None)

    def emptied(self, holder: Holder, shard: int) -> None:
        pull = self._pulls[holder]
        pull.steps.pop(shard, None)
        pull.coming.pop(shard, None)
        pull.hashed.discard(pull.shape.owners[shard])

    def shipped(self, holder: Holder, shard: int, step: int) -> None:
        self._pulls[holder].coming[shard] = step

    def landed(self, holder: Holder, shard: int, step: int) -> None:
        pull = self._pulls[holder]
        pull.coming.pop(shard, None)
        pull.steps[shard] = step

    def given(self, worker: Process, shape: Shape, shard: int, step: int) -> bytes:
        """What a donor copies is of the step that it says, even if it is still joining.

        Returns a receipt for `covers`.
        """
        run, part = worker.life.run or b"", shape.owners[shard] * (shape.layout == b"parts")
        truth: int | None = worker.step
        if pull := self._pulls.get(worker):
            self.relayed += 1
            truth = pull.steps.get(shard) if pull.shape.layout == shape.layout else None
        if truth is None or not self._is_same(run, part, *sorted((truth, step))):
            raise Violation(f"{worker.name} gives shard {shard} of step {truth} as step {step}")
        self._runs += [run] * (run not in self._runs)
        return _RECEIPT.pack(step, part, self._runs.index(run))

    def covers(self, receipt: memoryview, step: int, sender: str) -> bool:
        """Whether that copy may be sent as one of this step. It outlasts a recovery if the new run
        has the same history up to its version."""
        version, part, number = _RECEIPT.unpack_from(receipt)
        run = self._runs[number]
        if self._is_same(run, part, version, step):
            return True
        present = self._world.workers[sender].life.run or run
        old, new = self._histories[run].payloads, self._histories[present].payloads
        is_shared = all(n in old and old[n] == new.get(n) for n in range(1, version + 1))
        return is_shared and self._is_same(present, part, version, step)

    def _is_same(self, run: bytes, part: int, first: int, last: int) -> bool:
        """Whether the program has said that no update between the two steps touches the part."""
        job = self._world.job
        if first >= last or part == COMMON or not job.claim:
            return first == last
        payloads = self._histories[run].payloads
        updates = (payloads.get(step) for step in range(first + 1, last + 1))
        return all(u is not None and part not in (model.claimed(job, u) or ()) for u in updates)

    def _brought_up(self, holder: Holder, pull: _Pull, steps: dict[int, int]) -> None:
        """Shards that no update has touched since their own step are at the pull's."""
        if self._world.job.claim and pull.shape.layout == b"parts":
            run, owners = cast("Process", holder).life.run or b"", pull.shape.owners
            same = (n for n, at in steps.items() if self._is_same(run, owners[n], at, pull.step))
            steps |= dict.fromkeys(same, pull.step)

    def applied(self, worker: Process, stepped: Stepped, scope: Collection[int]) -> None:
        """Each part gets each update after its own step, once, with that step's common state."""
        pull, step, job = self._pulls[worker], stepped.step, self._world.job
        touched = model.claimed(job, stepped.payload) or range(len(pull.shape.shards))
        self._brought_up(worker, pull, pull.steps)
        self._brought_up(worker, pull, pull.coming)
        if pull.step != step - 1:
            raise Violation(f"{worker.name} has another step's common state for update {step}")
        for part, shards in enumerate(pull.shape.shards[1:], 1):
            steps = {pull.steps.get(shard) for shard in shards}
            due = steps == {pull.step}
            if part in touched and any(pull.coming.get(shard) == pull.step for shard in shards):
                raise Violation(f"{worker.name} left a step while part {part} was on its way")
            if part in scope and not due:
                if None in steps:
                    raise Violation(f"{worker.name} gives part {part} update {step} too soon")
                if len(steps) > 1:
                    raise Violation(f"{worker.name} holds pieces of part {part} of several steps")
                raise Violation(f"{worker.name} gives part {part} update {step} again")
            if due and part in touched and part not in scope:
                raise Violation(f"{worker.name}'s part {part} misses update {step}")
            if due:
                pull.steps |= dict.fromkeys(shards, step)
        pull.step, pull.hashed = step, pull.hashed - {*touched} if job.claim == "exact" else set()
        self.partial_updates += 0 < len(scope) < len(worker.state) - 1

    def hashed(self, holder: Holder, part_groups: Collection[int]) -> None:
        """Promise 1: a state is compared with the group's only once all of it is of one step."""
        pull = self._pulls[holder]
        self._brought_up(holder, pull, pull.steps)
        if any(pull.steps.get(n) != pull.step for b in part_groups for n in pull.shape.shards[b]):
            raise Violation(f"{holder.name} holds pieces at {pull.steps} for step {pull.step}")
        pull.hashed.update(part_groups)

    def checked(self, worker: Process) -> None:
        pull = self._pulls[worker]
        stale = {*range(len(pull.shape.shards))} - pull.hashed
        self.hashed(worker, range(len(pull.shape.shards)))
        if stale:
            raise Violation(f"promise 1: {worker.name} has not hashed {stale} at step {pull.step}")
        if (step := self._pulls.pop(worker).step) != worker.life.step:
            raise Violation(f"promise 1: {worker.name} passed its check with parts at {step}")
        self.rolls += 1
