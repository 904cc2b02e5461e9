"""The stories on mixtures, with sources so long that the workers have reserves of blocks.

python -m tests.outer.reserve_stories 0 2000
"""

import dataclasses

from tests.outer.mixed_stories import MixedStory
from tests.outer.stories import main


class ReserveStory(MixedStory):
    def _add(self):
        if not self.sources:
            self.block, self.samples = self.dice.randint(2, 20), self.samples and 8 * self.samples
        super()._add()
        name, source = self.sources.popitem()
        self.sources[name] = dataclasses.replace(source, length=12 * source.length)

    def _weight(self):
        weight = super()._weight()
        return weight if weight == 1 else {8 * at: each for at, each in weight.items()}

    def decide(self, *arguments, **options):
        outcome = super().decide(*arguments, **options)
        self.seen["steps with reserves"] += any(self.state.sampler.state["reserved"])
        return outcome


if __name__ == "__main__":
    main(ReserveStory)
