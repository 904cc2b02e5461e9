"""Drives a rolling pull's ledger, planner and check over real links, on the event loop."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmfill import _native
from swarmfill.errors import JoinRefused, ProtocolError
from swarmfill.net.credentials import Credentials
from swarmfill.state.layout import Description
from swarmfill.transfer import ticks, wire
from swarmfill.transfer.fetch.filler import MAX_BAD_BLOCKS
from swarmfill.transfer.fetch.puller import LINGER_S, PATIENCE_S
from swarmfill.transfer.fetch.quorum import FIRST_ANSWER_S, NEIGHBOR_WAIT_S, VOTE_WAIT_S
from swarmfill.transfer.fetch.streams import stop_later
from swarmfill.transfer.report import Progress, Pulled, sources_of
from swarmfill.transfer.rolling.bundles import COMMON, Division
from swarmfill.transfer.rolling.check import Check, Faults, Outlook
from swarmfill.transfer.rolling.landing import Landing
from swarmfill.transfer.rolling.ledger import Job, Ledger
from swarmfill.transfer.rolling.planner import Plan, Planner
from swarmfill.transfer.rolling.roster import Dial, Member, Roster
from swarmfill.transfer.rolling.supplier import Offer
from swarmfill.transfer.schedule.estimates import Outlook as Pace

_TICK_S = (0.002, 0.01)
"""The least and the most. Ticks are short at the start and at the end."""
_MORE_DONORS_S = 2.0
_ROOM_S = 600.0
"""Live donors may have lent all of a tight budget to a checkpoint, for as long as that takes."""


class Restart(Exception):
    """What is held cannot be rolled any further. A new pull may."""

    def __init__(self, reason: str, corrupt: frozenset[str] = frozenset()) -> None:
        super().__init__(reason)
        self.corrupt = corrupt


class Unrollable(Restart):
    """Only a pull of the whole state at one step can work."""


class Outline(NamedTuple):
    run: bytes
    step: int
    layout: bytes
    description: Description
    common: memoryview
    describer: str
    sources: list[str]


class Fetcher:
    def __init__(
        self, credentials: Credentials, neighbors: Sequence[str], discovery: bool, dial: Dial
    ) -> None:
        self.roster = Roster(credentials, neighbors, discovery, dial, self._on_answer)
        self.held = False
        self.ledger = Ledger([0], 0, "")
        self._check = Check(self.ledger)
        self._landing: Landing | None = None
        self._outline: Outline | None = None
        self._planner = Planner(self.ledger, 0.0)
        self._pace = Pace()
        self._failure: Exception | None = None
        self._news = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._began = self._moved_at = self._covered_at = time.monotonic()
        self._pinned_s = self._work_s = 0.0
        self._received_bytes = 0
        self._assigned: object = None
        self._obstacle = ""
        """Why some member cannot roll. Others may."""
        self._other_layouts: set[str] = set()
        self._watching: dict[Member, set[int]] = {}
        self._open: list[Member] = []

    # What the caller's thread runs.

    async def start(self, run: bytes | None, min_step: int, own_bytes: int) -> None:
        roster = self.roster
        roster.run, roster.min_step, roster.state_bytes = run, min_step, own_bytes
        roster.poll()
        self._task = asyncio.create_task(self._run())

    async def outline(self) -> Outline:
        """From the first member to connect, or from the next whenever that one is late."""
        due_at = time.monotonic() + VOTE_WAIT_S
        while not self._outline:
            await self._pause()
            members = [each for each in self.roster.open if each.name not in self.roster.shunned]
            asked = any(m.asked_outline and not m.failure for m in self.roster.members.values())
            fresh = next((each for each in members if not each.asked_outline), None)
            if fresh and (not asked or time.monotonic() > due_at):
                fresh.asked_outline, due_at = True, time.monotonic() + VOTE_WAIT_S
                fresh.peer.send(wire.Outline(fresh.attempt))
        return self._outline

    async def fetch(
        self,
        outline: Outline,
        division: Division,
        buffers: Sequence[memoryview],
        own_roots: dict[int, bytes],
    ) -> None:
        if len(outline.common) != division.bundles[COMMON].nbytes:
            raise Restart("the common state was cut short", frozenset([outline.describer]))
        now, reached = time.monotonic(), self.ledger.reached
        self.ledger = Ledger((b.nbytes for b in division.bundles), outline.step, outline.describer)
        self.ledger.reached, self.ledger.own_roots = reached, own_roots
        self._check, self._planner = Check(self.ledger), Planner(self.ledger, now)
        self._landing = Landing(self.ledger, division, buffers)
        self.roster.state_bytes, self._moved_at = division.nbytes, now
        self._tick()

    async def progress(self, wait: bool) -> Progress:
        if wait:
            await self._pause()
        return self._progress()

    async def advance(self) -> list[int] | None:
        self._raise()
        return self.ledger.advance()

    async def checkable(self) -> int | None:
        """The joiner's step, if every bundle is at it and the witnesses may yet vouch for it."""
        self._raise()
        if not self.ledger.level:
            return None
        self._watch()
        return None if self._check.outlook() is Outlook.PASSED_BY else self.ledger.step

    async def witnesses(self) -> Outlook:
        """Waits for their roots of the joiner's step, and replaces those that are late."""
        began = asked_at = time.monotonic()
        self._watch()
        while (outlook := self._check.outlook()) is Outlook.WAITING:
            await self._pause()
            now, (slow_s, last_s) = time.monotonic(), self._check.patience_s()
            if now - asked_at > slow_s:
                self.roster.slow.update(self._check.awaited())
                asked_at = now
            if now - began > last_s:
                what = f"too few members vouched for step {self.ledger.step}"
                raise JoinRefused(self.roster.explain(what), state_changed=True)
        return outlook

    async def judge(self, ours: Mapping[int, bytes]) -> Faults | None:
        self._assigned = None
        return self._check.judge(ours) if self._check.outlook() is Outlook.READY else None

    async def refetch(self, faults: Faults, buffers: Sequence[memoryview]) -> None:
        if landing := self._landing:
            landing.buffers, self._moved_at = buffers, time.monotonic()
            self.roster.shunned |= faults.corrupt
            for bundle in faults.wrong:
                landing.end(self.ledger.recall(bundle))
                landing.discard(bundle)

    async def result(self) -> Pulled:
        progress, outline = self._progress(), self._outline
        return Pulled(
            run=outline.run if outline else b"",
            step=progress.step,
            root=b"",
            retries=0,
            wasted_bytes=progress.wasted_bytes,
            wire_bytes=progress.wire_bytes,
            state_bytes=progress.total_bytes,
            bytes_by_source=progress.bytes_by_source,
            sources=sources_of(self.roster.feeds, self._began, progress.bytes_by_source),
            pinned_s=self._pinned_s,
            outvoted=tuple(self.roster.shunned),
            witnesses=tuple(name for name, of in self._check.watched.items() if of),
        )

    async def close(self) -> None:
        if self._task:
            self._task.cancel()
        if self._landing:
            self._landing.end(list(self.ledger.jobs.values()))
            self._landing.buffers = ()
        for member in self.roster.members.values():
            member.peer.watch(None)
            member.peer.release()
        feeds, self.roster.feeds, self.roster.members = self.roster.feeds, [], {}
        stop_later(feeds, LINGER_S)

    # The loop.

    async def _run(self) -> None:
        try:
            while True:
                due_at = time.monotonic() + (tick_s := self._tick_s())
                await asyncio.sleep(tick_s)
                self._tick()
                self._work_s += (time.monotonic() - due_at - self._work_s) / 4
        except Exception as error:
            self._failure = error
            self._news.set()

    def _tick_s(self) -> float:
        leisure_s = min(time.monotonic() - self._began, self._planner.finish_s)
        tick_s = min(_TICK_S[0] + leisure_s / 100 * (not self.ledger.landed), _TICK_S[1])
        crowd = any(each.opened and each.opened.joiners > 1 for each in self._open)
        return max(tick_s, crowd * ticks.rest_s(self._work_s))

    def _raise(self) -> None:
        if self._failure:
            raise self._failure

    async def _pause(self) -> None:
        self._raise()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2 * self._tick_s()):
                await self._news.wait()
        self._news.clear()
        self._raise()

    def _tick(self) -> None:
        now, roster, ledger = time.monotonic(), self.roster, self.ledger
        roster.poll()
        if landing := self._landing:
            self._drop_lost(landing)
            offers = self._offers(now)
            if landing.poll():
                self._moved_at = now
                if ledger.landed:
                    self._news.set()
            if self.held:
                self._moved_at = now
            else:
                self._send(self._planner.plan(now, offers), landing)
            farthest_s = max((offer.reading.rtt_s for offer in offers.values()), default=0.0)
            if self._check.is_due(self._planner.finish_s - farthest_s):
                self._watch()
        self._require_hope(now)

    def _drop_lost(self, landing: Landing) -> None:
        """Even while nothing is planned, or a donor that came back would seem to owe them still."""
        for member in self._open:
            if member.failure:
                self._planner.forget(member.name)
                self._send(Plan([], self.ledger.lose(member.name), {}), landing)
        self._open = list({*self.roster.open, *self.roster.suppliers})

    def _offers(self, now: float) -> dict[str, Offer]:
        offers, readings = {}, {}
        for each in self.roster.feeds:
            each.refresh(now)
        # Until a donor tells the size of its pool, it is taken to be like the others'.
        known = (each.opened for each in self.roster.open if each.opened)
        least = min(known, key=lambda each: each.usual_bytes, default=None)
        for member in self.roster.suppliers:
            if not (feed := member.feed) or not (opened := member.opened or least):
                continue
            if feed.counters.bad_blocks > MAX_BAD_BLOCKS:
                self.roster.shunned.add(member.name)
            elif not feed.revive():
                member.fail("its streams failed")
            else:
                reading = readings[feed.number] = feed.reading(())
                offers[member.name] = Offer(
                    reading, opened.usual_bytes, opened.most_bytes, member.steady, opened.joiners
                )
        received_bytes = sum(feed.received_bytes for feed in self.roster.feeds)
        self._moved_at = now if received_bytes > self._received_bytes else self._moved_at
        self._received_bytes = received_bytes
        self._pace.observe(now, received_bytes, 0, readings)
        return offers

    def _send(self, plan: Plan, landing: Landing) -> None:
        members = {each.name: each for each in self.roster.members.values() if each.takes_orders}
        landing.end(plan.recalled)
        for name in {*plan.widths, *(job.donor for job in plan.recalled)} & members.keys():
            member, ordered = members[name], [job for job in plan.ordered if job.donor == name]
            if not (feed := member.feed):
                continue
            for job in ordered:
                if job.item.ticket >= _native.MAX_TICKETS:
                    raise Restart("its bundles were ordered over and over")
                feed.expect(landing.open(job))
            member.width = plan.widths.get(name, member.width)
            recall = tuple(job.item.ticket for job in plan.recalled if job.donor == name)
            pack = self._pace.should_pack(feed.number, member.width)
            items = tuple(job.item for job in ordered)
            flow = member.width, pack, self._planner.allowed_bytes(name)
            member.peer.send(wire.Order(member.attempt, landing.layout, items, recall, *flow))

    def _watch(self) -> None:
        """Tells the witnesses what to hash at every step from now on."""
        roster, members = self.roster, self.roster.open
        jurors = roster.jurors
        basis = (members, jurors, roster.jury_size, dict(self.ledger.sources))
        if basis == self._assigned or not self._landing:
            return
        self._assigned = basis
        others = [each.name for each in members if each.name not in {*jurors, *roster.slow}]
        self._check.assign(jurors, others, roster.jury_size <= 1)
        for member in members:
            if (of := self._check.watched.get(member.name, set())) != self._watching.get(
                member, set()
            ):
                self._watching[member] = of
                member.peer.send(wire.Watch(member.attempt, self._landing.layout, tuple(of)))

    def _require_hope(self, now: float) -> None:
        roster, changed = self.roster, self._landing is not None
        roster.wants_donors = bool(self._planner.uncovered)
        if not roster.wants_donors:
            self._covered_at = now
        elif now - self._covered_at > (PATIENCE_S if roster.incomplete else _MORE_DONORS_S):
            what = (
                f"one part has {self._planner.uncovered:,} bytes, which is more than the snapshot "
                f"budgets of the {len(roster.donors)} donors that answer hold together"
            )
            raise JoinRefused(roster.explain(what), changed)
        if changed and self.ledger.landed:
            return
        if not roster.donors:
            silent = roster.unserved_s > NEIGHBOR_WAIT_S
            if self._obstacle and (silent or all(m.failure for m in roster.members.values())):
                raise Unrollable(self._obstacle)
            what = roster.explain("no member can serve")
            awaited = any(each.promising and not each.opened for each in roster.members.values())
            if roster.unserved_s > (FIRST_ANSWER_S if awaited else PATIENCE_S):
                raise JoinRefused(what, changed)
        patience_s = _ROOM_S if changed and roster.donors else FIRST_ANSWER_S
        if now - self._moved_at > patience_s:
            what = f"no member has sent anything for {patience_s:.0f} s"
            raise JoinRefused(roster.explain(what), changed)

    def _progress(self) -> Progress:
        by_source = self._landing.bytes_by_source() if self._landing else {}
        total_bytes, feeds = sum(self.ledger.sizes), self.roster.feeds
        left_bytes = sum(self.ledger.sizes[bundle] for bundle in self.ledger.free)
        left_bytes += sum(job.left_bytes for job in self.ledger.jobs.values())
        common_bytes = self.ledger.sizes[COMMON]
        received = sum(feed.counters.stored_bytes + feed.counters.wasted_bytes for feed in feeds)
        return Progress(
            step=self._outline.step if self._outline else 0,
            verified_bytes=total_bytes - max(left_bytes, not self.ledger.landed),
            total_bytes=total_bytes,
            bytes_by_source=by_source,
            wasted_bytes=max(0, received + common_bytes - sum(by_source.values())),
            wire_bytes=common_bytes + sum(feed.counters.wire_bytes for feed in feeds),
            retries=0,
        )

    # What the members say.

    def _on_answer(self, member: Member, answer: wire.Answer, payload: bytes) -> None:
        ledger, landing = self.ledger, self._landing
        match answer:
            case wire.Reached(step=step):
                ledger.reached[member.name] = step
            case wire.Refused(unrollable=True):
                self._obstacle = answer.reason
            case wire.Refused(other_layout=True) if self._outline:
                self._other_layout(member)
            case wire.Outlined() if not self._outline:
                self._take_outline(member, answer, payload)
            case wire.Taken(ticket=ticket) if landing and (job := ledger.jobs.get(ticket)):
                if job.donor == member.name:
                    self._taken(job, answer, landing)
            case wire.Roots() if landing and answer.layout == landing.layout:
                self._check.heard(member.name, answer.step, answer.roots)
            case wire.Opened():
                pass
            case _:
                return
        self._news.set()

    def _take_outline(self, member: Member, outlined: wire.Outlined, payload: bytes) -> None:
        try:
            description = wire.unpack_description(payload[: outlined.description_bytes])
        except ProtocolError as error:
            member.fail(str(error))
            return
        if member.opened:
            self.roster.run, self._pinned_s = member.opened.run, time.monotonic() - self._began
            nearest = sorted(
                self.roster.members.values(), key=lambda m: (not m.opened, m.peer.rtt_s)
            )
            sources = [each.peer.address for each in nearest if not each.failure]
            # The neighbors may all die before the sidecar has heard of anybody else.
            sources += [each for each in self.roster.known if each not in sources][:2]
            self._outline = Outline(
                member.opened.run,
                outlined.step,
                outlined.layout,
                description,
                memoryview(payload)[outlined.description_bytes :],
                member.name,
                sources,
            )

    def _taken(self, job: Job, taken: wire.Taken, landing: Landing) -> None:
        if self.ledger.take(job, taken.step, taken.same):
            if job.item.exact:
                self._planner.steps.hit()
            if taken.same:
                landing.keep(job)
        else:
            if job.item.exact:
                self._planner.steps.missed()
            self._send(Plan([], self.ledger.recall(job.item.bundle), {}), landing)

    def _other_layout(self, member: Member) -> None:
        """One member may differ, or lag. If the describer or two do, the run has changed."""
        self._other_layouts.add(member.name)
        describer = self._outline.describer if self._outline else ""
        if len(self._other_layouts) > 1 or member.name == describer:
            self._failure = Restart("the layout has changed")
