"""Workers whose names never come back leave nothing in the replicated state."""

import itertools
import re

from tests.outer import stories


class Fleet(stories.Story):
    def __init__(self, seed):
        self.drawn, self.most_gone = itertools.count(), 0
        super().__init__(seed)
        self.mishaps, self.often, self.storm_s = [stories.Story.die, stories.Story.leave], 0.15, 200

    def _names(self):
        return [f"spot+{next(self.drawn):016x}"]

    def decide(self, *arguments, **options):
        outcome = super().decide(*arguments, **options)
        health = self.state.sampler.state["health"] if self.deals else {}
        names = re.findall(r"spot\+\w+", repr([health.get("proven"), health.get("failing")]))
        self.most_gone = max(self.most_gone, len({*names} - {*self.ranks}))
        return outcome


def test_the_sampler_forgets_the_members_of_earlier_runs():
    fleets = [Fleet(seed) for seed in range(4)]
    for fleet in fleets:
        fleet.play()
        assert fleet.most_gone <= 4 * fleet.size
    assert sum(next(fleet.drawn) for fleet in fleets) > 300
