"""Weights that count samples exactly, in place of a streaming worker's tensors.

A weight is three whole numbers. The first has one byte for each sample, which says how often that
was trained into it. The second is the square of how far it has moved, and the third is above zero
if it is not finite. A sync adds the offers up, with no mean, momentum or rounding.
"""

import itertools
import math
from dataclasses import dataclass

import numpy as np

from swarmfill.data import parts
from swarmfill.data.lending import Lender
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.offers import Offer
from swarmfill.outer.state import OuterState

SAMPLES, SQUARES, NANS = range(3)


class Lanes:
    """Gives each sample its byte when it is first trained on."""

    def __init__(self):
        self._places, self.ones = {}, 0

    def number(self, samples):
        number = sum(1 << 8 * self._places.setdefault(each, len(self._places)) for each in samples)
        self.ones |= number
        return number

    def samples(self, number):
        counts = number.to_bytes(len(self._places), "little")
        return set(itertools.compress(self._places, counts))


@dataclass
class Counted(Offer):
    moved: np.ndarray = None


class Tallied(OuterState):
    """What `Synced` is to tensors. All else is the real state."""

    def __init__(self, values, schedule, sampler):
        dealer = Dealer(sampler, Lender(sampler), schedule) if sampler else None
        super().__init__([1] * schedule.parts, None, 4, dealer)
        self.schedule, self.sampler = schedule, sampler
        self.weights = np.zeros((values, 3), object)
        self.ranges = [
            slice(*ends) for ends in itertools.pairwise(parts.edges(values, schedule.parts))
        ]
        self.trainer, self.missed, self.dropped = None, {}, ()
        self._offers, self._totals = {}, {}

    def saved(self):
        return self.state_dict(), self.sampler and self.sampler.state_dict(), self.weights.copy()

    def load(self, saved):
        outer, sampler, self.weights[:] = saved
        self.load_state_dict(outer)
        self.schedule.shift = self.shift
        if sampler:
            self.sampler.load_state_dict(sampler)

    def offer(self, sync, copy):
        moved = copy.values - self.weights[self.ranges[self.part(sync)]]
        size = math.inf if any(moved[:, NANS]) else math.sqrt(abs(sum(moved[:, SQUARES])))
        rows = np.zeros((1, self.offer_bytes), np.uint8)
        self._offers[sync] = Counted(sync, rows, size, 0, copy.values, moved=moved)
        return self._offers[sync]

    def take(self, update, totals):
        """Applies an update, whose `totals` are by sync."""
        self._totals = totals
        return self.apply(update)

    def set_aside(self, offers):
        self._offers = {}
        for offer in offers:
            offer.shift = -offer.moved
        for part, place in enumerate(self.ranges):
            self.missed.setdefault(part, self.weights[place].copy())
        return True

    def _step(self, part, step, sync):
        weights, offer = self.weights[self.ranges[part]], self._offers.pop(sync.number, None)
        counted = self.trainer in sync.counted
        if self.trainer and not counted and sync.number not in self.dropped:
            self.missed.setdefault(part, weights.copy())
        weights += self._totals[sync.number]
        if counted and offer:
            offer.shift = weights - offer.base
