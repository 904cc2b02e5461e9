"""Who sends which shards. Pure: readings and the time go in, and orders come out.

Each call shares all that is missing out anew, from the rates as they are now: a shard goes to the
least `delay + cost x (queue + 1)`. A donor is ordered only as much of its share as keeps its link
full. The rest is merely planned, and one that runs short steals it from whoever would end last.

All shards of a part group must be of one version. A small part group goes to one donor, in whatever
version that has. A large one is copied by several as of an agreed step, and each holds more than
its share.
"""

from __future__ import annotations

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from swarmfill.bulk.earliest_finish import ArrivalLine, deal, level_s
from swarmfill.bulk.flow import Flow, Intake
from swarmfill.transfer import wire
from swarmfill.transfer.fetch import steps
from swarmfill.transfer.fetch.deal import stripes
from swarmfill.transfer.fetch.ledger import Draft, Ledger
from swarmfill.transfer.fetch.supplier import Offer, Supplier

SOLO_S, SOLO_SHARE = 0.5, 0.3
"""A part group goes to a single donor only if that takes at most this long, and this share of the
remaining time.

The joiner's step waits for it, and others can help only until their next step.
"""
_MARGIN = 1.2
"""One time is clearly later than another if it is so many times as long."""
_LAG_S = 3.0
"""A shard is fetched twice only if it is due after the pull's end, or after this long."""
_PRICE, _WASTE = 4, 0.025
"""A second copy of a shard must save `_PRICE` times as long as its bytes take. Once `_WASTE` of the
state has come twice, it must also halve the wait."""
_DIP_S = 0.05
"""Donors that share the joiner's link take turns at it for about so long."""
_AGAIN_S = 0.001
_SECOND_TRY_S = 0.05
"""A donor that refuses its stripe is asked once more, since its room may be about to come free."""
_RAMP_RTTS, _RAMP_S = 9, 1.0
"""A far donor must have so many round trips, and seconds, left to be tried on a full link."""


class Planner:
    """Plans the orders that fill one `sink`.

    No donor is ordered fewer than `batch` shards at once, or starts at a higher rate than `jump`.
    """

    def __init__(self, ledger: Ledger, sink: int, batch: int = 1, jump: float = math.inf) -> None:
        self._ledger, self._shape, self._sink, self._batch = ledger, ledger.shape, sink, batch
        self.donors: dict[str, Supplier] = {}
        self.theirs: dict[int, bytes] | None = {}
        """The hashes of the joiner's own blocks, by shard. While None, donors send nothing."""
        self.finish_s = math.inf
        self.uncovered = 0
        """The shards of a part group for which all the donors together have no room."""
        self.lost = ""
        """Why a part group that is bound to its step can no longer be had."""
        self.patience_s = 0.0
        """For how long those who hold a bound step must seem too slow before it counts as lost."""
        self._slow_since, self._seems_slow = math.inf, False
        self._bound = self._kept = False
        self._has_let_go = False
        """This turn has freed a part group, which may need another."""
        self._stripes: dict[str, Sequence[int]] = {}
        self._second_tries: dict[str, tuple[float, Sequence[int]]] = {}
        self._free = sorted((self._shape.part_group_bytes[each], each) for each in ledger.free)
        self._unassigned: dict[int, Draft] = {}
        """The shards of open drafts that have yet to be assigned to a donor."""
        self._refusals: set[tuple[str, Draft]] = set()
        self._restarts, self._left_bytes = Counter[int](), 0
        self._able: list[Supplier] = []
        self._now, self._intake = 0.0, Intake(self._shape.nbytes, jump)

    def bind(self, draft: Draft, holds: Mapping[str, Sequence[int]], kept: bool) -> None:
        """Binds a draft to its step for good. `holds` says which shards each donor keeps."""
        self._bound, self._kept, self._free, self._stripes = True, kept, [], dict(holds)
        self._spread(draft, holds.values())

    def prefer(self, shards: Iterable[int]) -> None:
        """Moves these shards to the front of those that wait to be assigned."""
        rest = self._unassigned
        self._unassigned = {each: rest[each] for each in shards if each in rest} | rest

    def taken(self, name: str, answers: Mapping[int, int | None]) -> None:
        donor = self.donors[name]
        for ticket in sorted(answers.keys() & donor.asked.keys()):
            (draft, shards), step = donor.asked[ticket], answers[ticket]
            if self._ledger.drafts.get(draft.part_group) is draft and step is None:
                self._refusals.add((name, draft))
                self._second_tries.setdefault(name, (self._now + _SECOND_TRY_S, shards))
                self._unassigned |= dict.fromkeys(donor.drop(shards), draft)
            elif step is not None and not self._ledger.date(draft, step):
                self._start_again(draft, "a donor gave another step")
                continue
            del donor.asked[ticket]

    def read(self, now: float, offers: Mapping[str, Offer], held: bool = False) -> list[int]:
        """Takes in what has happened. Returns the shards that have landed."""
        self._now, ledger, donors = now, self._ledger, self.donors
        self._slow_since = self._slow_since if self._seems_slow else math.inf
        self._seems_slow = False
        landed, spoiled = ledger.collect()
        self._forget(landed, self._kept)
        stale = filter(ledger.is_stale, ledger.drafts.values())
        for draft in [*spoiled, *stale]:
            self._start_again(draft, "a donor gave another step")
        for gone in [donors.pop(name) for name in list(donors) if name not in offers]:
            self._unassigned |= gone.queue | gone.planned
        held = held or not ledger.attached or self.theirs is None
        busy = not held and any(each.due_bytes for each in donors.values())
        crowd = max((each.joiners for each in offers.values()), default=1)
        self._intake.observe(now, [each.flow for each in donors.values()], busy, crowd)
        for name, offer in offers.items():
            if name not in donors:
                donors[name] = Supplier(name, offer, self._intake, ledger)
            donors[name].observe(now, offer, held, self.finish_s)
        return landed

    def plan(self) -> dict[str, wire.Order]:
        donors = self.donors.values()
        if donors and not self._ledger.landed:
            self._left_bytes = sum(self._ledger.left)
            self._assign()
        terms = self._sink, self._kept, self.theirs
        return {each.name: order for each in donors if (order := each.order(*terms))}

    def pause(self) -> dict[str, wire.Order]:
        """Stands for `plan` while the pull is held."""
        return {name: order for name, d in self.donors.items() if (order := d.pause(self._sink))}

    def next_turn(self) -> tuple[dict[str, int], float]:
        """When to plan again: once any of these donors has sent so much more, or else at that time.

        No other turn is needed unless a donor says something.
        """
        now, flowing = self._now, self._ledger.attached and self.theirs is not None
        busy = [each for each in self.donors.values() if each.queue and flowing]
        marks = {each.name: each.awaited_bytes for each in busy}
        times = [each.flow.late_at(now, marks[each.name]) for each in busy if each.is_sending]
        times += (each.rests_until for each in self.donors.values())
        times += (at for at, _ in self._second_tries.values())
        times += [now + _AGAIN_S] * self._has_let_go
        self._intake.due_at = min((at for at in times if at > now), default=math.inf)
        self._has_let_go = False
        return marks, self._intake.due_at

    def lacks_room(self, draft: Draft) -> bool:
        """Whether the shards that nobody holds are more than the donors can still take.

        A donor that has refused the draft is not asked again, so its room does not count.
        """
        donors = self.donors.values()
        unheld = draft.missing.difference(*(each.holds for each in donors))
        takers = (d for d in donors if not d.partial and (d.name, draft) not in self._refusals)
        return len(unheld) > sum(max(each.room, 0) for each in takers)

    def _assign(self) -> None:
        self._assign_among(self.donors.values(), self.donors.values())

    def _assign_among(self, donors: Collection[Supplier], wanted: Collection[Supplier]) -> None:
        """Only the `wanted` get new work. The others finish what they have."""
        able = [d for d in wanted if d.is_able(self._now) and not self._is_marginal(d.flow, donors)]
        if not any(each.complete for each in able):  # Peers may lack what is left.
            able += [each for each in donors if not each.partial and each not in able]
        self._able = sorted(able or donors, key=Supplier.finish_s)
        self._share_out()
        self._stop_waiting()
        self._insure()
        self._assign_loose_shards()
        for donor in self._able:
            self._steal(donor, donors)
        self._open_jointly()
        for donor in donors:
            self._relieve(donor)
        for donor in dict.fromkeys((*self._able, *donors)):
            self._fill(donor)

    def _is_marginal(self, flow: Flow, donors: Iterable[Supplier]) -> bool:
        """Whether a far donor that is still ramping up would only displace nearer donors' bytes.

        That seems so if they fill the joiner's own link. To find out for sure pays only in a long
        pull.
        """
        rtt_s, busy = flow.reading.rtt_s, [each for each in donors if each.queue]
        nearer = [d for d in busy if not d.flow.young and _MARGIN * d.flow.reading.rtt_s < rtt_s]
        rate = sum(each.flow.meter.peak_rate for each in nearer)
        soon = self._left_bytes < rate * max(_RAMP_RTTS * rtt_s, _RAMP_S)
        filled = soon and any(each.fills_inlet for each in nearer)
        return filled and flow.meter.ramping and flow.rate < rate

    def _forget(self, shards: Sequence[int], keep: bool) -> None:
        for donor in self.donors.values() if shards else ():
            donor.drop(shards, keep)
        for shard in shards if self._unassigned else ():
            self._unassigned.pop(shard, None)

    def _start_again(self, draft: Draft, why: str, failed: bool = True) -> None:
        if self._ledger.drafts.get(part_group := draft.part_group) is not draft:
            return
        if self._bound:
            self.lost = self.lost or why
            return
        if failed:
            self._restarts[part_group] += 1
        shards, size = self._shape.shards[part_group], self._shape.part_group_bytes[part_group]
        self._intake.wasted_bytes += size - sum(self._ledger.left[n] for n in shards)
        self._forget(shards, keep=False)
        self._ledger.discard(part_group)
        self._has_let_go = True
        bisect.insort(self._free, (self._shape.part_group_bytes[part_group], part_group))

    # The earliest-finish rule.

    def _share_out(self) -> None:
        resting = sum(each.owed_bytes for each in self.donors.values() if each not in self._able)
        left_bytes = max(1, self._left_bytes - resting)
        lines = [ArrivalLine(each.delay_s, 1 / each.flow.rate) for each in self._able]
        end_s = level_s(left_bytes, lines)
        self.finish_s = max(end_s, left_bytes / self._intake.ceiling)
        for donor, (delay_s, cost_s, _) in zip(self._able, lines, strict=True):
            donor.share_bytes = max(0, round((end_s - delay_s) / cost_s))

    def _solo_bytes(self, donor: Supplier) -> float:
        """The size of the largest part group that this donor may send alone.

        Its rate is extrapolated only for as long as it has been measured.
        """
        flow, each = donor.flow, self._shape.shard_bytes
        time_s = min(SOLO_S, SOLO_SHARE * self.finish_s, flow.meter.busy_s)
        most = min(flow.rate * max(time_s, flow.reading.rtt_s / 4), donor.offer.share // 2 * each)
        return max(each, min(most, donor.share_bytes - donor.owed_bytes))

    def _fill(self, donor: Supplier) -> None:
        """Orders what keeps its link full."""
        able, hungry = donor in self._able, donor.is_hungry
        while hungry and (donor.planned or (able and self._open_alone(donor))):
            donor.push(self._now, next(iter(donor.planned)))
            hungry = donor.appetite_bytes > 0

    def _open_alone(self, donor: Supplier) -> bool:
        """Gives the donor the largest part group that fits. Small ones even out the end."""
        free, shape = self._free, self._shape
        most = min(self._solo_bytes(donor), donor.fair_room * shape.shard_bytes)
        at = bisect.bisect_right(free, (most, math.inf)) - 1
        while at >= 0 and not donor.has(shape.shards[free[at][1]]):
            at -= 1
        if at < 0:
            return False
        size, part_group = free[at]
        shards = shape.shards[part_group]
        if donor.owed_bytes + size > donor.share_bytes:  # The last few go by the rule itself.
            rivals = (d for d in self._able if d.fair_room >= len(shards) and d.has(shards))
            if any(each.finish_s(size) < donor.finish_s(size) for each in rivals):
                return False
        draft = self._ledger.open(free.pop(at)[1], opener=donor.name)
        for shard in shards:
            donor.assign(draft, shard)
        return True

    # Part groups that several donors share.

    def _open_jointly(self) -> None:
        """Shares the largest free part group among several donors.

        That is done if it is too large for any one of them, or if an idle donor has no other work.
        """
        self.uncovered, free, shape = 0, self._free, self._shape
        whole = {d: d.offer.position for d in self._able if d.offer.position and d.complete}
        idle = [each for each in whole if each.owed_bytes < each.ahead_bytes]
        if not (free and idle):
            return
        most = max(self._solo_bytes(d) for d in self._able if d.has(shape.shards[free[-1][1]]))
        # While there are small ones to measure the links with, a large one can wait.
        if free[-1][0] <= most or all(each.flow.young for each in whole):
            idle = [each for each in idle if self._solo_bytes(each) < free[0][0]]
        if not idle:
            return
        shards, step = shape.shards[free[-1][1]], self._agree(free[-1][1], whole.values())
        lines = {each: each.line(self._now, step, each.all_room) for each in whole}
        if (best_s := deal(len(shards), lines)[1]) == math.inf:
            self.uncovered = len(shards)
            return
        shares, end_s = deal(len(shards), {d: lines[d]._replace(room=d.room) for d in whole})
        # Slow donors are the ones with room to spare, so it may pay to wait for the others'.
        if end_s <= _MARGIN * best_s and (shares.keys() & idle or not self._ledger.drafts):
            extents = {d: d.extent(shares[d]) for d in whole}
            draft = self._ledger.open(free.pop()[1], step)
            for donor, own in (holds := stripes(shards, shares, extents)).items():
                donor.hold(draft, own)
            self._spread(draft, holds.values())
            self._assign_loose_shards()

    def _agree(self, part_group: int, positions: Collection[steps.Position]) -> int:
        """Chooses the step at which several donors copy a part group.

        One that the last update left alone is taken as it is. Any other is expected to change at
        every step, so it is ordered at a step that the donors have yet to leave.
        """
        ledger, tries = self._ledger, self._restarts[part_group]
        version = max(each.version(self._shape.layout, part_group) for each in positions)
        if tries or version >= max(each.step for each in positions):
            return max(steps.agreed(self._now, positions, tries), ledger.step)
        return max(version, ledger.versions[part_group])

    def _stop_waiting(self) -> None:
        """Part groups that were ordered for a step that does not come are begun again."""
        waiting = [draft for each in self.donors.values() for draft in each.awaited]
        positions = [d.offer.position for d in self.donors.values() if d.offer.position]
        for draft in () if self._bound else waiting:
            step = steps.held_up_at(self._now, positions, self._restarts[draft.part_group])
            if step is not None and max(step, self._ledger.step) < draft.least:
                self._start_again(draft, "its step is late", failed=False)

    def _spread(self, draft: Draft, holds: Iterable[Sequence[int]]) -> None:
        """Queues the shards with the fewest holders first, so that queues' tails can be stolen."""
        holders = Counter(itertools.chain.from_iterable(holds))
        order = [n for n in (*holders, *sorted(draft.missing)) if n in draft.missing]
        self._unassigned |= dict.fromkeys(sorted(order, key=holders.__getitem__), draft)

    def _may_take(self, donor: Supplier, draft: Draft, shard: int) -> bool:
        """Whether the donor should have the draft's version when an order reaches it."""
        position = donor.offer.position
        if draft.step is None or not position or (donor.name, draft) in self._refusals:
            return False
        if (version := position.version(self._shape.layout, draft.part_group)) < position.step:
            reaches = draft.step <= position.step or not donor.partial
            return version <= draft.step and reaches and donor.has([shard])
        stays = self._bound and not self._kept
        reached = position.step if stays else position.first_safe(self._now)
        in_time = reached == draft.step if donor.partial else reached <= draft.step
        return in_time and donor.has([shard])

    def _insure(self) -> None:
        """Has each donor hold its stripe of a bound step, or spare shards in case one fails."""
        for draft in self._ledger.drafts.values() if self._kept else ():
            for donor in self.donors.values():
                donor.hold(draft, self._stripes.get(donor.name, ()))
                due_at, refused = self._second_tries.get(donor.name, (math.inf, ()))
                if self._now > due_at and donor.room >= len(refused):
                    self._second_tries[donor.name] = math.inf, ()
                    donor.hold(draft, filter(draft.missing.__contains__, refused))
            self._stripes = {}
            for donor in (d for d in self.donors.values() if d.room > 0 and not d.holds):
                if not donor.partial and self._may_take(donor, draft, min(draft.missing)):
                    held = Counter(n for each in self.donors.values() for n in each.holds)
                    donor.hold(draft, sorted(draft.missing, key=held.__getitem__)[: donor.room])

    def _assign_loose_shards(self) -> None:
        best: Supplier | None = None
        blocked: Draft | None = None
        for count, (shard, draft) in enumerate(list(self._unassigned.items())):
            if draft is blocked or shard not in self._unassigned:
                continue
            holders = [each for each in self._able if shard in each.holds]
            holders = holders or [each for each in self.donors.values() if shard in each.holds]
            takers = holders or [each for each in self._able if self._may_take(each, draft, shard)]
            if not takers:
                self._start_again(draft, f"no live donor holds all of step {draft.step}")
                continue
            takers = holders or [d for d in takers if d.room > 0 and d.owed_bytes < d.ahead_bytes]
            if not takers:
                blocked = draft
                continue
            if not (best and best in takers and count % self._batch):
                best = min(takers, key=lambda each: each.finish_s(self._shape.shard_bytes))
            best.assign(self._unassigned.pop(shard), shard)

    # The tail.

    def _can_send(self, donor: Supplier, draft: Draft, shard: int) -> bool:
        return shard in donor.holds or (donor.room > 0 and self._may_take(donor, draft, shard))

    def _steal(self, thief: Supplier, donors: Iterable[Supplier]) -> None:
        """Moves shards that are not yet ordered from the donor that would end last to `thief`."""
        if not thief.is_hungry or (self._batch > 1 and thief.owed_bytes):
            return
        ends = {d: d.finish_s() + d.wait_s for d in donors if d.planned}
        for victim in sorted(ends, key=ends.__getitem__, reverse=True):
            if thief.appetite_bytes <= 0 or ends[victim] < thief.finish_s():
                return
            # A second copy costs its donor work, so new part groups go first unless this one drags
            # on.
            urgent = not self._free or ends[victim] > 2 * SOLO_S
            for shard, draft in reversed(list(victim.planned.items())):
                if shard in thief.holds or (urgent and self._can_send(thief, draft, shard)):
                    soon_s = _MARGIN * thief.arrival_s(self._now, draft, shard)
                    if thief.appetite_bytes <= 0 or victim.finish_s() + victim.wait_s < soon_s:
                        break
                    self._move(draft, shard, victim, thief)

    def _move(self, draft: Draft, shard: int, victim: Supplier, thief: Supplier) -> None:
        victim.pop(shard)
        if shard not in thief.holds:  # Its step may be gone by the time that it wants more.
            wanted = (thief.share_bytes - thief.owed_bytes) // self._shape.shard_bytes
            tail = (n for n in reversed(victim.planned) if n in draft.missing and thief.has([n]))
            more = max(0, min(wanted, thief.room if self._bound else thief.fair_room) - 1)
            thief.hold(draft, [shard, *itertools.islice(tail, more)])
        thief.assign(draft, shard)
        thief.push(self._now, shard)

    def _relieve(self, victim: Supplier) -> None:
        """Moves a slow donor's late shards to other donors, even if some bytes then come twice."""
        deadline_s, now = min(_MARGIN * self.finish_s, _LAG_S), self._now
        if victim.fills_inlet:  # What it loses of the joiner's link, the others gain.
            deadline_s += min(deadline_s, SOLO_S) + _DIP_S
        spared, behind_bytes = set[Draft](), 0
        if victim.end_s() <= deadline_s:
            return
        others = [each for each in self._able if each is not victim and not each.stalled]
        for shard, draft in reversed([*victim.queue.items(), *victim.planned.items()]):
            if (end_s := victim.end_s(behind_bytes)) <= deadline_s:
                return
            if draft not in spared and shard in victim.holds:
                thieves = (each for each in others if self._can_send(each, draft, shard))
                thief = min(thieves, key=lambda d: d.arrival_s(now, draft, shard), default=None)
                soon_s = thief.arrival_s(now, draft, shard) if thief else math.inf
                pays = shard in victim.queue and self._pays(end_s, soon_s, self._ledger.left[shard])
                if thief and pays:
                    self._move(draft, shard, victim, thief)
                elif not thief or soon_s > _LAG_S:  # Two slow donors may hold each other's spares.
                    self._take_over(draft, end_s, others)
            if shard in victim.queue or shard in victim.planned:
                spared.add(draft)
                behind_bytes += self._ledger.left[shard]

    def _take_over(self, draft: Draft, end_s: float, others: list[Supplier]) -> None:
        """Restarts a slow draft if that pays. The other donors have left its step."""
        shards, left = self._shape.shards[draft.part_group], self._ledger.left
        size, step = self._shape.part_group_bytes[draft.part_group], self._ledger.step
        lines = {d: d.line(self._now, step, d.all_room) for d in others if d.has(shards)}
        again_s = max(deal(len(shards), lines)[1], size / self._intake.ceiling) + self._bound
        again_s *= 1 + self._restarts[draft.part_group] / 2
        sent: float = size - sum(left[n] for n in shards)
        for each in self.donors.values():
            sent += min(sum(left[n] for n in each.queue if n in shards), each.flow.window_bytes)
        if not self._pays(end_s, again_s, sent):
            return
        self._slow_since, self._seems_slow = min(self._slow_since, self._now), True
        if self._now - self._slow_since >= self.patience_s:
            self._start_again(draft, f"those who hold step {draft.step} are too slow")

    def _pays(self, end_s: float, instead_s: float, twice_bytes: float) -> bool:
        """Whether ending after `instead_s` rather than `end_s` is worth fetching bytes twice.

        The more bytes have come twice already, the larger the gain must be.
        """
        instead_s = max(instead_s, min(self.finish_s, _LAG_S / 2))
        doubt = (self._intake.wasted_bytes / self._shape.nbytes / _WASTE) ** 2
        if self._left_bytes <= self._shape.nbytes / 100:  # The last few shards cannot waste much.
            doubt = 0.0
        rate = min(sum(each.flow.rate for each in self._able), self._intake.ceiling)
        price_s = _PRICE * twice_bytes / rate + min(doubt * instead_s, SOLO_S)
        return end_s > _MARGIN * instead_s + price_s
