"""The rule of a screening: what becomes of each offer for one part, and of the sync."""

from __future__ import annotations

import math
import statistics
from collections.abc import Collection, Mapping
from typing import NamedTuple

from swarmfill.outer import yardsticks
from swarmfill.outer.screening import FACTOR, Claim, Memory, Offered, Screening, Standing
from swarmfill.outer.yardsticks import Yardstick


def judge(
    memory: Memory,
    part: int,
    claims: Mapping[str, Claim],
    absent: Collection[str] = (),
    dealt: bool = True,
) -> Screening:
    """Screens one part's sync. `claims` has each trainer that answered, and `absent` the others.

    The batches are `dealt` if the run has a sampler.
    """
    memory = memory.heard(claims)
    voters = {name: claim for name, claim in claims.items() if not claim.idle}
    voters |= dict.fromkeys(absent, Claim())
    if _lacks_voters(memory, voters):
        return Screening(memory, put_off=True)
    hearing = _Hearing(memory, part, claims, voters, dealt)
    for name, offer in hearing.offers.items():
        if name not in hearing.sound:
            hearing.rule_on(name, offer)
    return hearing.outcome()


def would_defer(memory: Memory, part: int, name: str, claim: Claim, dealt: bool) -> bool:
    """Whether this claim is deferred if the others' offers are as usual.

    Its worker then sends only the size, and so the sync need not be put off. A wrong guess delays
    only that offer. Until a run has had company, its usual sizes may be another program's.
    """
    if memory.trusts(name) or not memory.crowd:
        return False
    return (
        name in judge(memory, part, {name: claim}, memory.standings.keys() - {name}, dealt).deferred
    )


class _Measure(NamedTuple):
    """How one offer compares with the others."""

    usual: float
    """The lenient median for its steps."""
    largest: float
    """The median of the trainers' largest offers, for its steps."""
    is_outsized: bool
    is_hasty: bool
    """It is large for its few steps, and more can follow."""
    is_in_line: bool
    is_young: bool
    """It has had the allowance for a new optimizer."""


class _Hearing:
    """One sync's rulings, as they are made. None depends on an earlier one."""

    def __init__(
        self,
        memory: Memory,
        part: int,
        claims: Mapping[str, Claim],
        voters: Mapping[str, Claim],
        dealt: bool,
    ) -> None:
        known = memory.standings.values()
        self._crowd = max([len(voters), *(each.crowd for each in known if each.in_doubt)])
        """How many trainers those in doubt are compared with, counting some that have left."""
        if all(memory.standing(name).in_doubt for name in voters):
            self._crowd = max(self._crowd, memory.crowd)
            memory = memory._replace(peak=memory.peak.following(claims.values()))
        self._memory, self._part, self._parts = memory, part, len(memory.medians)
        self._claims, self._voters, self._dealt = claims, voters, dealt
        self._is_alone = len(voters) == 1 < memory.crowd
        """The only trainer is then compared with those that have left."""
        self._has_trusted = any(map(memory.trusts, memory.standings))
        self._has_tested = any(each.tested and not each.faulty for each in known)
        self._for_tested, self._for_doubted = yardsticks.for_tested_and_doubted(
            memory, part, voters, self._crowd
        )
        self._for_young = Yardstick.of(memory.renewed(), part, {"": Claim()})

        self.offers = {name: claim.offer for name, claim in claims.items() if claim.offer}
        self.sound = {} if self._is_alone else _steady(memory, self.offers, self._for_tested)
        """The offers that are in line, and make the next median."""
        self._standings = dict(memory.standings)
        self._spoilers = set[str]()
        """Those whose outsized offers are in the sum, which therefore cannot be applied."""
        # The rest become the fields of the `Screening`.
        self._held, self._named = dict[str, float](), dict[str, float]()
        self._vouched, self._clipped, self._deferred = set[str](), set[str](), set[str]()
        self._cleared = list[str]()

    def rule_on(self, name: str, offer: Offered) -> None:
        claim = self._claims[name]
        before = self._standings.get(name, Standing(life=claim.life))
        crowd = self._crowd if before.in_doubt else len(self._voters)
        before = before._replace(crowd=crowd, deferred=False)
        measure = self._measure(name, offer, before)
        lately = self._usual_before_others_left(name, offer, before, measure.is_young)
        # Steps add up to at least the root of their number.
        explained = max(claim.steep / math.sqrt(offer.steps or 1), 1.0)
        if offer.size > max(FACTOR * lately * explained, claim.vouched):
            # Nobody else can confirm the offer, or outweigh it if it is clipped. So it drops the
            # offer, resets its optimizer, and counts if it makes as large a one again.
            self._held[name], self._named[name] = offer.size, offer.size / lately
            self._standings[name] = before._replace(confirms=True, young=True)
            self._spoilers.add(name)
            return
        after = self._standings[name] = self._treat(name, offer, before, measure)
        if before.held and not after.held:
            self._cleared.append(name)
        elif (name in self._held or name in self._spoilers) and not before.held:
            self._named[name] = offer.size / measure.usual

    def outcome(self) -> Screening:
        if self._spoilers and _is_unexplored(self._memory, self._part, self._voters):
            return Screening(self._memory, put_off=True)
        if self._spoilers or self._deferred or (self._cleared and self._dealt):
            return self._put_off()
        return Screening(
            self._next_memory(),
            held=self._held,
            vouched=self._vouched,
            named=self._named,
            cleared=tuple(self._cleared),
            clipped=self._clipped,
            void=bool(self._clipped) and self._clipped.issuperset(self.offers),
        )

    def _measure(self, name: str, offer: Offered, before: Standing) -> _Measure:
        (size, steps), claim = offer, self._claims[name]
        yardstick = self._for_doubted if before.in_doubt else self._for_tested
        if is_young := (before.in_doubt or before.young) and self._memory.peak.excuses(claim):
            yardstick = yardstick.at_least(self._for_young)
        is_trusted = self._memory.trusts(name)
        by_steps = bool(steps) and not is_trusted
        # An offer that no further step can follow is judged now, by the root of its steps.
        power = 0.5 if by_steps and claim.last else 0.0
        usual = yardstick.lenient(steps, power)
        is_outsized = size > FACTOR * max(usual, yardstick.lenient(0, power))
        is_hasty = by_steps and not claim.last and size > FACTOR * yardstick.lenient(steps, 1.0)
        is_in_line = not (is_outsized or is_hasty) and (
            is_trusted or size <= FACTOR * yardstick.strict(steps)
        )
        largest = yardstick.largest(steps)
        return _Measure(usual, largest, is_outsized, is_hasty, is_in_line, is_young)

    def _usual_before_others_left(
        self, name: str, offer: Offered, before: Standing, is_young: bool
    ) -> float:
        """It is infinite for all but a lone trainer that is not in doubt."""
        if not self._is_alone or before.in_doubt:
            return math.inf
        memory = self._memory.renewed() if is_young else self._memory
        return yardsticks.lenient_median(memory, {name: Claim()})(offer.steps, 0)

    def _treat(self, name: str, offer: Offered, before: Standing, measure: _Measure) -> Standing:
        """Decides what becomes of the offer, and returns its worker's new standing."""
        claim, is_off = self._claims[name], not measure.is_in_line
        may_vouch = not before.faulty and (before.tested or not self._has_tested)
        if is_off and offer.size <= claim.vouched and may_vouch:
            self._vouched.add(name)
            return before._replace(held=False)
        if not self._dealt and (measure.is_outsized or (before.held and is_off)):
            return self._clip(name, offer, before, measure)
        if measure.is_outsized or (before.held and claim.last and is_off):
            return self._hold(name, offer, before)
        if measure.is_hasty and not before.held:
            if claim.sent:
                self._deferred.add(name)
            return before._replace(streak=0, deferred=True)
        if is_off and (before.held or offer.size > FACTOR * measure.largest):
            return before._replace(streak=0)
        if offer.size and offer.steps:
            return self._credit(name, offer, before, measure)
        return before._replace(held=before.held and not offer.size)

    def _clip(self, name: str, offer: Offered, before: Standing, measure: _Measure) -> Standing:
        self._clipped.add(name)
        sent_size = self._claims[name].clipped_to or offer.size
        if spoils := measure.is_outsized and sent_size > FACTOR * measure.usual:
            self._spoilers.add(name)
        clips = min(before.clips * before.held + (not spoils), self._parts)
        limit = min(offer.size, measure.usual, measure.largest)
        return before._replace(streak=0, held=True, limit=limit, clips=clips)

    def _hold(self, name: str, offer: Offered, before: Standing) -> Standing:
        claim = self._claims[name]
        # What a worker that stays out of line makes of a batch says nothing about the batch.
        stays_out = before.faulty or (before.held and self._has_trusted)
        self._held[name] = 0.0 if stays_out else offer.size
        if claim.sent:
            self._spoilers.add(name)
        relapsed = before.faulty or (before.held and not claim.vouched)
        return before._replace(streak=0, held=True, relapsed=relapsed)

    def _credit(self, name: str, offer: Offered, before: Standing, measure: _Measure) -> Standing:
        """The offer lengthens its worker's streak."""
        streak = min(before.streak + 1, self._parts)
        ordinary = self._for_doubted if before.in_doubt else self._for_tested
        stays_young = measure.is_young and (
            not before.proven or offer.size > FACTOR / 2 * ordinary.lenient(offer.steps, 0)
        )
        if measure.is_in_line:
            self.sound[name] = offer
        proven = before.proven or streak == self._parts
        return Standing(streak, False, proven, self._claims[name].life, young=stays_young)

    def _put_off(self) -> Screening:
        """The others' offers are judged again, and must not count twice in their streaks."""
        known, left_out = self._memory.standings, {*self._held, *self._spoilers, *self._deferred}
        changed = {name: self._standings[name] for name in self.offers if name in left_out}
        # A spoiler's own vote may have cleared them.
        cleared = () if self._spoilers else tuple(self._cleared)
        changed |= {name: known[name]._replace(held=False, young=True) for name in cleared}
        return Screening(
            self._memory._replace(standings={**known, **changed}),
            put_off=True,
            held=self._held,
            named=self._named,
            cleared=cleared,
            clipped=self._clipped,
            deferred=self._deferred,
        )

    def _next_memory(self) -> Memory:
        memory, part, ends_round = self._memory, self._part, self._part == self._parts - 1
        medians, peak, crowd = memory.medians, memory.peak, memory.crowd
        if self.sound:
            medians = medians.with_part(part, statistics.median_low(self.sound.values()))
            peak = peak.after(medians[part], [self._claims[name] for name in self.sound])
            if crowd or len(self._voters) > 1:  # Those that have left count half after a round.
                crowd = max(len(self._voters), crowd // 2 if ends_round else crowd, 2)
        earlier = (*memory.earlier[-1:], medians.largest) if ends_round else memory.earlier
        return Memory(medians, self._standings, earlier, peak, crowd, memory.recipe)


def _steady(
    memory: Memory, offers: Mapping[str, Offered], yardstick: Yardstick
) -> dict[str, Offered]:
    """The sound offers that leave their workers' standings as they are, which are nearly all.

    This only saves time: `_Hearing.rule_on` would find the same for each.
    """
    trusted, standings = Standing(len(memory.medians), proven=True), memory.standings
    before_life, after_life = trusted[:3], trusted[4:]
    most = FACTOR * yardstick.lenient(0, 0.0) if offers and standings else 0.0
    return {
        name: offer
        for name, offer in offers.items()
        if 0 < offer.size <= most and offer.steps
        if (standing := memory.standing(name))[:3] == before_life and standing[4:] == after_life
    }


def _lacks_voters(memory: Memory, voters: Mapping[str, Claim]) -> bool:
    """Whether a run's first sync must wait, since the first worker would be its own median.

    It waits for a majority, and for everybody if the first ones disagree.
    """
    if memory.medians.largest.size:
        return False
    known = [claim.largest.size for claim in voters.values() if claim.largest.size]
    coming = sum(claim.coming and not claim.largest.size for claim in voters.values())
    return bool(known and coming) and (len(known) <= coming or max(known) > FACTOR * min(known))


def _is_unexplored(memory: Memory, part: int, voters: Mapping[str, Claim]) -> bool:
    """Whether a part's first verdict must wait for more offers. All may move that part far more."""
    claims = [claim for name, claim in voters.items() if not memory.holds(name, claim.life)]
    coming = sum(claim.coming and not claim.offer for claim in claims)
    return not memory.medians[part].size and coming >= max(sum(bool(c.offer) for c in claims), 1)
