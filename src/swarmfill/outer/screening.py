"""Which offers are too large to count, under either DiLoCo. See journal/wrong-rates.md.

A size cannot tell a faulty worker from a rare sample, so a screening throws away no dealt batch and
no worker. The outsized offer stays out, and a worker that has been in line trains on its batches.
If that one's offer is as large, the data caused it, and it counts in full. Without a sampler no
other worker has those batches, so the offer is clipped to the usual size, and counts as that.

Everything here is a function of the workers' notes and of `Memory`, so all reach one screening.
"""

from __future__ import annotations

import functools
import logging
import math
import statistics
from collections.abc import Callable, Collection, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmfill.data.hands import Checkers

log = logging.getLogger(__name__)

FACTOR = 8
"""An offer may be so many times the median. The journal has what sound and wild ones reach."""


class Offered(NamedTuple):
    """One offer's size, and the inner steps with a gradient that it holds."""

    size: float = 0.0
    steps: int = 0


class Claim(NamedTuple):
    """What one trainer says about one part. Its offer may be `sent`, withheld, or missing."""

    offer: Offered | None = None
    sent: bool = False
    largest: Offered = Offered()
    """The largest of its latest offers for each part, whether they counted or not."""
    vouched: float = 0.0
    """The size up to which the offer is known to be the data's doing."""
    last: bool = False
    """It will take no further step before it needs an answer."""
    idle: bool = False
    """Its trainer has no gradients, so it is left out of the median."""
    coming: bool = False
    """Its trainer is at work, and has yet to reach this sync."""
    life: int = 0
    """The group's step at which this worker entered."""
    buffers: float = 0.0
    """The most that its trainer has moved any buffer's value."""
    muted: bool = False
    """What it has sent leaves its moves of the buffers out."""
    clipped_to: float = 0.0
    """The size of what it has sent, if that is less than its offer's."""


class Standing(NamedTuple):
    streak: int = 0
    """Its offers in a row that were in proportion to their steps. A whole round earns trust."""
    held: bool = False
    """It withholds or clips its offers, until one is in proportion for its very part."""
    proven: bool = False
    """It has been trusted at some time."""
    life: int = 0
    limit: float = 0.0
    """The size to which it clips its offers. If it is held and has none, it sends only sizes."""
    clips: int = 0
    """Its clipped offers in a row, up to a round's."""
    crowd: int = 0
    """If it is held, the most trainers that the group has had since."""

    @property
    def tested(self) -> bool:
        """It has made an offer that was in line, so a large one says something about the data."""
        return self.proven or self.streak > 0


class Memory(NamedTuple):
    """The replicated history that screenings go by: the usual sizes, and each worker's record."""

    medians: tuple[Offered, ...]
    """For each part, the median of the last offers that counted."""
    standings: Mapping[str, Standing] = {}

    @classmethod
    def of(cls, parts: int, stored: Mapping[str, Any] | None = None) -> Memory:
        """Rebuilds it from what `plain` gave. A new run and an older checkpoint have none."""
        if not stored:
            return cls((Offered(),) * parts)
        standings = {name: Standing(*each) for name, *each in stored["standings"]}
        return cls(tuple(Offered(*each) for each in stored["medians"]), standings)

    def plain(self) -> dict[str, Any]:
        return {
            "medians": [list(each) for each in self.medians],
            "standings": [[name, *each] for name, each in self.standings.items()],
        }

    def among(self, members: Collection[str]) -> Memory:
        return self._replace(standings={n: s for n, s in self.standings.items() if n in members})

    def heard(self, claims: Mapping[str, Claim]) -> Memory:
        """Forgets the workers that have restarted, since they may now run another program."""
        standings = self.standings.items()
        return self.among({n for n, s in standings if n not in claims or claims[n].life == s.life})

    @property
    def held(self) -> set[str]:
        return {name for name, standing in self.standings.items() if standing.held}

    def holds(self, name: str, life: int = 0) -> bool:
        standing = self.standings.get(name, Standing())
        return standing.held and standing.life == life

    def limit(self, name: str, life: int = 0, part: int = 0) -> float:
        """The size to which it must clip its offer for this part, or 0.

        At first that is the size of the others' largest part, since a rare sample may move a part
        that they hardly do. Once the fault has lasted, it is at most their size for this part.
        """
        limit = self.standings[name].limit if self.holds(name, life) else 0.0
        return min(limit, self.medians[part].size or limit) if self._lasts(name, life) else limit

    def discount(self, name: str, life: int = 0) -> float:
        """The factor on this worker's weight, which is lower after a round of clipping."""
        return 1 / FACTOR if self._lasts(name, life) else 1.0

    def _lasts(self, name: str, life: int) -> bool:
        """Whether it has been clipped for a whole round, which one rare sample cannot cause."""
        return self.holds(name, life) and self.standings[name].clips == len(self.medians)

    def trusts(self, name: str) -> bool:
        return self.standings.get(name, Standing()).streak >= len(self.medians)

    def checkers(self, members: Collection[str]) -> Checkers:
        """Who may train on batches that were held: the trusted, or failing those the next best."""
        if trusted := set(filter(self.trusts, members)):
            return Checkers(trusted, trusted)
        standings = {name: self.standings.get(name, Standing()) for name in members}
        ranks = {name: (not s.held, s.proven, s.tested) for name, s in standings.items()}
        best = max(ranks.values(), default=None)
        return Checkers((), {name for name, rank in ranks.items() if rank == best})


class Screening(NamedTuple):
    memory: Memory
    put_off: bool = False
    """The sum is not applied, and the workers send their offers again."""
    held: Mapping[str, float] = {}
    """Those that must drop what they have yet to send, each with the mark for its batches."""
    vouched: Collection[str] = ()
    """Those whose outsized offers count."""
    named: Mapping[str, float] = {}
    """Those that were not held before, with how many times the median their offers were."""
    cleared: tuple[str, ...] = ()
    """Those that were held, and are in line again."""
    clipped: Collection[str] = ()
    """Those whose offers are too large, and count only as far as they are clipped."""
    void: bool = False
    """Only such offers were sent, so nothing would outweigh them. The sync changes no weight."""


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
    offers = {name: claim.offer for name, claim in claims.items() if claim.offer}
    voters = {name: claim for name, claim in claims.items() if not claim.idle}
    voters |= dict.fromkeys(absent, Claim())
    if _lacks_voters(memory, voters):
        return Screening(memory, put_off=True)
    crowd = max([len(voters), *(each.crowd for each in memory.standings.values() if each.held)])
    # Workers that have left still count against the held, or those could become the majority.
    gone = {f" {at}": Claim() for at in range(crowd - len(voters))}
    for_others = _medians(memory, part, voters)
    for_held = _medians(memory, part, voters | gone) if gone else for_others
    lone = len(claims) + len(absent) == 1
    parts, standings = len(memory.medians), dict(memory.standings)
    has_trusted = any(map(memory.trusts, standings))
    has_tested = any(each.tested and not each.held for each in standings.values())
    held, named, vouched, cleared, sound = {}, {}, set(), [], []
    clipped, spoilers = set(), set[str]()
    for name, (size, steps) in offers.items():
        claim, before = claims[name], standings.get(name, Standing(life=claims[name].life))
        usual, strict, largest = for_held if before.held else for_others
        before = before._replace(crowd=crowd if before.held else len(voters))
        outsized = size > FACTOR * usual(0) and size > FACTOR * usual(steps)
        in_line = not outsized and (memory.trusts(name) or size <= FACTOR * strict(steps))
        may_vouch = before.tested or not (has_tested or (lone and before.held))
        if not in_line and size <= claim.vouched and may_vouch:
            vouched.add(name)
            standings[name] = before._replace(held=False)
        elif not dealt and (outsized or (before.held and not in_line)):
            clipped.add(name)
            spoils = outsized and (claim.clipped_to or size) > FACTOR * usual(steps)
            spoilers |= {name} if spoils else set()
            clips = min(before.clips * before.held + (not spoils), parts)
            limit = min(size, usual(steps), largest(steps))
            standings[name] = before._replace(streak=0, held=True, limit=limit, clips=clips)
        elif outsized or (before.held and claim.last and not in_line):
            # What a worker that stays out of line makes of a batch says nothing about the batch.
            held[name] = 0.0 if before.held and has_trusted else size
            standings[name] = before._replace(streak=0, held=True)
            if claim.sent:
                spoilers.add(name)
        elif not in_line and (before.held or size > FACTOR * largest(steps)):
            standings[name] = before._replace(streak=0)
        elif size and steps:
            streak = min(before.streak + 1, parts)
            standings[name] = Standing(streak, False, before.proven or streak == parts, claim.life)
            sound += [Offered(size, steps)] * in_line
        else:
            standings[name] = before._replace(held=before.held and not size)
        if before.held and not standings[name].held:
            cleared.append(name)
        elif (name in held or name in spoilers) and not before.held:
            named[name] = size / usual(steps)
    if spoilers or (cleared and dealt):
        # The others' offers are judged again, and must not count twice in their streaks.
        changed = {name: standings[name] for name in offers if name in held or name in spoilers}
        changed |= {name: memory.standings[name]._replace(held=False) for name in cleared}
        after = memory._replace(standings={**memory.standings, **changed})
        return Screening(after, True, held, (), named, tuple(cleared), clipped)
    medians = list(memory.medians)
    medians[part] = statistics.median_low(sound) if sound else medians[part]
    after = Memory(tuple(medians), standings)
    void = bool(clipped) and all(name in clipped for name in offers)
    return Screening(after, False, held, vouched, named, tuple(cleared), clipped, void)


def ceiling(sizes: NDArray[np.floating], limit: float) -> float:
    """The size to which the largest of an offer's blocks must be cut, for its norm to be `limit`.

    So one outsized sample or weight does not take the rest of the round down with it.
    """
    squares = np.square(np.sort(sizes), dtype=np.float64)
    below = np.concatenate([[0], np.cumsum(squares[:-1])])
    shares = (limit**2 - below) / np.arange(len(squares), 0, -1)
    over = np.flatnonzero(squares > shares)
    return math.sqrt(max(shares[over[0]], 0)) if len(over) else math.inf


def announce(screening: Screening, when: str) -> None:
    """`when` names the sync or the round."""
    if screening.named:
        log.warning(
            "%s held back %s, for an offer of at least %.3g times the usual size. Such a worker "
            "starts again from the group's weights, and counts in full once its offers are in "
            "line. If it stays out, check its learning rate, its data and its hardware.",
            *(when, ", ".join(sorted(screening.named)), min(screening.named.values())),
        )
    if screening.cleared:
        log.info("%s: the offers of %s are in line again.", when, ", ".join(screening.cleared))


def _lacks_voters(memory: Memory, voters: Mapping[str, Claim]) -> bool:
    """Whether a run's first sync must wait, since the first worker would be its own median.

    It waits for a majority, and for everybody if the first ones disagree.
    """
    if any(each.size for each in memory.medians):
        return False
    known = [claim.largest.size for claim in voters.values() if claim.largest.size]
    coming = sum(claim.coming and not claim.largest.size for claim in voters.values())
    return bool(known and coming) and (len(known) <= coming or max(known) > FACTOR * min(known))


def _medians(
    memory: Memory, part: int, voters: Mapping[str, Claim]
) -> tuple[Callable[[int], float], ...]:
    """Returns three medians: a lenient one, a strict one for this part, and one for the largest."""
    stand_in, claims = max(memory.medians), voters.values()
    return (
        _usual(memory, voters),
        _in_proportion([claim.offer or memory.medians[part] for claim in claims]),
        _in_proportion([claim.largest if claim.largest.size else stand_in for claim in claims]),
    )


def _usual(memory: Memory, voters: Mapping[str, Claim]) -> Callable[[int], float]:
    """The median for an offer of so many steps, with every allowance that a sound one needs.

    Each trainer enters with its largest offer of the last round, since sound workers may move
    different parts. One with fewer steps is scaled up. The last round's largest median stands in
    for one that has no offer, or that is not trusted, as it may be warming up.
    """
    stand_in = max(memory.medians)
    votes = [
        (claim.largest,) if claim.offer and memory.trusts(name) else (claim.largest, stand_in)
        for name, claim in voters.items()
    ]

    @functools.cache
    def median(steps: int) -> float:
        scaled = (max(size * max(steps / (own or 1), 1) for size, own in each) for each in votes)
        return _median([size for size in scaled if size])

    return median


def _in_proportion(votes: list[Offered]) -> Callable[[int], float]:
    """Their median for an offer of so many steps, with no allowance.

    Steps add up to between the root of their number and their number. This takes the lesser.
    """

    @functools.cache
    def median(steps: int) -> float:
        ratios = ((size, max(steps, 1) / own) for size, own in votes if size and own)
        return _median([size * min(ratio, math.sqrt(ratio)) for size, ratio in ratios])

    return median


def _median(sizes: list[float]) -> float:
    """The lower median. With nothing to compare, it is infinite, so no offer is too large."""
    return statistics.median_low(sizes) if sizes else math.inf


class History:
    """One worker's own offers, from which it makes its claims. It is not replicated."""

    def __init__(self, life: int = 0) -> None:
        self.life = life
        self._latest: dict[int, Offered] = {}
        self._vouched: dict[int, float] = {}
        self._strikes = 0

    def claim(self, part: int, offer: Offered | None, mark: float = 0.0) -> Claim:
        """`mark` is the largest on the offer's batches."""
        if offer and offer.steps:
            self._latest[part] = offer
        largest = max(self._latest.values(), default=Offered())
        vouched = max(FACTOR * mark, self._vouched.get(part, 0.0))
        return Claim(offer, False, largest, vouched, life=self.life)

    def counted(self, part: int, size: float, vouched: bool) -> None:
        """Notes an offer that counted.

        If it was vouched for, the next may be as large, since it holds this one's rounding error
        and momentum.
        """
        self._vouched[part] = size if vouched else 0.0

    def renews_optimizer(self, screening: Screening, name: str) -> bool:
        """Whether to reset the inner optimizer: at the 1st, 2nd, 4th... outsized offer in a row.

        A fault may have spoiled the optimizer. But some, such as Adagrad, take their largest steps
        when they are new, and come into line only if they are left alone.
        """
        if not screening.memory.holds(name, self.life):
            self._strikes = 0
        struck = name in screening.held or (name in screening.clipped and not screening.put_off)
        self._strikes += struck
        return struck and self._strikes.bit_count() == 1
