"""The usual sizes of offers, against which a screening measures each one."""

from __future__ import annotations

import functools
import math
import statistics
from collections.abc import Callable, Mapping
from typing import NamedTuple

from swarmfill.outer.screening import Claim, Memory, Offered


class Yardstick(NamedTuple):
    """Three medians, each for an offer of so many steps."""

    lenient: Callable[[int, float], float]
    """See `lenient_median`."""
    strict: Callable[[int], float]
    """Of the offers for this very part."""
    largest: Callable[[int], float]
    """Of each trainer's largest offer."""

    @classmethod
    def of(cls, memory: Memory, part: int, voters: Mapping[str, Claim]) -> Yardstick:
        stand_in, claims = memory.medians.largest, voters.values()
        return cls(
            lenient_median(memory, voters),
            _in_proportion([claim.offer or memory.medians[part] for claim in claims]),
            _in_proportion([claim.largest if claim.largest.size else stand_in for claim in claims]),
        )

    def at_least(self, other: Yardstick) -> Yardstick:
        return Yardstick(
            lambda steps, power: max(self.lenient(steps, power), other.lenient(steps, power)),
            lambda steps: max(self.strict(steps), other.strict(steps)),
            lambda steps: max(self.largest(steps), other.largest(steps)),
        )


def for_tested_and_doubted(
    memory: Memory, part: int, voters: Mapping[str, Claim], crowd: int
) -> tuple[Yardstick, Yardstick]:
    """The yardsticks for the workers that have been in line, and for those in doubt.

    One spike and one wrong rate must make no majority. So a held worker's sizes count only once
    they have lasted, as after a deliberate change of rate, and only for the others in doubt.
    """
    held = {name: memory.standings[name] for name in memory.held & voters.keys()}
    lasting = {n for n, each in held.items() if each.faulty or each.clips == len(memory.medians)}
    voters = {**voters, **dict.fromkeys(held.keys() - lasting, Claim())}
    # In a pair the lower offer decides, so there the other's vote can excuse nothing.
    sound = (
        {n: claim for n, claim in voters.items() if n not in lasting}
        if len(voters) != 2
        else {**voters}
    )
    # Workers that have left still count against those in doubt, which could become the majority.
    voters |= {f" {at}": Claim() for at in range(crowd - len(voters))}
    for_tested = Yardstick.of(memory, part, sound)
    if len(sound) == len(voters):
        return for_tested, for_tested
    return for_tested, Yardstick.of(memory, part, voters)


def lenient_median(memory: Memory, voters: Mapping[str, Claim]) -> Callable[[int, float], float]:
    """The median for an offer of so many steps, with every allowance that a sound one needs.

    Each trainer enters with its largest offer of the last round, since sound workers may move
    different parts. One with fewer steps is scaled up, and one with more is scaled down by the
    given power of their ratio. The last round's largest median stands in for one that has no offer,
    or that is not trusted, as it may be warming up.
    """
    stand_in = memory.medians.largest
    votes = [claim.largest for claim in voters.values()]
    doubted = [
        at
        for at, (name, claim) in enumerate(voters.items())
        if not (claim.offer and memory.trusts(name))
    ]

    @functools.cache
    def median(steps: int, power: float) -> float:
        @functools.cache
        def scale(own: int) -> float:
            ratio = max(steps, 1) / (own or 1)
            # `pow` may round otherwise on another processor.
            return max(ratio, {0: 1.0, 0.5: math.sqrt(ratio), 1: ratio}[power])

        sizes, least = (
            [size * scale(own) for size, own in votes],
            stand_in.size * scale(stand_in.steps),
        )
        for at in doubted:
            sizes[at] = max(sizes[at], least)
        earlier = (size * scale(own) for size, own in memory.earlier)
        return max([_median(list(filter(None, sizes))), *earlier])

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
