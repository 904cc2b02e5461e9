"""The worker as each of its ranks holds it. Rank 0's has the real one inside."""

from __future__ import annotations

import contextlib
import math
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
import torch

from swarmfill.checkpoint.locations import locate
from swarmfill.errors import ConfigError, SwarmfillError, WorkerClosed
from swarmfill.torch.compat.numbers import as_number
from swarmfill.torch.data import datasets
from swarmfill.torch.member import Standby, Used, Worker, require_sampler, require_weight
from swarmfill.torch.ranks.team import Team
from swarmfill.torch.state.holdings import was_replaced
from swarmfill.torch.state.keeping import values_kept
from swarmfill.updates.results import Commit, JoinReport, Statistics
from swarmfill.worker import api, handled
from swarmfill.worker.joining.promotion import AfterPromotion, PromotionSignal
from swarmfill.worker.notice import Notice

T = TypeVar("T")

_END = object()
_Identity = tuple[str, str, JoinReport | None]
"""A worker's name, its address and the report of its join."""


def found(team: Team, enter: Callable[[], Worker]) -> Worker:
    """Every rank calls this, or one of the next two, and only rank 0 runs `enter`."""

    def lead() -> Worker:
        team.wholes.require_values()
        worker = team.after_gathering(enter, True)
        with contextlib.ExitStack() as stack:
            stack.callback(worker.close)
            team.share_tables()
            stack.pop_all()
        return worker

    return RankWorker(Life(team), "found", lead)


def join(team: Team, enter: Callable[[], Worker], reuse: bool) -> Worker:
    return RankWorker(Life(team), "join", lambda: team.after_gathering(enter, reuse))


def standby(team: Team, enter: Callable[[], Standby], reuse: bool) -> Standby:
    return RankStandby(Life(team), lambda: team.after_gathering(enter, reuse))


class _View(NamedTuple):
    """The same on every rank, so that their loops take the same branches."""

    step: int
    loss: float
    rank: int
    size: int
    gradient_norm: float | None
    used: Used | None
    statistics: Statistics
    noticed: bool
    """Some rank has had a notice of preemption, which each now gives to its program."""


class Life:
    """From `found`, `join` or `standby` until this rank closes what that gave it."""

    def __init__(self, team: Team) -> None:
        self.team, self.closed = team, False
        self.stack = contextlib.ExitStack()
        self.stack.enter_context(team.guard())
        self.unwinding = contextlib.ExitStack()
        """What rank 0 closes once it knows that the others have got as far, at the next call."""
        handled.note_beginning()
        team.node.begin_life()

    def call(self, name: str, lead: Callable[[list[Any]], T], given: Any = None) -> T:
        """As in one process, a `ValueError`, a `TypeError` or a failed save closes nothing."""
        if self.closed:
            raise WorkerClosed("This worker has left the group. Join again.")

        def leading(gathered: list[Any]) -> T:
            self.unwinding.close()
            return lead(gathered)

        try:
            return self.team.call(name, leading, given)
        except BaseException as error:
            harmless = isinstance(error, ValueError | TypeError) or (
                name == "save"
                and isinstance(error, SwarmfillError)
                and not isinstance(error, WorkerClosed)
            )
            if self.team.node.links.cause or not harmless:
                self.close(orderly=isinstance(error, SwarmfillError))
            raise

    def close(self, orderly: bool = True) -> None:
        if not self.closed:
            self.closed = True
            with self.stack, self.unwinding:
                self.team.node.end_life(orderly)

    @contextlib.contextmanager
    def beginning(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.close()
            raise


class RankWorker(Worker):
    """Every rank makes each call, but for `close` and the attributes."""

    def __init__(self, life: Life, name: str, enter: Callable[[], Worker]) -> None:
        self._life, self._team = life, life.team
        self._real: Worker

        def lead(_: object) -> _Identity:
            self._real = life.stack.enter_context(enter())
            return self._real.name, self._real.address, self._real.report

        self._notice = life.stack.enter_context(contextlib.closing(Notice()))
        node = life.team.node
        self._notice.tell_others, node.links.notice = node.tell_notice, self._notice.hears
        self._notice.holds = name == "wait"  # A notice ends that call too, on every rank.
        with life.beginning():
            self._name, self._address, self._report = self._call(name, lead, _Identity)
        self._notice.holds = True

    def commit(
        self, loss: torch.Tensor | float | None = None, weight: float | None = None
    ) -> Commit:
        """The weights of ranks with different samples add up. With none, the worker weighs 1."""
        team = self._team

        def lead(said: list[tuple[float | None, float | None, str | None]]) -> Commit:
            for replaced in filter(None, (name for *_, name in said)):
                raise was_replaced(replaced)
            given = [(each, weight) for each, weight, _ in said]
            weights = [1.0 if each is None else require_weight(each) for _, each in given]
            losses = [(each, w) for (each, _), w in zip(given, weights, strict=True)]
            known = [(each, w) for each, w in losses if each is not None]
            mean = sum(x * w for x, w in known) / sum(w for _, w in known) if known else None
            weighed = any(each is not None for _, each in given)
            team.wholes.take_gradients()
            return self._real.commit(mean, math.fsum(weights) / team.feed.repeats if weighed else 1)

        team.give_gradients()
        with team.training.measuring():
            if not team.node.leads:
                team.training.seeded.repair()
            given = [None if each is None else as_number(each) for each in (loss, weight)]
            result: Commit = self._call("commit", lead, Commit, [*given, team.replaced()])
        team.wholes.drop_gradients()
        team.feed.is_short = False
        return result

    @contextlib.contextmanager
    def editing(self, undo: bool = False) -> Iterator[None]:
        if not undo:
            raise ConfigError(
                "With several ranks, only editing(undo=True) is possible. Nothing was changed. "
                "Make a lasting change in Replica's after_step, or before `found`."
            )
        # The ranks' rows may be the state's own memory, so rank 0's block encloses all the others.
        team, life, block = self._team, self._life, contextlib.ExitStack()

        def begin(_: object) -> None:
            block.enter_context(self._real.editing(True))
            block.enter_context(team.wholes.rows_kept(team.training.state.tensors.values()))

        try:
            life.call("editing", begin)
            with team.wholes.excused(), values_kept(team.weights.source):
                try:
                    yield
                finally:
                    team.reshard()
        finally:  # After an error no rank may wait, since the others may be in a collective.
            life.unwinding.enter_context(block)
            if life.closed:
                life.unwinding.close()
        life.call("the end of editing", lambda _: None)

    def ready(self) -> None:
        self._call("ready", lambda _: self._real.ready(), None)

    def batches(self, dataset: Any, **options: Any) -> Iterator[Any]:
        """Yields this rank's samples of each of the worker's batches."""
        team = self._team
        sampler, feed = require_sampler(team.training), team.feed
        loader = feed.new_loader(dataset, options)
        datasets.require_own(sampler, dataset, self.name)

        def own() -> Iterator[Any]:
            whole = self._real._batches(sampler, feed.load) if team.node.leads else iter(())
            while True:
                feed.loader = loader
                if not self._call("batches", lambda _: next(whole, _END) is not _END, bool):
                    return
                yield feed.batch

        return own()

    @property
    def core(self) -> api.Worker:  # type: ignore[override]
        if not self._team.node.leads:
            raise AttributeError("Only rank 0 of a worker has its core.")
        return self._real.core

    @property
    def step(self) -> int:
        return self._view.step

    @property
    def loss(self) -> float:
        return self._view.loss

    @property
    def gradient_norm(self) -> float | None:
        return self._view.gradient_norm

    @property
    def used(self) -> Used | None:
        return self._view.used

    @property
    def rank(self) -> int:
        return self._view.rank

    @property
    def size(self) -> int:
        return self._view.size

    @property
    def name(self) -> str:
        return str(self._name)

    @property
    def address(self) -> str:
        return str(self._address)

    @property
    def report(self) -> JoinReport | None:
        report: JoinReport | None = self._report
        return report

    def save(self, path: Path | str) -> Path | str:
        return locate(self._call("save", lambda _: str(self._real.save(path)), str))

    def statistics(self) -> Statistics:
        return self._view.statistics

    def close(self) -> None:
        error = handled.own(sys.exception())
        if error and self._notice.count and not self._life.closed:
            self._team.node.tell_notice()  # Rank 0 may be in a collective, and not have heard.
        self._life.close(orderly=error is None or isinstance(error, GeneratorExit))

    def _call(
        self, name: str, lead: Callable[[list[Any]], Any], kind: Any, given: Any = None
    ) -> Any:
        def leading(gathered: list[Any]) -> tuple[Any, _View]:
            result, real = lead([each for each, _ in gathered]), self._real
            noticed = self._notice.held or any(held for _, held in gathered)
            place = real.step, real.loss, real.rank, real.size, real.gradient_norm, real.used
            return result, _View(*place, real.statistics(), noticed)

        if not self._life.closed:
            self._notice.listen()
        result, view = self._life.call(name, leading, (given, self._notice.held))
        self._view = view if self._team.node.leads else msgspec.convert(view, _View)
        if self._view.noticed:
            self._notice.deliver()
        self._notice.meet()
        return result if self._team.node.leads else msgspec.convert(result, kind)


class RankStandby(Standby):
    """Every rank calls `wait`, and any may be promoted."""

    def __init__(self, life: Life, enter: Callable[[], Standby]) -> None:
        self._life, node = life, life.team.node
        self._real: Standby
        self._after = AfterPromotion()
        self._signal = None if node.leads else PromotionSignal()

        def lead(_: object) -> None:
            self._real = life.stack.enter_context(enter())
            self.core = self._real.core
            node.links.promote = self._real.promote

        with life.beginning():
            if self._signal:
                life.stack.callback(self._signal.release)
            life.call("standby", lead)
        if self._signal:
            self._signal.connect(self.promote)

    def promote(self, then: Callable[[], object] | None = None) -> None:
        """`then` runs on this rank only."""
        self._after.add(then)
        node = self._life.team.node
        self._real.promote() if node.leads else node.promote()

    def wait(self) -> Worker:
        try:
            worker = RankWorker(self._life, "wait", lambda: self._real.wait())
        finally:
            if self._signal:
                self._signal.release()
        self._after.run()
        self._life.team.training.seeded.keep()
        return worker

    def __exit__(self, *exception: object) -> None:
        self._life.close(orderly=exception[0] is None)
