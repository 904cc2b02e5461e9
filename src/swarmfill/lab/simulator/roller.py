"""Drives the production ledger, planner and check through a rolling pull, over modelled links."""

from __future__ import annotations

from collections.abc import Generator, Sequence
from typing import TYPE_CHECKING, TypeVar

from swarmfill.errors import JoinRefused
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.part_donor import Answer, Copy
from swarmfill.lab.simulator.part_link import PartLink
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.puller import PATIENCE_S
from swarmfill.transfer.fetch.quorum import FIRST_ANSWER_S
from swarmfill.transfer.rolling import check
from swarmfill.transfer.rolling.bundles import COMMON
from swarmfill.transfer.rolling.check import Check, Faults, Outlook, Remedy
from swarmfill.transfer.rolling.ledger import Job, Ledger
from swarmfill.transfer.rolling.planner import Planner
from swarmfill.transfer.rolling.supplier import Offer
from swarmfill.transfer.schedule.donor_queue import Reading
from swarmfill.worker import effects

if TYPE_CHECKING:
    from swarmfill.lab.simulator.worker import Worker
    from swarmfill.lab.simulator.world import World

T = TypeVar("T")
Task = Generator[None, None, T]
"""Yields to let `TICK_S` pass."""

TICK_S = 0.02
_REDIAL_S = 0.25
_STREAMS = 4


class Roller:
    """It dials every member that it hears of, and asks each for the common state."""

    def __init__(
        self,
        world: World,
        worker: Worker,
        neighbors: Sequence[str],
        pull: effects.Pull,
        shunned: frozenset[str],
    ) -> None:
        self._world, self._worker, self._neighbors = world, worker, neighbors
        self._run, self._min_step = pull.run, pull.min_step
        self._shunned, self._slow = {*shunned}, set[str]()
        self._known = dict.fromkeys(neighbors)
        self._links: dict[str, PartLink] = {}
        self._outline: tuple[PartLink, int, Copy] | None = None
        self._begun = False
        self._ledger = Ledger([0], 0, "")
        self._check, self._planner = Check(self._ledger), Planner(self._ledger, 0.0)
        self._copies: dict[Job, Copy] = {}
        self._watching: dict[PartLink, set[int]] = {}
        self._assigned: object = None
        self._checked_step: int | None = None
        self._served_at = self._moved_at = world.timeline.now

    def close(self) -> None:
        for link in self._links.values():
            link.fail("the pull has ended")

    def begin(self, reuse: bool) -> Task[effects.Loaded]:
        self._tick()
        while not self._outline:
            yield from self.pause()
        (describer, step, common), worker, run = self._outline, self._worker, self._run or b""
        sources = sorted(self._links.values(), key=lambda each: (not each.opened, each.rtt_s))
        worker.pinned(run, step, [each.name for each in sources if not each.failure])
        ledger = Ledger(self._world.job.bundle_bytes, step, describer.name)
        ledger.reached = self._ledger.reached
        if reuse:
            ledger.own_roots = {b: model.root_of((v,)) for b, v in enumerate(worker.state) if b}
        self._ledger, self._check, self._begun = ledger, Check(ledger), True
        self._planner = Planner(ledger, self._world.timeline.now)
        worker.state = (common.value, *(worker.state[1:] or [0] * (len(ledger.sizes) - 1)))
        self._world.checker.parts.began(worker, common.step)
        self._tick()
        return effects.Loaded(run, step, None)

    def pause(self) -> Task[None]:
        yield
        self._tick(TICK_S)

    def advance(self) -> tuple[str, ...] | None:
        scope = self._ledger.advance()
        return None if scope is None else tuple(str(each) for each in scope if each != COMMON)

    def check(self) -> Task[effects.Checked | Faults | None]:
        """`Faults` only if the pull cannot go on."""
        ledger, worker = self._ledger, self._worker
        if not ledger.level or ledger.step == self._checked_step:
            return None
        self._checked_step, hashed = ledger.step, worker.state
        ours = {bundle: model.root_of((value,)) for bundle, value in enumerate(hashed)}
        while (yield from self._witnesses()) is Outlook.READY:
            self._assigned = None
            if not (faults := self._check.judge(ours)):
                continue
            if not faults.wrong:
                worker.corrupt = worker.state != hashed
                return effects.Checked(ledger.rolled)
            self._world.trace(worker.name, f"finds bundles wrong: {sorted(faults.wrong)}")
            if faults.remedy is not Remedy.REFETCH:
                return faults
            self._shunned |= faults.corrupt
            self._checked_step, self._moved_at = None, self._world.timeline.now
            for bundle in faults.wrong:
                ledger.recall(bundle)
                self._world.checker.parts.dropped(worker, bundle)
            break
        return None

    def _witnesses(self) -> Task[Outlook]:
        timeline = self._world.timeline
        began = asked_at = timeline.now
        self._watch()
        while (outlook := self._check.outlook()) is Outlook.WAITING:
            yield from self.pause()
            slow_s, last_s = self._check.patience_s()
            if timeline.now - asked_at > slow_s:
                self._slow.update(self._check.awaited())
                asked_at = timeline.now
            if timeline.now - began > last_s:
                raise JoinRefused(f"too few members vouched for step {self._ledger.step}", True)
        return outlook

    # The links.

    def _open(self) -> list[PartLink]:
        return sorted((e for e in self._links.values() if e.opened), key=lambda e: e.rtt_s)

    def _donors(self) -> list[PartLink]:
        return [each for each in self._open() if each.donor and each.name not in self._shunned]

    def _tick(self, passed_s: float = 0.0) -> None:
        now, job = self._world.timeline.now, self._world.job
        self._dial(now)
        for link in list(self._links.values()):
            if not link.failure:
                for answer, copy in link.answers(passed_s):
                    self._on_answer(link, answer, copy)
                if link.opened and self._run not in (None, link.opened.run):
                    link.fail("it belongs to another run")
                if link.failure:
                    self._lose(link)
        sending = [link for link in self._links.values() if link.sending]
        for link in sending:
            room_bytes = sum(job.bundle_bytes) * passed_s / job.transfer_s / len(sending)
            for shipment in link.carry(int(room_bytes)):
                if each := self._ledger.jobs.get(shipment.ticket):
                    each.left_bytes, self._moved_at = shipment.left_bytes, now
                    self._write(each, shipment.copy)
        if self._begun:
            self._settle()
            self._plan(now)
            if self._check.is_due(self._planner.finish_s):
                self._watch()
        self._served_at = now if self._donors() else self._served_at
        hopeless = now - self._served_at > PATIENCE_S or now - self._moved_at > FIRST_ANSWER_S
        if hopeless and not (self._begun and self._ledger.landed):
            raise JoinRefused("no member can serve", self._begun)

    def _dial(self, now: float) -> None:
        """The neighbors are the donors, unless none of them will do."""
        tried = all(name in self._links for name in self._neighbors)
        anybody = tried and not self._donors() and now - self._served_at > _REDIAL_S
        for name in self._known:
            link, donor = self._links.get(name), anybody or name in self._neighbors
            if link and link.opened and donor and not link.donor:
                link.fail("it is wanted as a donor")
                self._lose(link)
            elif name == self._worker.name or (
                link and not (link.failure and now - link.since > _REDIAL_S)
            ):
                continue
            request = wire.Open(0, b"", self._run, self._min_step, b"" if donor else None, True)
            self._links[name] = PartLink(self._world, self._worker.name, name, request)
            self._links[name].reloading = bool(link and link.reloading)

    def _lose(self, link: PartLink) -> None:
        self._order([], self._ledger.lose(link.name))

    def _on_answer(self, link: PartLink, answer: Answer, copy: Copy | None) -> None:
        ledger = self._ledger
        match answer:
            case wire.Refused():
                self._known |= dict.fromkeys(answer.members)
                link.reloading = answer.reloading
                link.fail(answer.reason)
            case wire.Opened():
                self._known |= dict.fromkeys(answer.members)
                link.opened, link.reloading = answer, False
            case wire.Reached():
                ledger.reached[link.name], link.steady = answer.step, answer.steady
            case wire.Outlined() if copy and link.opened and not self._outline:
                if link.name not in self._shunned:
                    self._outline, self._run = (link, answer.step, copy), link.opened.run
            case wire.Roots():
                self._check.heard(link.name, answer.step, answer.roots)
            case wire.Taken() if job := ledger.jobs.get(answer.ticket):
                if not ledger.take(job, answer.step, answer.same):
                    if job.item.exact:
                        self._planner.steps.missed()
                    self._order([], ledger.recall(job.item.bundle))
                    return
                if job.item.exact:
                    self._planner.steps.hit()
                if copy:
                    job.left_bytes, self._copies[job] = 0, copy

    # The bundles.

    def _write(self, job: Job, copy: Copy) -> None:
        """Straight into the state, so a piece that is recalled leaves it torn."""
        worker, item, size = self._worker, job.item, self._ledger.sizes[job.item.bundle]
        self._copies[job] = copy
        self._world.checker.parts.dropped(worker, item.bundle)
        come = item.start / size, (item.stop - job.left_bytes) / size
        worker.state = model.overwritten(worker.state, item.bundle, copy.value, *come)

    def _settle(self) -> None:
        for bundle in {job.item.bundle for job in self._ledger.jobs.values()}:
            if jobs := self._ledger.settle(bundle):
                steps = {self._copies.pop(job).step for job in jobs}
                self._world.checker.parts.landed(self._worker, bundle, steps)

    def _plan(self, now: float) -> None:
        offers = {
            link.name: Offer(
                Reading(link.rtt_s, _STREAMS, (), link.received_bytes),
                link.opened.usual_bytes,
                link.opened.most_bytes,
                link.steady,
            )
            for link in self._donors()
            if link.opened
        }
        plan = self._planner.plan(now, offers)
        self._order(plan.ordered, plan.recalled)

    def _order(self, ordered: list[Job], recalled: list[Job]) -> None:
        for name in dict.fromkeys(job.donor for job in (*ordered, *recalled)):
            items = tuple(job.item for job in ordered if job.donor == name)
            recall = tuple(job.item.ticket for job in recalled if job.donor == name)
            self._links[name].send(wire.Order(0, b"", items, recall, _STREAMS, False))

    def _watch(self) -> None:
        links = self._open()
        credits = {link.name: link.opened.credit for link in links if link.opened}
        jurors = check.panel(credits, self._slow | self._shunned)
        size = check.jury_size(credits, sum(link.reloading for link in self._links.values()))
        if (basis := (links, jurors, size, dict(self._ledger.sources))) == self._assigned:
            return
        self._assigned = basis
        others = [name for name in credits if name not in {*jurors, *self._slow}]
        self._check.assign(jurors, others, size <= 1)
        for link in links:
            if (of := self._check.watched.get(link.name, set())) != self._watching.get(link, set()):
                self._watching[link] = of
                link.send(wire.Watch(0, b"", tuple(sorted(of))))
