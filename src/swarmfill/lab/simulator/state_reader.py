"""A modelled state reader: it works off a production read queue, reading the trainer's state as it
is."""

from __future__ import annotations

import mmap
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol, cast

from msgspec.structs import replace

from swarmfill.group.events import Freezing, Stepped
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.observed import Process
from swarmfill.lab.simulator.shards import Cut, cut_of
from swarmfill.lab.simulator.sidecar import Sidecar
from swarmfill.transfer.division import COMMON, WHOLE, whole_root
from swarmfill.transfer.serve import ipc, pool
from swarmfill.transfer.serve.read_queue import ReadQueue, Window
from swarmfill.transfer.serve.step_reader import Damaged, StepReader
from swarmfill.transfer.versions import Tracker, Versions
from swarmfill.transfer.wire import Runs

_READ_S = 0.001
_BRIEF_S, _STAY_S = 0.1, 1.0


class Serving(Process, Protocol):
    """A worker, as its state reader sees it."""

    sidecar: Sidecar


class _Step(NamedTuple):
    """All that a read queue needs of a `StepReader`."""

    step: int


class _Reading(NamedTuple):
    took_s: float
    answer: ipc.ToDonor
    memory: memoryview | None = None
    copy: ipc.Copy | None = None


class StateReader:
    def __init__(self, world: Environment, worker: Serving) -> None:
        self._world, self._worker, job = world, worker, world.job
        # A trainer can hang with its other threads running, or with them stopped too.
        self._lane = worker.lane if job.part_bytes else worker.sidecar.lane
        self._whole, self._own = cut_of(job, True), cut_of(job, not job.part_bytes)
        self._memory: memoryview | None = None
        self.verified_step: int | None = None
        self._queue, self.tracker = ReadQueue(), Tracker()
        self._readings: list[_Reading] = []
        """Under way. The first is answered next."""
        self.stays = 0
        """At how many steps a checkpoint has made the trainer wait."""
        self._change: Callable[[], None] | None = None
        self._freezing = False
        self._seal = b""

    # The trainer.

    def publish(self, step: int) -> None:
        check = self._worker.life.check
        self._seal = check.sealed_root if check.is_sealed and not check.parts else b""
        self.offer(step, None, self.versions(step))

    def withhold(self, step: int) -> None:
        self.offer(step, self._own.shape.runs(self._worker.seals.broken), self.versions(step))

    def versions(self, step: int) -> Versions:
        shape = self._own.shape
        if self._world.job.claim:
            self.tracker.divided(step, shape.layout, len(shape.shards))
        return self.tracker.at(step)

    def offer(
        self, step: int, lacking: Runs | None, versions: Versions, layout: bytes = b""
    ) -> None:
        queue = self._queue
        if step < queue.oldest:
            self.withdraw()
        if not (queue.window and queue.window.writes and queue.oldest == step):
            self._end_window()
        self.verified_step = step if lacking is None else None
        self._send(ipc.Published(step, lacking, self._world.timeline.now, 0.0, versions))
        reader = cast(StepReader, _Step(step))
        queue.open(Window(reader, versions, lacking, layout or versions.layout))
        if not self._memory:
            self._make_pool()
        self._work()

    def change(self, stepped: Stepped, then: Callable[[], None]) -> None:
        """Calls back once nothing reads what the update is said to write."""
        self._change, touched = then, model.claimed(self._world.job, stepped.payload)
        follows = self.tracker.step + 1 == stepped.step
        self.tracker.applied(stepped.step, touched)
        if window := self._queue.window:
            window.ending, window.writes = True, touched if follows and not window.ending else None
        self.stays += self._staying
        self._work()
        if self._change is then:
            self._worker.lane.later(_BRIEF_S, self._freeze, then)

    def claim(self, part_groups: tuple[int, ...]) -> None:
        self._send(ipc.Claimed(part_groups))

    def rewrite(self) -> None:
        self._end_window()
        self._send(ipc.Rewritten())

    def withdraw(self) -> None:
        self.verified_step = None
        self._queue.drop_all()
        self._send(ipc.Withdrawn())
        self._end_window()

    @property
    def _staying(self) -> bool:
        window = self._queue.window
        return window is not None and window.reader.step in self._queue.stay

    def _end_window(self) -> None:
        """The reads that it cannot end without take no time."""
        queue = self._queue
        if queue.window:
            queue.window.ending, queue.window.writes = True, None
        while self._readings or self._read_next():
            self._send(*self._readings.pop(0)[1:3])
        queue.window = None

    def _freeze(self, change: Callable[[], None]) -> None:
        if change is self._change:
            self._tell_group(True)
            if self._staying:
                self._worker.lane.later(_STAY_S, self._freeze, change)

    def _tell_group(self, freezing: bool) -> None:
        sidecar, self._freezing = self._worker.sidecar, freezing
        sidecar.lane.later(model.PIPE_S, sidecar.submit, Freezing(freezing))

    # The donor.

    def tell(self, message: ipc.ToReader) -> None:
        self._lane.later(model.PIPE_S, self._hear, message)

    def _hear(self, message: ipc.ToReader) -> None:
        if isinstance(message, ipc.Resize):
            self._send(ipc.Resized(0, message.slots))
        self._queue.hear(message)
        self._work()

    def _send(self, message: ipc.ToDonor, memory: memoryview | None = None) -> None:
        sidecar = self._worker.sidecar
        sidecar.lane.later(model.PIPE_S, sidecar.donor.hear_reader, message, memory)

    def _make_pool(self) -> None:
        """Half of the workers that have seals and no tight budget keep their parts packed."""
        job, shape, budget = (
            self._world.job,
            self._own.shape,
            self._worker.sidecar.host.budget_bytes,
        )
        sizes = pool.sizes(shape.nbytes, len(shape.sizes), bool(job.part_bytes), budget)
        if usual := min(job.usual_shards or 0, sizes.usual):
            sizes = sizes._replace(usual=usual, spare=sizes.spare if budget else usual)
        obstacle = "" if job.part_bytes else "the group declares no parts"
        made = ipc.PoolMade(0, self._whole.shape.layout, shape.nbytes, *sizes, obstacle)
        if job.guarded and not budget and self._worker.sidecar.node.context.me.incarnation & 2:
            part_shards, stocked = tuple(map(len, shape.shards)), len(shape.sizes)
            made = replace(made, stocked=stocked, parted_layout=b"parts", part_shards=part_shards)
        size_bytes = (sizes.most + made.stocked) * sizes.slot_bytes
        self._memory = memoryview(mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE))
        self._send(made, self._memory)
        self._send(ipc.Resized(0, sizes.usual))

    # The reads.

    def _work(self) -> None:
        queue, window = self._queue, self._queue.window
        if not self._readings and self._read_next():
            self._answer_later()
        if self._change and not (self._staying or self._is_in_the_way(window)):
            change, self._change = self._change, None
            queue.oldest += bool(window)
            if not (window and window.writes):
                self._end_window()
            if self._freezing:
                self._tell_group(False)
            self._worker.lane.later(0.0, change)

    def _is_in_the_way(self, window: Window | None) -> bool:
        if not (window and window.writes):
            return bool(self._readings)
        due = (read.terms for _, read in self._queue.due())
        reads = (*(each.copy for each in self._readings), *due)
        return not all(each and window.spares(each) for each in reads)

    def _answer_later(self) -> None:
        self._lane.later(self._readings[0].took_s, self._answer, self._readings[0])

    def _answer(self, reading: _Reading) -> None:
        if self._readings and reading is self._readings[0]:
            self._send(*self._readings.pop(0)[1:3])
            if self._readings:
                self._answer_later()
            self._work()

    def _read_next(self) -> bool:
        queue = self._queue
        for serial in queue.failed():
            del queue.reads[serial]
            self._send(ipc.Missed(serial))
        if not (window := queue.window):
            return False
        step = window.reader.step
        if watched := queue.next_watched(window).items():
            self._readings = [
                self._root(w.serial, step, self._cut(w.layout), b) for w, b in watched
            ]
        elif found := queue.next_question(ipc.Hash):
            self._readings = [self._root(found[1].serial, step, self._whole, [COMMON, WHOLE])]
        elif found := queue.next_question(ipc.Describe):
            self._readings = [self._describe(cast(ipc.Describe, found[1]), window)]
        elif copies := queue.next_copies():
            self._readings = [self._copy(copy, at, copies[0]) for copy, at in copies[1]]
            if copies[2]:  # It is never cut short here, but one that has not begun is missed.
                del queue.reads[copies[1][0][0].serial]
        return bool(self._readings)

    def _root(self, serial: int, step: int, cut: Cut, part_groups: list[int]) -> _Reading:
        state = self._worker.state
        roots, seals = cut.roots(state, part_groups), self._worker.seals
        if seals and cut is not self._whole and (sealed := seals.roots):
            roots = {part_group: sealed[part_group] for part_group in part_groups}
        if refusal := self._refusal(serial, None if cut is self._whole else ()):
            return refusal
        if cut is self._whole and len(roots) > 1:
            self._world.roots[whole_root(roots)] = model.root_of(state)
        root = b"".join(seals.roots.values()) if seals and cut is self._whole else b""
        changed = cut is self._whole and self._seal not in (b"", model.root_of(state))
        rooted = ipc.Rooted(serial, step, cut.shape.layout, roots, b"", root, changed)
        return _Reading(_READ_S, rooted)

    def _describe(self, read: ipc.Describe, window: Window) -> _Reading:
        if refusal := self._refusal(read.serial, [COMMON]):
            return refusal
        description = model.root_of((self._worker.state[COMMON], self._worker.step))
        layout = (self._whole if read.whole else self._own).shape.layout
        described = ipc.Described(
            read.serial, window.reader.step, layout, len(description), window.versions
        )
        return _Reading(_READ_S, described, memoryview(description))

    def _copy(self, copy: ipc.Copy, at: int, window: Window) -> _Reading:
        """A slot gets the shard's bits and a receipt, which are checked as it is sent."""
        cut, shard, step = self._cut(copy.layout), copy.shards[at], window.version(copy)
        shape, bits = cut.shape, cut.read(self._worker.state, shard)
        is_sound = cut is not self._whole and self._worker.seals.verify([copy.part_group])
        if not is_sound and (refusal := self._refusal(copy.serial, ())):
            return refusal
        receipt = self._world.checker.parts.given(self._worker, shape, shard, step)
        content, start = bits + receipt, copy.slots[at] * shape.shard_bytes
        cast(memoryview, self._memory)[start : start + len(content)] = content
        copied = ipc.Copied(step, ((copy.serial, shard, shape.sizes[shard], bits),))
        took_s = self._world.job.freeze_s / len(shape.sizes) if cut is self._whole else _READ_S
        return _Reading(took_s, copied, None, copy)

    def _refusal(self, serial: int, part_groups: Sequence[int] | None) -> _Reading | None:
        """Unless these, or all, are as they were sealed."""
        if not (seals := self._worker.seals) or (not seals.broken and seals.verify(part_groups)):
            return None
        damage = Damaged(self._own.shape.runs(seals.broken))
        self._send(ipc.Unreadable(str(damage), damage.shards if seals.broken else None))
        return _Reading(_READ_S, ipc.Missed(serial))

    def _cut(self, layout: bytes) -> Cut:
        return self._whole if layout == self._whole.shape.layout else self._own
