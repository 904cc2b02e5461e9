"""The stories, on a mixture that labs own in part, and that restores add to, cut and skip in.

python -m tests.outer.mixed_stories 0 20000
"""

import collections
import dataclasses
import math
import string

from swarmfill import Sampler, Source
from swarmfill.data.sources import SOURCE_SPACE
from swarmfill.data.supply import dealt_in
from tests.outer.stories import Story, main

LABS = "oslo", "lima", "pune"


class MixedStory(Story):
    def __init__(self, seed):
        self.sources, self.lab, self.skipped_to = {}, None, 0
        super().__init__(seed)
        self.mishaps += [MixedStory.lose_a_lab] * (self.dice.random() < 0.5)

    def _sampler(self):
        dice, self.deals = self.dice, True
        if not self.sources:
            self.block = dice.choice([1, 1, 2, 5])
            self.samples = dice.choice([None, None, None, dice.randint(20, 200)])
            for _ in range(dice.randint(1, 4)):
                self._add()
        while dice.random() < 0.6 and self.seen["changes"] < 8:
            self.seen["changes"] += 1
            self._change(dice.choice([name for name, each in self.sources.items() if each]))
        sizes = {0: dice.randint(1, 4), dice.choice([0, dice.randrange(99)]): dice.randint(1, 4)}
        terms = {"epochs": self.epochs, "samples": self.samples, "block": self.block}
        return Sampler(self.sources, sizes, seed=self.seed + (dice.random() < 0.2), **terms)

    def _add(self):
        dice = self.dice
        terms = {"weight": self._weight(), "labs": self._labs()}
        source = Source(dice.randint(1, 50), epochs=dice.choice([None, None, 0.5, 2]), **terms)
        self.sources[f"s{len(self.sources)}"] = source

    def _weight(self):
        weights = [self.dice.choice([0.1, 1, 1, 5]), self.dice.choice([0, 1, 3])]
        self.dice.shuffle(weights)
        return self.dice.choice([1, {0: weights[0], self.dice.randint(1, 100): weights[1]}])

    def _labs(self):
        return self.dice.choice([None, None, self.dice.sample(LABS, self.dice.randint(1, 2))])

    def _change(self, name):
        old = self.sources[name]
        match self.dice.randrange(6):
            case 0:
                self._add()
            case 1 if sum(map(bool, self.sources.values())) > 1:
                self.sources[name] = None
            case 2:
                self.sources[name] = dataclasses.replace(old, labs=self._labs())
            case 3:
                self.sources[name] = dataclasses.replace(old, weight=self._weight())
            case _:
                length = old.length + self.dice.randint(1, 20)
                self.sources[name] = dataclasses.replace(old, length=length)

    def restore(self, checkpoint, schedule, sampler):
        skip = self.dice.choice([0, 0, 0, self.dice.randint(1, 30)])
        self.seen["skips"] += bool(skip)
        super().restore(checkpoint, schedule, sampler, skip=skip)
        if skip:  # Only that may pass the run's `samples`.
            self.skipped_to = max(self.skipped_to, dealt_in(self.state.sampler.state))
        self._check_epoch(0)

    def _names(self):
        lab, self.lab = self.lab or self.dice.choice(LABS), None
        return (f"{lab}/{letter}" for letter in string.ascii_letters)

    def lose_a_lab(self, player):
        for each in self._of(player.name[:4]):
            self.die(each)

    def _of(self, lab):
        return [each for each in self.fates if each.name.startswith(lab)]

    def _tick(self):
        """Once it is calm, the operator gives each lab a worker that is not held back."""
        is_over = self.state.sampler.done and any(each.books.finished for each in self.fates)
        for each in [each for each in self.fates if each.books.finished and not is_over]:
            self.leave(each)  # It ended alone, owing samples. A held batch would wait for it.
        for lab in () if self.is_stormy or is_over else LABS:
            own = self._of(lab)
            is_held = {each.name for each in own} <= self.state.memory.held
            if is_held and self.dice.random() < (0.003 if own else 0.02):
                self.die(own[0]) if len(own) > 1 else None
                self.lab = lab
                self._join()
        super()._tick()

    def step_size(self, player, batch):
        for name, index in player.outer.sampler.batch(0, 1).located:
            source = self.sources[name]
            assert source, "a dropped source is dealt"
            assert player.name[:4] in (source.labs or LABS), "a sample has left its lab"
            assert index < source.length, "no such sample"
        return super().step_size(player, batch)

    def _check_epoch(self, before):
        assert self.state.sampler.epoch >= before, "the epoch went back"
        if (sampler := self.state.sampler).epoch > before and not sampler.owed:
            used, lacking = self.lanes.samples(self.in_every_weight()), 0
            for slot, source in enumerate(sampler.order.catalog.sources):
                if source.dropped or not any(weight for _, weight in source.weights):
                    continue
                position = 0
                while (epoch := source.epoch_at(position)).number < sampler.epoch:
                    indices = range(slot * SOURCE_SPACE, slot * SOURCE_SPACE + epoch.edition.length)
                    lacking += sum((epoch.number, index) not in used for index in indices)
                    position = epoch.stop
            assert lacking <= sampler.skipped, "a sample is lost or late"

    def _check_end(self):
        sampler, used = self.state.sampler, self.lanes.samples(self.in_every_weight())
        dealt, progress = dealt_in(sampler.state), sampler.progress()
        assert len(used) + sampler.skipped + sampler.owed == dealt, "a sample is lost"
        counts = collections.Counter(sample // SOURCE_SPACE for _, sample in used)
        for slot, name in enumerate(sampler.order.catalog.names):
            if not (source := self.sources[name]):
                continue
            assert counts[slot] <= progress[name].samples
            last_weight = source.weight == 1 or source.weight[max(source.weight)]
            if last_weight and dealt < (self.samples or math.inf):
                wanted = source.epochs or self.epochs
                assert progress[name].epochs >= wanted - 0.5 / source.length - 1e-9, "it ends early"
        assert dealt <= max(self.samples or dealt, self.skipped_to), "it ends late"
        self.seen["given up"] += bool(sampler.state["skipped"])


if __name__ == "__main__":
    main(MixedStory)
