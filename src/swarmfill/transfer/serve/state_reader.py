"""The trainer's half of a donor: it has the state read between two steps, and guards that window.

It gives way to the trainer, which waits only for a brief copy, for what was asked of a step before
it began or is to be kept, and for a hash that steps have interrupted twice. It never
waits for the copy of a part group that its update does not touch.
"""

from __future__ import annotations

import contextlib
import functools
import logging
import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from swarmfill import headroom, shortage
from swarmfill.state.layout import Capture
from swarmfill.state.parts import Parts
from swarmfill.transfer.division import runs_of
from swarmfill.transfer.serve import ipc, shared
from swarmfill.transfer.serve.alterations import Alterations
from swarmfill.transfer.serve.read_queue import ReadQueue, Window
from swarmfill.transfer.serve.snapshot import Snapshot
from swarmfill.transfer.serve.step_reader import Damaged, Guard, Layouts, StepReader
from swarmfill.transfer.versions import UNVERSIONED, Versions

log = logging.getLogger(__name__)

_INTERRUPTIONS = 2
_BRIEF_S = 0.1
"""The group is told of a longer wait, so that it does not take the trainer for hung."""
_REMEMBERED_JOINS = 256

_GivesUp = Callable[[float], bool]
"""Given when the trainer began to wait, says whether it should stop waiting."""


def _never(_: float) -> bool:
    return False


class _Job(NamedTuple):
    window: Window | None
    join: bytes
    serials: Iterable[int]
    work: Callable[[], Iterable[int] | None]
    """Returns the reads that it has ended, if they are still on the read queue."""
    copies: Sequence[ipc.Copy] = ()
    """What it reads. With none, it may read anything."""


class StateReader:
    """Call its methods from the training thread. Its own threads do the reading."""

    def __init__(
        self,
        channel: socket.socket,
        budget_bytes: int | None = None,
        on_freezing: Callable[[bool], None] = lambda _: None,
        parts: Parts | None = None,
        guard: Guard | None = None,
    ) -> None:
        self.max_pause_s = 0.0
        """The longest total time for which serving one join blocked `changing`."""
        self._channel, self._on_freezing = channel, on_freezing
        self._layouts = Layouts(channel, parts, budget_bytes, guard is not None)
        self._guard, self._budget_bytes = guard, budget_bytes
        self._snapshot_room_bytes = 0
        self._warned_of: tuple[int, ...] = ()
        self._lock, self._queue = threading.Condition(), ReadQueue()
        self.is_lent = False
        """The program is running, and may put other values in the state for a while."""
        self.watches_size = True
        """Whether it reads the state now and then with nobody pulling, to see if that has grown."""
        self._publications = self._interruptions = 0
        self._apply_s = 0.0
        self._pauses_s: dict[bytes, float] = {}
        self._running: list[_Job] = []
        self._closed = self._sized = False
        workers = (functools.partial(self._work, f) for f in (self._next_copy, self._next_hash))
        self._threads = [
            threading.Thread(target=job, name="swarmfill-state_reader", daemon=True)
            for job in (*workers, functools.partial(self._listen))
        ]
        for thread in self._threads:
            shortage.start(thread)

    def publish(
        self,
        step: int,
        capture: Capture,
        lacking: tuple[tuple[int, int], ...] | None = None,
        versions: Versions = UNVERSIONED,
        layout: bytes = b"",
        seal: bytes = b"",
        tensors: bytes = b"",
    ) -> None:
        """The state is at this step, and read-only until `changing` or `withdraw`.

        A worker that is still joining, or is damaged, names the shards that it lacks. They are
        numbered as in `layout`, by default that of the `versions`. The roots in `seal` and
        `tensors` are for `Alterations`.
        """
        queue = self._queue
        if step < queue.oldest:
            self.withdraw()  # Copies under these numbers would be of other bytes.
        if queue.window and not (queue.window.writes and queue.oldest == step):
            self._end_window(step)
        with self._lock:
            saved = {reader.step: runs_of(each.saved) for reader, each, _ in self._snapshots()}
        facts = time.monotonic(), self._apply_s, versions, saved if self._guard else None
        published = ipc.Published(step, lacking, *facts)
        sealed = capture, seal, self._may_be_altered, tensors
        alterations = Alterations(*sealed) if lacking is None else None
        shared.send(self._channel, published)
        self._layouts.note_published(lacking is None)
        with self._lock:
            # An optimizer's state appears in the first steps, so the size is looked at again.
            self._publications += 1
            looks = self.watches_size and self._publications.bit_count() == 1
            self._sized = bool(self._layouts.latest) and not looks
            reader = StepReader(step, capture, self._layouts, versions, self._guard, alterations)
            queue.open(Window(reader, versions, lacking, layout or versions.layout))
            self._lock.notify_all()

    @contextlib.contextmanager
    def changing(
        self, gives_up: _GivesUp = _never, touched: frozenset[int] | None = None
    ) -> Iterator[None]:
        """Spans an update, after waiting for the reads under way.

        Until `publish`, only the part groups that are not `touched` are read.

        Once it `gives_up` on a stay, the pulls under way lose this donor.
        """
        if not self._end_window(self._queue.oldest + 1, gives_up, touched):
            self.withdraw()
        self._save_for_snapshots(touched or ())
        began = time.monotonic()
        yield
        self._apply_s = time.monotonic() - began

    def guard_with(self, guard: Guard) -> None:
        """For a state that takes the place of another with the same bytes, after `pause`."""
        self._guard = guard

    def _may_be_altered(self) -> bool:
        return self.is_lent or bool(self._guard and self._guard.is_lent)

    def claim(self, part_groups: tuple[int, ...]) -> None:
        """Tells the other joiners what this one is fetching for them. Any thread may call it."""
        shared.send(self._channel, ipc.Claimed(part_groups))

    def pause(self) -> None:
        """Like `changing`, for a state that will be published again unchanged, at the same step."""
        if window := self._queue.window:
            self._end_window(window.reader.step)

    def rewrite(self) -> None:
        """Like `pause`, for a part that is about to be replaced under its old version."""
        self.pause()
        shared.send(self._channel, ipc.Rewritten())

    def withdraw(self) -> None:
        """The state is suspect: gives up every copy, and serves nothing until `publish`."""
        shared.send(self._channel, ipc.Withdrawn())
        with self._lock:
            self._queue.drop_all()
            self._publications = 0
        self._end_window(-1)
        with self._lock:  # A read that is still under way must not pass for the next state.
            self._lock.wait_for(lambda: not (self._running or self._queue.due()))

    def close(self) -> None:
        self.withdraw()
        with self._lock:
            self._closed = True
            self._lock.notify_all()
        with contextlib.suppress(OSError):
            self._channel.shutdown(socket.SHUT_RDWR)
        for thread in self._threads:
            thread.join()
        self._layouts.close()
        self._channel.close()

    def _end_window(
        self, next_step: int, gives_up: _GivesUp = _never, writes: frozenset[int] | None = None
    ) -> bool:
        queue = self._queue
        if writes is None:
            with self._lock:
                queue.snapshots = {}
        if not (window := queue.window):
            return True
        began, joins, step = time.monotonic(), set[bytes](), window.reader.step

        def stays() -> bool:
            with self._lock:
                held = step in queue.stay and next_step > step and step not in queue.snapshots
                return held or self._lacks_room(writes or ())

        def is_spared(job: _Job) -> bool:
            return not job.window or (bool(job.copies) and all(map(window.spares, job.copies)))

        def is_over() -> bool:
            if writes is not None and step in queue.wanted and step not in queue.snapshots:
                self._begin_snapshot(window)
            due = [read.terms.join for _, read in queue.due() if not window.spares(read.terms)]
            joins.update(reading := due + [j.join for j in self._running if not is_spared(j)])
            if over := not (stays() or reading):
                queue.window, queue.oldest = window if window.writes else None, next_step
                self._lock.notify_all()
            return over

        with self._lock:
            # To find the arrays, a reader walks the state, which it cannot do during `apply`.
            may_spare = window.reader.is_laid_out and not window.ending
            window.ending, window.writes = True, writes if may_spare else None
            over = is_over()
            reading = (*(j.window for j in self._running), *(its for its, _ in queue.due()))
            readers = {each.reader for each in (window, *reading) if each}
            self._lock.notify_all()
        if not over:
            with contextlib.ExitStack() as stack:
                for reader in readers:
                    stack.enter_context(reader.awaited(window.spares))
                over = self._wait(is_over, stays, lambda: gives_up(began))
        for join in joins - {b""}:
            self._pauses_s[join] = self._pauses_s.pop(join, 0.0) + time.monotonic() - began
            self.max_pause_s = max(self.max_pause_s, self._pauses_s[join])
        while len(self._pauses_s) > _REMEMBERED_JOINS:
            del self._pauses_s[next(iter(self._pauses_s))]
        return over

    def _begin_snapshot(self, window: Window) -> None:
        """Snapshots may take what the pool leaves of a budget, or else half of the free memory."""
        if not window.reader.begin_snapshot():
            return
        if self._budget_bytes is not None:
            pool = window.reader.layout.pool
            taken_bytes = pool.size_bytes + pool.stock_bytes
            self._snapshot_room_bytes = max(self._budget_bytes - taken_bytes, 0)
        elif not self._queue.snapshots:
            self._snapshot_room_bytes = headroom.free_memory_bytes() // 2
        self._queue.snapshots[window.reader.step] = window

    def _snapshots(self) -> Iterator[tuple[StepReader, Snapshot, frozenset[int]]]:
        """Yields each snapshot, with the shards that may still be read. Hold the lock."""
        queue = self._queue
        for step, window in queue.snapshots.items():
            reads = [each.terms for each in queue.reads.values()]
            reads += (copy for job in self._running for copy in job.copies)
            ordered = (r.shards for r in reads if isinstance(r, ipc.Copy) and r.step == step)
            assert window.reader.snapshot
            yield window.reader, window.reader.snapshot, queue.wanted[step].union(*ordered)

    def _lacks_room(self, writes: Iterable[int]) -> bool:
        needed = sum(each.bytes_needed(writes, wanted) for _, each, wanted in self._snapshots())
        return needed > self._snapshot_room_bytes

    def _save_for_snapshots(self, writes: Iterable[int]) -> None:
        with self._lock:
            for _, snapshot, wanted in (snapshots := list(self._snapshots())):
                snapshot.expect(writes, wanted)
        for reader, snapshot, _ in snapshots:
            snapshot.save(reader.reading)

    def _wait(
        self, is_over: Callable[[], bool], stays: Callable[[], bool], gives_up: Callable[[], bool]
    ) -> bool:
        def ends_within(limit_s: float) -> bool:
            with self._lock:
                return self._lock.wait_for(is_over, limit_s)

        if ends_within(_BRIEF_S):
            return True
        if stays() and self._warned_of != self._queue.stay:  # A snapshot may hold up many updates.
            self._warned_of = self._queue.stay
            log.warning(
                "Training waits for a checkpoint or a joiner whose copy the donors' spare memory "
                "cannot hold, or for a joiner to catch a layout that changes at every step."
            )
        self._on_freezing(True)
        while not (over := ends_within(1.0)):
            if stays():  # A stay lasts only while its pull advances, so it is no hang.
                if gives_up():
                    break
                self._on_freezing(True)
        self._on_freezing(False)
        return over

    # The state reader's threads.

    def _listen(self) -> None:
        shortage.give_up_when(lambda: self._closed)
        try:
            while True:
                message, _ = shortage.patiently(lambda: shared.receive(self._channel))
                if isinstance(message, ipc.Resize):
                    self._layouts.resize(message)
                with self._lock:
                    reads = self._queue.reads.values()
                    if not any(isinstance(each.terms, ipc.Watch) for each in reads):
                        self._interruptions = 0
                    self._queue.hear(message)
                    self._lock.notify_all()
        except OSError:
            pass
        finally:
            with self._lock:  # With the sidecar gone, nobody would ever let the trainer go on.
                self._queue.hear(ipc.Stay(()))
                self._lock.notify_all()

    def _work(self, find: Callable[[], _Job | None]) -> None:
        while True:
            with self._lock:
                while not (job := find()):
                    if self._closed:
                        return
                    self._lock.wait()
                self._running.append(job)
            try:
                ended = job.work() or ()
            except Exception as error:
                if shortage.is_shortage(error):  # The puller is told why, and asks again.
                    log.info("Could not read the state for now: %r", error)
                elif not isinstance(error, Damaged):  # The trainer reports that, and repairs it.
                    log.exception("Could not read the state")
                damaged = error.shards if isinstance(error, Damaged) else None
                shared.send(self._channel, ipc.Unreadable(str(error)[:400], damaged))
                ended = self._miss(job.serials)
            with self._lock:
                for serial in ended:
                    self._queue.reads.pop(serial, None)
                self._running.remove(job)
                del job  # It holds the step's buffers.
                self._lock.notify_all()

    def _miss(self, serials: Iterable[int]) -> Iterable[int]:
        for serial in serials:
            shared.send(self._channel, ipc.Missed(serial))
        return serials

    def _next_copy(self) -> _Job | None:
        """Only this thread writes to the pool, so it alone says when a slot is let go."""
        queue = self._queue
        if failed := queue.failed():
            return _Job(None, b"", (), lambda: self._miss(failed))
        if asked := queue.next_question(ipc.Describe):
            return _answering(*asked)
        if batch := queue.next_copies():
            window, places, yields = batch
            work = functools.partial(window.reader.copy, places, yields)
            copies = [copy for copy, _ in places]
            return _Job(window, copies[0].join, {copy.serial for copy in copies}, work, copies)
        if (now := queue.window) and not (self._sized or now.ending):
            self._sized = True  # The pool is made ahead of need.
            return _Job(now, b"", (), now.reader.measure)
        if now and self._guard and now.reader.step in queue.wanted and not now.reader.is_laid_out:
            return _Job(now, b"", (), now.reader.lay_out)  # This donor may get no order for long.
        return None

    def _next_hash(self) -> _Job | None:
        queue = self._queue
        if asked := queue.next_question(ipc.Hash):
            return _answering(*asked)
        if (now := queue.window) and (wanted := queue.next_watched(now)):
            return _Job(now, next(iter(wanted)).join, (), lambda: self._witness(now, wanted))
        return None

    def _witness(self, window: Window, wanted: dict[ipc.Watch, list[int]]) -> None:
        """Hashes for the watchers. It gives way to the trainer, unless that is waiting anyway."""
        yields = self._interruptions < _INTERRUPTIONS and window.reader.step not in self._queue.stay
        done = window.reader.witness(wanted, yields)
        if not yields:
            self._interruptions = 0
        if not done:
            self._interruptions += 1


def _answering(window: Window, read: ipc.Read) -> _Job:
    return _Job(window, read.join, [read.serial], functools.partial(window.reader.answer, read))
