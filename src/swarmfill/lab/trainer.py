"""The synthetic trainer. It records all that it sees.

It uses only the public API, except that the `streaming` workload passes for a state of the library.
"""

from __future__ import annotations

import contextlib
import math
import signal
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import msgspec
import numpy as np

import swarmfill
from swarmfill.lab import history, usage
from swarmfill.lab.change import Change
from swarmfill.lab.division import Scope
from swarmfill.lab.history import Account, Hashed, Occasion, Record, Role, now_s
from swarmfill.lab.model import Model
from swarmfill.lab.streaming import DeclaredTree, StreamingModel, part_of
from swarmfill.lab.workload import Defect, Flaw, Gradients, Workload, digest_of

MEASURE_EVERY_S = 0.5
SAMPLED_BYTES_PER_S = 100e6
"""Sampled steps are this far apart, so that hashing them takes about 2% of one core."""

_Value = TypeVar("_Value")


class Job(msgspec.Struct, frozen=True, kw_only=True):
    host: str
    workload: Workload
    role: Role
    defect: Defect | None = None
    step_ms: float
    compute_ms: float
    apply_ms: float = 0.0
    size: int = 1
    """How many members a founder waits for."""
    aliases: dict[str, str] = {}
    """The hosts whose names no certificate can hold, by the names that they go by."""


class Trainer:
    """Making one allocates and fills the state. `run` opens the first connection."""

    def __init__(self, job: Job, record: Callable[[Record], None]) -> None:
        self._job, self._record = job, record
        blank = job.role in ("join", "standby")
        self._model: Model | StreamingModel = (
            StreamingModel(job.workload, blank)
            if job.workload.streaming
            else Model(job.workload, blank)
        )
        self._tree = DeclaredTree(self._model) if isinstance(self._model, StreamingModel) else None
        self._gradients = Gradients(job.workload)
        self._gradients.of(job.host, 0)
        self._changing = threading.Condition()
        self._last_step = math.inf
        self._hasher, self._prober = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        self._hashing: Future[Hashed] | None = None
        self._probing: Future[str] | None = None
        self._standby: swarmfill.Standby | None = None
        self._promoted = False
        self._flaws: deque[Flaw] = deque()
        self._wrong = False
        """The state is known to be wrong. After any load it is taken to be right."""
        self._meter = usage.UsageMeter()
        # Asking for the names now makes a lazy package import them before the clock runs.
        self._api = swarmfill.found, swarmfill.join, swarmfill.standby
        record(history.Started(job.host, job.workload, job.defect, history.VERSION))

    def run(
        self,
        config: swarmfill.Config,
        on_progress: Callable[[float], None] = lambda fraction: None,
        until: Callable[[int], bool] = lambda step: False,
    ) -> None:
        """Enters the group, and trains until a step satisfies `until`. Records how it ended."""
        stop = threading.Event()
        measuring = threading.Thread(target=self._measure, args=(stop,), daemon=True)
        measuring.start()
        try:
            with contextlib.ExitStack() as stack:
                worker = self._enter(config, on_progress, stack)
                self._record(history.Joined(worker.step, self._account(worker.report)))
                self._train(worker, until)
            self.hash_final()
        except Exception as error:
            self._record(_ending(error, self._job.defect))
            raise
        else:
            self._record(history.Ended("finished"))
        finally:
            stop.set()
            measuring.join()  # Or it might record to a history that has been closed.

    def promote(self) -> None:
        """Takes effect once there is a standby to promote."""
        if not self._promoted:
            self._record(history.Promoted())
        self._promoted = True
        if self._standby:
            self._standby.promote()

    def corrupt(self, bit: int) -> None:
        with self._changing:
            self._record(history.Corrupted())
            self._model.flip(bit)
            self._wrong |= not self._tree

    def spoil(self, flaw: Flaw) -> None:
        """Takes effect on the next gradient that is offered with a rank."""
        self._flaws.append(flaw)

    def hold(self, step: int | None = None, timeout_s: float = 0.0) -> int:
        """Applies nothing past `step`, or past the present one. Returns the step it got to."""
        deadline = time.monotonic() + timeout_s
        with self._changing:
            self._last_step = self._model.step if step is None else step
            self._changing.notify_all()
            while self._model.step < self._last_step and time.monotonic() < deadline:
                self._changing.wait(0.01)
            return self._model.step

    def hash_final(self) -> None:
        self._record(self._meter.measure())
        self._record(self._begin_hash("final", self._model.threads)())

    def _enter(
        self,
        config: swarmfill.Config,
        on_progress: Callable[[float], None],
        stack: contextlib.ExitStack,
    ) -> swarmfill.Worker:
        def progressed(progress: swarmfill.Progress) -> None:
            record = msgspec.convert(progress, history.Progressed, from_attributes=True)
            record.bytes_by_source = self._by_host(record.bytes_by_source)
            self._record(record)
            on_progress(progress.verified_bytes / progress.total_bytes)

        job, (found, join, standby) = self._job, self._api
        state: object = self._model.state
        parts = self._model.division.declared if job.workload.parts else None
        if self._tree:
            state, parts = self._tree, None
        arguments = state, self._apply, config
        self._record(history.Called(job.role))
        if job.role == "found":
            worker = found(*arguments, parts=parts, size=job.size, reduction=job.workload.reduction)
        elif job.role == "standby":
            following = standby(*arguments, parts=parts, on_progress=progressed)
            self._standby = stack.enter_context(following)
            self._record(history.Following(self._account(self._standby.report)))
            # As the library's own handler does, but noting the time. A handler may not record.
            signal.signal(signal.SIGUSR1, lambda *_: threading.Thread(target=self.promote).start())
            if self._promoted:
                self._standby.promote()
            worker = self._standby.wait()
        else:
            watch = progressed if job.role == "join" else None
            worker = join(*arguments, parts=parts, on_progress=watch)
        return stack.enter_context(worker)

    def _train(self, worker: swarmfill.Worker, until: Callable[[int], bool]) -> None:
        job = self._job
        occasion: Occasion | None = "join"
        start_s = time.monotonic()
        while not until(worker.step):
            if occasion:
                self._wrong = False
                if isinstance(self._model, StreamingModel):
                    self._model.flipped.clear()
            self._hash_if_due(occasion)
            _sleep_until(start_s)
            if worker.ranked:  # Without a rank there is no data to compute on.
                _sleep_until(start_s + job.compute_ms / 1000)
            if occasion and self._probing:
                self._record(history.Probed(self._model.step, self._probing.result()))
            self._collect_hash()
            commit = self._offer(worker)
            pause_s = worker.statistics().max_pause_s
            self._record(history.Committed(commit.step, commit.used, commit.reloaded, pause_s))
            occasion = "reload" if commit.reloaded else None
            # A worker whose gradient was dropped is behind the group's beat. Waiting would keep
            # it there, where a real loop would go straight on.
            start_s = max(time.monotonic(), start_s + job.step_ms / 1000 * bool(commit.used))

    def _offer(self, worker: swarmfill.Worker) -> swarmfill.Commit:
        job, step, rank = self._job, worker.step, worker.rank if worker.ranked else None
        flaw = self._flaws.popleft() if self._flaws and rank is not None else None
        flaw = "length" if job.defect == "length" else flaw
        gradients = self._gradients
        gradient = gradients.spoiled(job.host, step, flaw) if flaw else gradients.of(job.host, step)
        wrong, withheld = self._wrong, False
        if self._tree and isinstance(self._model, StreamingModel):
            with self._changing:
                wrong |= part_of(step + 1) in self._model.flipped
                withheld = not self._tree.may_offer(step + 1)
        self._record(history.Offered(step, rank, worker.size, flaw or ("state" if wrong else None)))
        try:
            if withheld:
                return worker.commit(None)
            return worker.commit(gradient if job.workload.reduction == "mean" else gradient.data)
        except ValueError:
            if flaw != "length" or job.defect:
                raise
            return swarmfill.Commit(worker.step, False, (), False)

    def _apply(self, update: swarmfill.Update) -> None:
        began_s = now_s()
        division, scope = self._model.division, self._scope_of(update)
        time.sleep(self._job.apply_ms / 1000 * (1 if scope is None else division.share(scope)))
        is_mean = self._job.workload.reduction == "mean"
        digest = digest_of([update.mean.data] if is_mean else update.contributions)
        if self._probing:
            self._probing.result()
        if self._model.dense and self._hashing:
            self._hashing.result()
        with self._changing:
            self._changing.wait_for(lambda: update.step <= self._last_step)
            held = self._model.step
            change, probes, bits = self._model.advance_common(digest), None, None
            if self._job.defect == "apply" or (
                self._job.defect == "inseparable" and update.partial
            ):
                change, self._wrong = change.then(Change(1, 2)), True
            if scope is None:
                probes = self._model.change_all(change)
            else:
                self._model.change_some(change, scope)
                bits = np.packbits(scope).tobytes()
            names = tuple(self._job.aliases.get(name, name) for name in update.contributors)
            took_s = round(now_s() - began_s, 6)
            self._record(
                history.Applied(
                    update.step, held, names, update.weight, digest, probes, took_s, bits
                )
            )

    def _scope_of(self, update: swarmfill.Update) -> Scope | None:
        """None for a whole step, which is spared a look at each name."""
        division = self._model.division
        short = self._job.workload.parts and len(update.scope) < len(division.declared)
        return division.scope(update.scope) if update.partial or short else None

    def _hash_if_due(self, occasion: Occasion | None) -> None:
        if occasion:
            self._hashing = None  # A load has overwritten the arrays under it.
        self._collect_hash()
        if not self._hashing and (occasion or self._is_sampled(self._model.step)):
            threads = self._model.threads if self._model.dense else 1
            self._hashing = self._hasher.submit(self._begin_hash(occasion or "sample", threads))

    def _is_sampled(self, step: int) -> bool:
        job = self._job
        every_s = job.workload.state_bytes / SAMPLED_BYTES_PER_S
        every = max(4, math.ceil(1000 * every_s / max(job.step_ms, 1)))
        # Hosts take turns, unless each sampled step would cost the checker a pass of its own.
        turn = 0 if self._model.dense else job.workload.draw("turn", job.host)
        return (step + turn) % every == 0

    def _begin_hash(self, occasion: Occasion, threads: int) -> Callable[[], Hashed]:
        """Starts on the probes, which the next step waits for. Returns the longer part."""
        began_s, step, model = now_s(), self._model.step, self._model
        probing = self._probing = self._prober.submit(model.probe_digest)
        rest = model.begin_rest_digest(threads)
        return lambda: Hashed(step, occasion, began_s, probing.result(), rest())

    def _collect_hash(self) -> None:
        if self._hashing and self._hashing.done():
            self._record(self._hashing.result())
            self._hashing = None

    def _measure(self, stop: threading.Event) -> None:
        while not stop.wait(MEASURE_EVERY_S):
            self._record(self._meter.measure())

    def _account(self, report: swarmfill.JoinReport | None) -> Account | None:
        if report is None:
            return None
        account = msgspec.convert(report, Account, from_attributes=True)
        account.bytes_by_source = self._by_host(account.bytes_by_source)
        account.sources = self._by_host(account.sources)
        return account

    def _by_host(self, by_name: dict[str, _Value]) -> dict[str, _Value]:
        return {self._job.aliases.get(name, name): value for name, value in by_name.items()}


def _ending(error: Exception, defect: Defect | None) -> history.Ended:
    if defect == "length" and isinstance(error, ValueError):
        return history.Ended("rejected", str(error))
    if isinstance(error, swarmfill.JoinRefused):
        return history.Ended("refused", str(error))
    if isinstance(error, swarmfill.NotReproducible):
        return history.Ended("diverged", str(error))
    return history.Ended("failed", repr(error))


def _sleep_until(moment_s: float) -> None:
    time.sleep(max(0.0, moment_s - time.monotonic()))
