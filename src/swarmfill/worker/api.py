"""The public API: found a run, join one, or stand by."""

from __future__ import annotations

import contextlib
import functools
import logging
import numbers
import time
import weakref
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple, Self, cast

from swarmfill import checkpoint, shortage
from swarmfill.checkpoint import ancestry
from swarmfill.checkpoint.locations import Location, locate
from swarmfill.config import Config
from swarmfill.data.sampler import Sampler
from swarmfill.data.sources import whole
from swarmfill.errors import ConfigError, JoinRefused, LayoutMismatch
from swarmfill.group import events
from swarmfill.group.messages import MAX_MEMBERS
from swarmfill.start import calls
from swarmfill.start.actions import Start
from swarmfill.start.notes import Note
from swarmfill.start.runner import Means
from swarmfill.state import condition, parity, restoring
from swarmfill.state.layout import State
from swarmfill.state.parts import Declaration, Touches
from swarmfill.state.tree import Tree
from swarmfill.transfer import Progress
from swarmfill.updates import gradients
from swarmfill.updates.results import IDLE_MARK, Commit, JoinReport, Statistics, Update
from swarmfill.worker.controls import Controls
from swarmfill.worker.driving.runner import Paused
from swarmfill.worker.early import EarlyPull
from swarmfill.worker.engine import Engine
from swarmfill.worker.joining import preparation
from swarmfill.worker.joining.preparation import own_port
from swarmfill.worker.joining.promotion import AfterPromotion, PromotionSignal
from swarmfill.worker.sidecar import pipe

log = logging.getLogger(__name__)

Apply = Callable[[Update], object]
OnProgress = Callable[[Progress], object]
OnStart = Callable[[Callable[[], None]], object]
"""A callback that gets the worker's `interrupt`, before `found`, `join` or `standby` waits."""


class _Peer:
    def __init__(self, engine: Engine, state: Any) -> None:
        self._engine, self._state = engine, state
        self.controls = Controls(engine)
        """For the package's adapters. It is no part of the public API."""

    @property
    def name(self) -> str:
        return self._engine.credentials.name

    @property
    def address(self) -> str:
        """The address that other workers can list in their `neighbors`."""
        return self._engine.sidecar.address

    @property
    def step(self) -> int:
        """How many updates the state has been through."""
        return self._engine.life.step

    @property
    def report(self) -> JoinReport | None:
        """How this worker's join went. None for the founder."""
        return self._engine.report

    def save(self, path: Path | str) -> Path | str:
        """Writes this worker's own copy as a checkpoint, as on a notice of preemption.

        It needs no other member. Returns the path or URL of what it wrote. If `path` already holds
        a better checkpoint, the new file is put beside it.

        After a SIGTERM that the program handles, a save that the storage refuses writes a rescue
        file, and tries again for a minute before it raises.
        """
        return shortage.again_with_room(lambda: self._engine.save(locate(path)))

    def close(self) -> None:
        """Leaves the group, which does not have to wait for any timeout."""
        run = self._engine.life.run
        held = ancestry.Ancestor(run, self.step, self._engine.descent_of(run)) if run else None
        self._engine.close()
        if held:
            self._container = ancestry.Container(self._state)
            ancestry.note_held(held, _as_state(self._state, None), weakref.ref(self._container))

    def bid_farewell(self, batch_seed: int | None) -> None:
        """Tells the group whether a batch caused this exit. Adapters call it before `close`.

        `batch_seed` is the seed of the batch that raised an exception, or None if no batch was in
        progress. `close` alone cannot know which, and so reports nothing.
        """
        if not self._engine.closed:
            self._engine.parting.bid_farewell(batch_seed)

    def interrupt(self) -> None:
        """Leaves the group, and makes a waiting call raise `WorkerClosed`. Safe from any thread."""
        self._engine.parting.interrupt()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class Worker(_Peer):
    """A member of the group. Use it from one thread."""

    _polled: Sequence[tuple[Sampler, int]] = ()
    """The state's samplers, each with its `reads` when a `poll` last moved this worker on."""

    def __init__(self, engine: Engine, state: Any) -> None:
        super().__init__(engine, state)
        engine.keeping.samplers = functools.cache(functools.partial(_samplers_in, state))

    @property
    def ranked(self) -> bool:
        """False from a join until the first `commit`, whose gradient is therefore dropped."""
        return self._engine.life.rank is not None

    @property
    def rank(self) -> int:
        """This worker's share of the next step's data, from 0 to `size - 1`. 0 until `ranked`."""
        return self._engine.life.rank or 0

    @property
    def size(self) -> int:
        standing = self._engine.life.standing
        return max(standing.size if standing else 0, 1)

    @property
    def next_length(self) -> int | None:
        """The bytes that the run expects of the next gradient. None until it has a length."""
        standing = self._engine.life.standing
        return standing.length if standing else None

    def commit(
        self,
        gradient: Any,
        weight: float = 1.0,
        *,
        note: bytes = b"",
        peak: float = 0.0,
        next_length: int | None = None,
        period_s: float = 0.0,
        slack_s: float | None = None,
    ) -> Commit:
        """Contributes a gradient computed on `step`, waits for the group, and applies its update.

        A gradient that is not finite is left out, and None says so of one that is not given. A
        worker that was dropped, or whose state was outvoted, comes back inside this call. A
        `ValueError` or `TypeError` about the gradient changes nothing, nor does a `MemoryError`
        while it is copied. Any other error closes the worker.

        After a SIGTERM that the program handles, it waits 5 s at most, so that the program can
        save. `used` is then None. A further call waits on for that gradient, and drops its own.
        """
        life, pulls = self._engine.life, self._engine.life.pulls
        self.controls.require_no_block()
        if self._engine.runner.paused:
            return self._resume()
        if self._polled and all(sampler.reads == reads for sampler, reads in self._polled):
            gradient, note = None, b""  # Its batch may be another worker's by now.
        if gradient is None and self._samplers and not any(s.was_asked for s in self._samplers):
            marked = memoryview(note).tobytes() + IDLE_MARK  # Its batch has not failed.
            note = marked if len(marked) <= events.MAX_NOTE_BYTES else note
        reduction, take = (
            life.standing.reduction if life.standing else "mean",
            self._engine.sidecar.take,
        )
        self._engine.means.clear()  # Frees a replay's memory before the gradient is copied.
        contribution = gradients.contribution(
            gradient, weight, life.step, reduction, note, peak, take
        )
        contribution = gradients.timed(contribution, reduction, next_length, period_s, slack_s)
        self._polled, began_s = (), time.time()
        if not self.controls.is_adapted:
            self._engine.meter.enter(time.monotonic())
        with self._engine.means.after(contribution if reduction == "mean" else None):
            try:
                result = self._engine.run(life.commit(contribution), pauses=True)
            except Paused:
                return Commit(life.step, None, (), life.pulls > pulls)
        if isinstance(result, events.Rejected):
            raise ValueError(f"The group cannot use this gradient: {result.reason}.")
        if result.used:
            self._engine.note_used(began_s)
        if not self.controls.is_adapted:
            tokens = contribution.weight if result.used else 0.0
            self._engine.meter.leave(time.monotonic(), life.step, tokens)
        self._review_rescue()
        return result

    @functools.cached_property
    def _samplers(self) -> list[Sampler]:
        return _samplers_in(self._state)

    def poll(self) -> Commit | None:
        """Applies the updates that have already arrived, without waiting for another.

        Call it during steps that take minutes, to learn that the group has moved on. Returns None
        if neither the state nor this worker's rank changed. Otherwise, ask the state's `Sampler`,
        if it has one, for a new batch, or the next gradient is left out.
        """
        self.controls.require_no_block()
        if result := self._poll():
            self._polled = [(each, each.reads) for each in _samplers_in(self._state) if each.reads]
            self._review_rescue()
        return result

    def _poll(self) -> Commit | None:
        before, pulls = (self.step, self.rank, self.size), self._engine.life.pulls
        with contextlib.suppress(Paused):
            if not self._engine.runner.paused:
                return self._engine.poll()
            self._engine.resume(wait=False)
        reloaded = self._engine.life.pulls > pulls
        changed = reloaded or (self.step, self.rank, self.size) != before
        return Commit(self.step, False, (), reloaded) if changed else None

    def editing(self) -> contextlib.AbstractContextManager[None]:
        """A block in which the program may change the state's arrays, between two commits.

        Nothing is served or saved meanwhile. Every worker must make the same change at the same
        step, or put the same bytes back. Standbys and joiners then pull the state again.
        """
        return self.controls.editing()

    def statistics(self) -> Statistics:
        return self._engine.statistics()

    def extend_join(self, seconds: float) -> None:
        """Adds the time that an adapter's `join` took after the core's to the join's report."""
        if report := self._engine.report:
            self._engine.report = report = replace(report, join_s=report.join_s + seconds)
            log.info("This worker is ready to train. Its join took %.2f s in all.", report.join_s)

    def _resume(self) -> Commit:
        life, pulls = self._engine.life, self._engine.life.pulls
        with contextlib.suppress(Paused):
            self._engine.resume(wait=True)
        return Commit(life.step, False, (), life.pulls > pulls)

    def _review_rescue(self) -> None:
        if not self.controls.is_adapted:
            self._engine.notice.note_training()
            self._engine.keeper.trains_on()
            self._engine.keeping.review()


class Standby(_Peer):
    """A spare that holds the group's state, and has no vote and no gradient."""

    def __init__(self, engine: Engine, state: Any, signal: PromotionSignal) -> None:
        super().__init__(engine, state)
        self._signal, self._after = signal, AfterPromotion()
        signal.connect(self.promote)

    def promote(self, then: Callable[[], object] | None = None) -> None:
        """Makes `wait` return. Safe from any thread, and in a signal handler.

        `wait` calls `then` last, once it has loaded a member's seeded state. Set a seed there.
        """
        self._after.add(then)
        self._engine.promote()

    def wait(self) -> Worker:
        """Applies the group's updates until this standby is promoted, and returns its `Worker`.

        It is promoted by `promote`, by SIGUSR1, or when the group falls below `wanted_size`.

        It also returns 5 s after a SIGTERM that the program handles, so that the program can save.
        That worker asks to be a member only if the program goes on to `commit` or `poll`.
        """
        try:
            self._engine.stand_by()
        except Paused:
            self.promote()
        else:
            self._engine.finish_join()
            self._engine.keeping.review()
        finally:
            self._signal.release()
        self._after.run()
        return Worker(self._engine, self._state)

    def close(self) -> None:
        self._signal.release()
        super().close()


class Program(NamedTuple):
    """What a program has passed to `found`, `join` or `standby`."""

    state: Any
    apply: Apply
    seeded: Any = None
    parts: Declaration | None = None
    touches: Touches | None = None
    on_start: OnStart | None = None
    on_progress: OnProgress | None = None

    def source(self) -> State:
        return _as_state(self.state, self.seeded, self.parts, self.touches)

    def ways(self, **terms: Any) -> calls.Ways:
        """After a handover it may found or join, whichever it has called. `terms` are `found`'s."""

        def found_on(config: Config, start: Start, note: Note | None) -> Worker:
            if not note:
                return found_now(self, config, start, **terms)
            length = None if note.reduction == "gather" else note.length or None
            own: dict[str, Any] = terms or {"reduction": note.reduction, "length": length}
            own = own | {"size": note.size, "step": note.step}
            return found_now(self, config, start, **own)

        def load(path: Location, note: Note) -> None:
            restore(self.state, path, self.seeded, prefer=note.prefer)

        def ancestor_at(step: int) -> ancestry.Ancestor | None:
            return ancestry.ancestor_at(step, _as_state(self.state, None), self.state)

        means = Means(own_port, None, load, ancestor_at)
        return calls.Ways(means, functools.partial(join_now, self), found_on, terms.get("step"))


def found(
    state: Any,
    apply: Apply,
    config: Config,
    *,
    size: int = 1,
    reduction: events.Reduction = "mean",
    step: int = 0,
    length: int | None = None,
    seeded: Any = None,
    parts: Declaration | None = None,
    touches: Touches | None = None,
    on_start: OnStart | None = None,
) -> Worker:
    """Starts a new run from `state`, and returns once it has `size` members, this one included.

    Call it on one worker, once. Every other worker, and this one after a restart, calls `join`.
    `length` is the size of a gradient in bytes. Without it, the first gradient sets that.
    """
    require_terms(size, step)
    preparation.drop_early_copies()
    program = Program(state, apply, seeded, parts, touches, on_start)
    ways = program.ways(size=size, reduction=reduction, step=step, length=length)
    return cast(Worker, calls.enter(config, ways))


def join(
    state: Any,
    apply: Apply,
    config: Config,
    *,
    seeded: Any = None,
    parts: Declaration | None = None,
    touches: Touches | None = None,
    on_progress: OnProgress | None = None,
    on_start: OnStart | None = None,
) -> Worker:
    """Overwrites `state` with the group's, and returns once this worker is a member."""
    program = Program(state, apply, seeded, parts, touches, on_start, on_progress)
    return cast(Worker, calls.enter(config, program.ways()))


def standby(
    state: Any,
    apply: Apply,
    config: Config,
    *,
    seeded: Any = None,
    parts: Declaration | None = None,
    touches: Touches | None = None,
    on_progress: OnProgress | None = None,
    on_start: OnStart | None = None,
) -> Standby:
    """Like `join`, but does not become a member. Call `wait` next, to keep up with the group."""
    program = Program(state, apply, seeded, parts, touches, on_start, on_progress)
    ways = program.ways()._replace(standby=functools.partial(standby_now, program))
    return cast(Standby, calls.enter(config, ways))


def restore(
    state: Any,
    path: Path | str,
    seeded: Any = None,
    *,
    prefer: Mapping[str, str] | None = None,
    skip_samples: int = 0,
) -> int:
    """Loads a checkpoint of `swarmfill pull` into `state`, and returns its step, for `found`.

    It raises where a PyTorch program and the file differ and either value may be the one meant.
    `prefer` settles that, by mapping names or patterns to "checkpoint" or "program". The rate of a
    parameter group that was added during the run takes "checkpoint", or "group N" to follow that.

    With `skip_samples`, the sampler skips the next so many that the saved run would have used.
    """
    preparation.drop_early_copies()
    skip_samples = whole("skip_samples", skip_samples, least=0)
    loaded = _as_state(state, seeded)
    root = None if loaded is state else state
    step = checkpoint.restore(loaded, path, restoring.Preferences(prefer), root, skip_samples)
    if isinstance(loaded, Tree):
        loaded.release()
    return step


def require_terms(size: int, step: int) -> None:
    whole = isinstance(size, numbers.Integral) and isinstance(step, numbers.Integral)
    if not (whole and 1 <= size <= MAX_MEMBERS and 0 <= step < 1 << 63):
        raise ConfigError(
            f"Cannot found a run of {size!r} members at step {step!r}. Both are whole numbers, and "
            f"a group has 1 to {MAX_MEMBERS:,} members."
        )


def found_now(
    program: Program,
    config: Config,
    start: Start,
    *,
    size: int,
    reduction: events.Reduction,
    step: int,
    length: int | None,
) -> Worker:
    """This and the next two are for a start that has been decided."""
    if reduction not in tuple(events.UNIT_BYTES):
        known = ", ".join(map(repr, events.UNIT_BYTES))
        raise ConfigError(f"The reduction is one of {known}, not {reduction!r}.")
    length_bytes = None if length is None else gradients.require_length("length", length, reduction)
    state, source = program.state, program.source()
    condition.require_whole(source)
    if begin := getattr(source, "prepare", None):  # A tree notes what the run began with.
        begin()
    parity.require_unflipped(source, config.handover_folder, str(config.credentials))
    state_bytes = source.capture().describe().nbytes
    engine = _start(program, source, config, start)
    if start.votes:
        engine.sidecar.tell(pipe.Votes(int(step), *start.votes))
    terms = int(step), reduction, int(size), state_bytes
    name, held = engine.life.name, ancestry.founding_from(int(step), source, state)
    ancestor, descent = held.run if held else b"", calls.note_founding(config, name, start, held)
    founding = events.Found(
        *terms,
        ancestor=ancestor,
        length=length_bytes,
        descent=descent,
        holders=start.holders,
        holders_wait_s=config.founder_wait_s,
    )
    engine.run(engine.life.found(founding))
    ancestry.forget(source, state)
    return Worker(engine, state)


def join_now(program: Program, config: Config, start: Start) -> Worker:
    return Worker(_enter(program, config, start, standby=False), program.state)


def standby_now(program: Program, config: Config, start: Start) -> Standby:
    signal = PromotionSignal()
    try:
        engine = _enter(program, config, start, standby=True)
    except BaseException:
        signal.release()
        raise
    return Standby(engine, program.state, signal)


def _enter(program: Program, config: Config, start: Start, standby: bool) -> Engine:
    state = program.source()
    if not config.neighbors:
        raise ConfigError(
            "Cannot join: `neighbors` is empty. List a member's address, or call `found` to start "
            "a new run."
        )
    engine, is_torn = _take_early(program, state, config, start)
    if not engine:
        config = replace(config, reuse_state=config.reuse_state or is_torn)
        engine = _start(program, state, config, start)
    try:
        engine.run(engine.life.join(standby))
    except (JoinRefused, LayoutMismatch) as error:
        error.state_changed |= is_torn
        raise
    engine.finish_join()
    condition.note_whole(state)
    ancestry.forget(state, program.state)
    return engine


def _take_early(
    program: Program, state: State, config: Config, start: Start
) -> tuple[Engine | None, bool]:
    """The worker that `prepare` has begun, if it will do, and whether it has written the state."""
    with preparation.early_pull(config) as early:
        if not isinstance(early, EarlyPull):
            return None, False
        calls = program.on_start, program.on_progress
        return early.hand_over(state, program.apply, config, start, *calls), early.has_written


def _start(program: Program, state: State, config: Config, start: Start) -> Engine:
    engine = Engine(state, _announced(state, program.apply), config, program.on_progress, start)
    with contextlib.ExitStack() as stack:
        stack.callback(engine.close)
        if program.on_start:
            program.on_start(engine.sidecar.interrupt)
        stack.pop_all()
    return engine


def _samplers_in(state: Any) -> list[Sampler]:
    return [each for each in restoring.owners_in(state) if isinstance(each, Sampler)]


def _announced(state: State, apply: Apply) -> Apply:
    """Wraps `apply` so that a tree first releases its arrays, which `apply` may replace."""
    if not isinstance(state, Tree):
        return apply

    def announced(update: Update) -> object:
        state.changing()
        return apply(update)

    return announced


def _as_state(
    state: Any, seeded: Any, parts: Declaration | None = None, touches: Touches | None = None
) -> State:
    if isinstance(state, State):
        if seeded is not None or parts is not None or touches is not None:
            raise ConfigError(
                "`seeded`, `parts` and `touches` go with a tree of arrays. A `State` has its own."
            )
        return state
    if touches is not None and not (callable(touches) and parts):
        raise ConfigError("`touches` is a function of the update, and needs `parts` to name.")
    return Tree(state, seeded, parts, touches)
