"""Who sends which bundles. Pure: readings and the time go in, and the ledger's orders change.

Each donor is kept supplied with the largest bundle that it can deliver before the others end, so
the small ones are left to even out the finish. A bundle that is too large for any one donor is cut
into pieces of one exact step, and one that another donor could deliver much sooner is recalled.
"""

from __future__ import annotations

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from swarmfill.transfer.blocks import BLOCK_BYTES, block_count
from swarmfill.transfer.rolling.cuts import ExactSteps, shares_of
from swarmfill.transfer.rolling.ledger import Job, Ledger
from swarmfill.transfer.rolling.supplier import BURST_S, Offer, Supplier
from swarmfill.transfer.schedule.donor_queue import Supply
from swarmfill.transfer.schedule.earliest_finish import Line, water_fill

COVER_S = 0.1
"""Orders cover this much more than the round trips, since a donor copies nothing in `apply`.
They cover more while the end is far, when nothing is lost by it."""
HOLD_S = 0.4
HOLD_SHARE = 0.7
"""A bundle holds the joiner's step back, so it takes at most `HOLD_S` or this share of the rest."""
POOL_SHARE = 0.8
"""Of a donor's pool, for one piece. The rest keeps its link busy while that one is copied."""
MUTE_S = 0.6
_LONGEST_COVER_S = 0.25
_LONGEST_REST_S = 3.0
_MEASURE_S = 0.6
_SMOOTH_S = 0.2
_LARGE = 32
"""A piece of more than this share of a pool may have to wait for room in a crowd."""
_ROOM_WAIT_S = 0.15
"""An order that is not taken so long after its round trip is waiting for room."""
_COMPARED_AT_ONCE = 256
_USEFUL_RTTS, _MARGINAL_SHARE = 6, 0.25


class Plan(NamedTuple):
    ordered: list[Job]
    recalled: list[Job]
    widths: dict[str, int]


class Planner:
    def __init__(self, ledger: Ledger, now: float) -> None:
        self._ledger = ledger
        self._donors: dict[str, Supplier] = {}
        self._began = self._read_at = now
        self.steps = ExactSteps(now)
        self._late: Counter[int] = Counter()
        """How often each bundle was recalled for that. Its next order may well be no better."""
        self._measured = False
        """Until the far donors are up to speed, the end seems much further than it is."""
        self._ordered_at: dict[Job, float] = {}
        self.finish_s = math.inf
        self.uncovered = 0
        """The size of a bundle that all the donors' pools together cannot hold."""

    def allowed_bytes(self, donor: str) -> int:
        return self._donors[donor].allowed_bytes if donor in self._donors else 0

    def forget(self, donor: str) -> None:
        """If it is opened again, its streams count from zero."""
        self._donors.pop(donor, None)

    def plan(self, now: float, offers: Mapping[str, Offer]) -> Plan:
        plan, ledger = Plan([], [], {}), self._ledger
        self._read(now, offers, plan)
        if not self._donors or ledger.landed:
            return plan
        self._forecast(now)
        self._recall_late(now, plan)
        able = {name: each for name, each in self._donors.items() if each.rests_until <= now}
        self._compare(now, able, plan)
        free = sorted((ledger.sizes[b], b) for b in ledger.free if b not in ledger.own_roots)
        self._cut_largest(now, free, able, plan)
        cover_s = max(COVER_S, min(self.finish_s / 6, _LONGEST_COVER_S))
        for name, donor in sorted(able.items(), key=lambda each: -each[1].rate):
            supply = donor.supply
            window, width = donor.window()
            cover = 0 if supply.meter.ramping else cover_s * donor.rate
            share = 2 * donor.offer.usual_bytes / donor.offer.joiners
            target = min(window + cover, max(window, share))
            while free and (owed := sum(job.left_bytes for job in donor.jobs)) < target:
                if (at := self._pick(donor, free, able, target - owed)) is None:
                    break
                size, bundle = free.pop(at)
                self._give(now, ledger.order(bundle, {name: size}), plan)
            if supply.queued and (donor.allow(window) or width != supply.width):
                supply.width = plan.widths[name] = width
        plan.widths.update(
            {job.donor: self._donors[job.donor].supply.width or 1 for job in plan.ordered}
        )
        return plan

    def _read(self, now: float, offers: Mapping[str, Offer], plan: Plan) -> None:
        ledger, known = self._ledger, self._donors
        passed_s, self._read_at = now - self._read_at, now
        self.steps.observe(now, max(ledger.reached.values(), default=0))
        self._donors = {
            name: known.get(name) or Supplier(offer, Supply(offer.reading))
            for name, offer in offers.items()
        }
        # A stream that broke may have taken blocks with it.
        broken = {
            n for n, d in self._donors.items() if offers[n].reading.breaks > d.offer.reading.breaks
        }
        # The donor hears of a break later than we do, and may have put more blocks into it.
        for name, donor in self._donors.items():
            silent_s = min(donor.supply.meter.silent_s, now - donor.reordered_at)
            if donor.offer.reading.breaks and silent_s > MUTE_S + 4 * donor.offer.reading.rtt_s:
                donor.reordered_at = now
                broken.add(name)
        for job in list(ledger.jobs.values()):
            lost = job.left_bytes or job.step is None
            lost = lost and (job.donor not in offers or job.donor in broken)
            early = job.item.exact and self.steps.is_overdue(now, job.item.step)
            if (lost or early or self._waits_in_vain(now, job)) and job.item.ticket in ledger.jobs:
                plan.recalled.extend(ledger.recall(job.item.bundle))
        self._ordered_at = {job: self._ordered_at.get(job, now) for job in ledger.jobs.values()}
        for name, donor in self._donors.items():
            donor.offer = offer = offers[name]
            donor.supply.reading = offer.reading
            self._count(name, donor)
            self._forgive(now, donor)
            received_bytes = offer.reading.received_bytes - donor.base_bytes
            donor.supply.meter.observe(now, received_bytes, offer.reading.rtt_s, bool(donor.jobs))
            donor.delay_s, cost_s = donor.supply.forecast(now)
            # A bundle cannot be moved once it has begun, so a passing swing must not count.
            weight = min(1.0, passed_s / _SMOOTH_S) if donor.measured else 1.0
            donor.rate += weight * (BLOCK_BYTES / cost_s - donor.rate)
            if not donor.supply.young:
                donor.delay_s = min(donor.delay_s, max(0.0, donor.delay_s - 2 * COVER_S))

    def _forgive(self, now: float, donor: Supplier) -> None:
        """A donor that is given nothing can never show that it has recovered."""
        donor.idle_since = math.inf if donor.owed_bytes else min(donor.idle_since, now)
        idle_s = now - max(donor.idle_since, donor.rests_until)
        if (
            idle_s > BURST_S * 4**donor.forgiven
            and self.finish_s > 2 * MUTE_S
            and self._ledger.free
        ):
            reading = donor.offer.reading
            donor.supply, donor.base_bytes = Supply(reading), reading.received_bytes
            donor.idle_since, donor.forgiven = math.inf, min(donor.forgiven + 1, 3)

    def _waits_in_vain(self, now: float, job: Job) -> bool:
        """With nothing else left to fetch, another donor may have room sooner."""
        donor, late = self._donors.get(job.donor), self._late[job.item.bundle]
        if not donor or job not in donor.waiting or self._ledger.free or len(self._donors) < 2:
            return False
        vain = now - self._ordered_at.get(job, now) > MUTE_S * 2.0**late
        self._late[job.item.bundle] += vain
        donor.rests_until = now + vain * BURST_S
        return vain

    def _count(self, name: str, donor: Supplier) -> None:
        own = [job for job in self._ledger.jobs.values() if job.donor == name and job.left_bytes]
        reached = self._ledger.reached.get(name, 0)
        due_by = self._read_at - donor.offer.reading.rtt_s - _ROOM_WAIT_S
        donor.waiting = [
            job
            for job in own
            if job.step is None
            and not job.item.exact
            and job.size > donor.offer.usual_bytes / _LARGE
            and self._ordered_at.get(job, math.inf) < due_by
        ]
        ready = (job for job in own if not job.item.exact or job.item.step <= reached)
        donor.jobs = [job for job in ready if job not in donor.waiting]
        donor.owed_bytes = sum(job.left_bytes for job in own)
        donor.supply.queued = block_count(sum(job.left_bytes for job in donor.jobs))

    def _forecast(self, now: float) -> None:
        ledger, donors = self._ledger, self._donors.values()
        missing = sum(ledger.sizes[b] for b in ledger.free) + sum(d.owed_bytes for d in donors)
        lines = [Line(max(0.0, each.delay_s), BLOCK_BYTES / each.rate) for each in donors]
        self.finish_s = water_fill(lines, max(1, block_count(missing)))[1]
        known = [each for each in donors if not each.supply.meter.ramping]
        self._measured |= now - self._began > _MEASURE_S and (
            2 * len(known) > len(donors) or now - self._began > 2 * _MEASURE_S
        )

    def _recall_late(self, now: float, plan: Plan) -> None:
        for donor in self._donors.values():
            others = [d for d in self._donors.values() if d is not donor and d.rests_until <= now]
            if others:
                self._relieve(donor, others, plan)
            if not donor.jobs or not others:
                continue
            rtt_s, silent_s = donor.offer.reading.rtt_s, donor.supply.meter.silent_s
            if silent_s > MUTE_S + 4 * rtt_s + min(d.supply.meter.silent_s for d in others):
                late, rest_s = donor.jobs, silent_s
            elif stuck := self._stuck(now, donor, others):
                self._late.update(job.item.bundle for job in stuck)
                late, rest_s = stuck, rtt_s + MUTE_S
            elif self._is_late(donor, others):
                self._late[donor.jobs[-1].item.bundle] += 1
                late, rest_s = donor.jobs[-1:], rtt_s + 0.05
            else:
                continue
            # What it sent at its old rate is still in the queues, before any new order.
            backlog_s = 2 * rtt_s * donor.supply.meter.peak_rate / donor.rate
            donor.rests_until = now + max(rest_s, min(backlog_s, _LONGEST_REST_S))
            for bundle in {job.item.bundle for job in late}:
                plan.recalled.extend(self._ledger.recall(bundle))
            for each in self._donors.items():
                self._count(*each)

    def _relieve(self, donor: Supplier, others: list[Supplier], plan: Plan) -> None:
        """Takes back all that it has yet to copy, and would send long after the others end."""
        excess = (donor.finish_s(0) - 1.5 * self.finish_s - COVER_S) * donor.rate
        room = max(each.offer.usual_bytes for each in others)
        for job in reversed([*donor.jobs, *donor.waiting] if donor.measured else ()):
            if job.step is None and not job.item.exact and job.size <= min(excess, room):
                excess -= job.size
                plan.recalled.extend(self._ledger.recall(job.item.bundle))
                self._count(job.donor, donor)

    def _stuck(self, now: float, donor: Supplier, others: list[Supplier]) -> list[Job]:
        """The last blocks are often behind a lost packet, which no rate foretells. A job is given
        up once it is overdue by as long as another donor would take over all of it."""
        if not donor.supply.young:
            donor.due_at = min(donor.due_at, now + 1.25 * donor.finish_s(0))
        moving = donor.supply.meter.silent_s < donor.offer.reading.rtt_s / 2
        overdue_s, stuck = now - donor.due_at, list[Job]()
        for job in donor.jobs if overdue_s > 0 and not self._ledger.free else ():
            size = self._ledger.sizes[job.item.bundle]
            anew = (d.finish_s(size) for d in others if size <= d.offer.usual_bytes and not d.jobs)
            anew_s = min(anew, default=math.inf) * 2.0 ** self._late[job.item.bundle]
            spared = moving and max(donor.finish_s(0), overdue_s) < 2 * anew_s
            if anew_s < overdue_s and not spared:
                stuck.append(job)
        return stuck

    def _is_late(self, donor: Supplier, others: list[Supplier]) -> bool:
        """Whether its last job should go to others, who would have to begin it again.

        Rates swing by half for a round trip or two, so what has begun is given far longer.
        """
        job, meter = donor.jobs[-1], donor.supply.meter
        size, due_s = self._ledger.sizes[job.item.bundle], donor.finish_s(0)
        roomy = [each.finish_s(size) for each in others if size <= each.offer.usual_bytes]
        if size <= sum(each.offer.usual_bytes for each in others) and job.item.exact:
            roomy.append(self.finish_s + size / sum(each.rate for each in others) + HOLD_S)
        in_flight = donor.owed_bytes - job.left_bytes < donor.window()[0]
        begun = job.left_bytes < job.size or job.item.exact or in_flight
        if not roomy or (begun and meter.ramping and not meter.silent_s > MUTE_S / 2):
            return False
        tolerance = (2.0 if begun else 1.25) * 2.0 ** self._late[job.item.bundle]
        return due_s > tolerance * max(min(roomy), self.finish_s) + (0.1 if begun else 0.02)

    def _compare(self, now: float, able: Mapping[str, Supplier], plan: Plan) -> None:
        """Asks whether a donor has what the joiner has, by ordering one byte with its root."""
        ledger = self._ledger
        for name, donor in able.items():
            count = max(0, _COMPARED_AT_ONCE - len(donor.jobs))
            bundles = list(itertools.islice(ledger.own_roots, count))
            self._give(
                now, [job for each in bundles for job in ledger.order(each, {name: 1})], plan
            )

    def _limit(self, donor: Supplier) -> float:
        """The most that it should be given at once."""
        rate = donor.supply.meter.rate if donor.measured else donor.rate
        hold_s = max(HOLD_S, HOLD_SHARE * self.finish_s) if self._measured else HOLD_S
        return min(POOL_SHARE * donor.offer.usual_bytes, min(donor.rate, rate) * hold_s)

    def _pick(
        self,
        donor: Supplier,
        free: list[tuple[int, int]],
        able: Mapping[str, Supplier],
        short: float,
    ) -> int | None:
        limit = min(self._limit(donor), (self.finish_s - donor.finish_s(0)) * donor.rate)
        if self._is_marginal(donor, able):
            return None
        if donor.waiting:
            limit = min(limit, donor.offer.usual_bytes / _LARGE)
        if not donor.measured:  # Its rate may be a tenth of what it seems.
            limit = min(limit, short if donor.supply.young else 2 * short)
        elif limit > short + HOLD_S * donor.rate / 2:
            # Whatever takes longer is better left to a donor that is much faster.
            fastest = max(each.rate for each in able.values())
            limit = limit if 1.5 * donor.rate > fastest else short + HOLD_S * donor.rate / 2
        if at := bisect.bisect_right(free, (limit, math.inf)):
            return at - 1
        size = free[0][0]
        if size > donor.offer.usual_bytes or donor.waiting or (donor.supply.young and donor.jobs):
            return None
        # Nothing fits. The smallest goes to it if it is in time, or if nobody is quicker.
        best_s = min(d.finish_s(size) for d in able.values() if size <= d.offer.usual_bytes)
        return 0 if donor.finish_s(size) <= max(best_s, self.finish_s) else None

    def _is_marginal(self, donor: Supplier, able: Mapping[str, Supplier]) -> bool:
        """Far behind in slow start, near the end. It could add little, and would come in last."""
        rtt_s = donor.offer.reading.rtt_s
        nearer = sum(d.rate for d in able.values() if 1.3 * d.offer.reading.rtt_s < rtt_s)
        soon = self.finish_s < _USEFUL_RTTS * rtt_s
        return soon and donor.supply.meter.ramping and donor.rate < _MARGINAL_SHARE * nearer

    def _cut_largest(
        self, now: float, free: list[tuple[int, int]], able: Mapping[str, Supplier], plan: Plan
    ) -> None:
        """Once the rates are known, or nothing else is left to measure them with."""
        self.uncovered, ledger = 0, self._ledger
        enough_bytes = sum(each.rate for each in able.values()) * (_LONGEST_COVER_S + HOLD_S)
        if not free or sum(each.owed_bytes for each in able.values()) >= enough_bytes:
            return
        size, bundle = free[-1]
        usual_bytes = max(each.offer.usual_bytes for each in able.values())
        limits = {name: self._limit(donor) for name, donor in able.items()}
        early = not self._measured and free[0][0] <= max(limits.values())
        if size <= max(limits.values()) or (early and size <= POOL_SHARE * usual_bytes):
            return
        if early and all(each.supply.meter.ramping for each in able.values()):
            return
        cut = Counter[str]()  # Other cut bundles hold their room until they are sent.
        for job in ledger.jobs.values():
            cut[job.donor] += job.size * (job.item.exact and job.left_bytes > 0)
        rooms: list[Mapping[str, float]] = [
            {name: limits[name] - cut[name] for name in able},
            {name: each.offer.usual_bytes - cut[name] for name, each in able.items()},
        ]
        if not cut.total():
            rooms.append({name: each.offer.most_bytes for name, each in able.items()})
        for room in rooms:
            if shares := shares_of(size, room, {name: each.rate for name, each in able.items()}):
                free.pop()
                places = [(ledger.reached.get(n, 0), able[n].offer.steady) for n in shares]
                self._give(now, ledger.order(bundle, shares, self.steps.choose(now, places)), plan)
                return
        self.uncovered = size * (size > sum(d.offer.most_bytes for d in self._donors.values()))

    def _give(self, now: float, jobs: list[Job], plan: Plan) -> None:
        plan.ordered.extend(jobs)
        for name in {job.donor for job in jobs}:
            self._donors[name].supply.expect(now)
            self._donors[name].due_at = math.inf
            self._count(name, self._donors[name])
