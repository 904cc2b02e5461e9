"""The stories on mixtures, with fatal, unreadable and spoiling samples, outages and broken workers.

Each sample must end as used once in each weight, proven bad, skipped on request, or owed.

python -m tests.outer.bad_data_stories 0 2000
"""

import dataclasses
from unittest import mock

from swarmfill.data.batch_notes import putting_off
from swarmfill.data.pool import BatchPool
from swarmfill.data.quarantine import MAX_FAULTS
from swarmfill.data.sources import SOURCE_SPACE
from tests.outer.mixed_stories import MixedStory
from tests.outer.stories import main


class BadDataStory(MixedStory):
    def __init__(self, seed):
        super().__init__(seed)
        dice, self.size = self.dice, max(self.size, 3)
        self.unread, self.spoiling, self.fatal = (self._bad_sample() for _ in range(3))
        self.ruining = self.large = -1
        self.broken, self.away, self.away_until = set(), None, 0.0
        own = BadDataStory.break_down, BadDataStory.take_a_source_away
        self.mishaps += [each for each in own if dice.random() < 0.6]

    def _add(self):
        super()._add()
        name, source = self.sources.popitem()
        self.sources[name] = dataclasses.replace(source, length=5 * source.length)

    def _bad_sample(self):
        slot = self.dice.randrange(len(sources := self.state.sampler.order.catalog.sources))
        sample = slot * SOURCE_SPACE + self.dice.randrange(sources[slot].length)
        return sample if self.dice.random() < 0.5 else -1

    def play(self):
        skip = BatchPool.skip

        def checked(pool, samples, why):
            bad = {self.unread, self.spoiling, self.fatal}
            sound = (each for each in samples if each not in bad)
            assert all(self.failures[each] >= MAX_FAULTS for each in sound), f"sound ones, {why}"
            self.seen["proven fatal"] |= self.fatal in samples
            self.seen["proven to spoil"] |= self.spoiling in samples
            skip(pool, samples, why)

        with mock.patch.object(BatchPool, "skip", checked):
            return super().play()

    def _tick(self):
        for player in list(self.fates):
            is_fatal = self.fatal in (index for _, index in player.batch)
            if is_fatal or (player in self.broken and not self.is_stormy):
                self.seen["killed"] += is_fatal
                self.die(player)
        super()._tick()

    def break_down(self, player):
        self.broken.add(player)

    def take_a_source_away(self, _):
        self.away = self.dice.randrange(len(self.state.sampler.order.catalog.sources))
        self.away_until = self.now + self.dice.expovariate(1 / 5)

    def unreadable(self, batch):
        away = [index for _, index in batch if index // SOURCE_SPACE == self.away]
        if away and self.now < self.away_until:
            self.seen["outages"] += 1
            return putting_off(away, self.now)
        return super().unreadable(batch)

    def step_size(self, player, batch):
        size = super().step_size(player, batch)
        return None if player in self.broken else size

    def _check_end(self):
        super()._check_end()
        self.seen["ends owing"] += bool(self.state.sampler.owed)


if __name__ == "__main__":
    main(BadDataStory)
