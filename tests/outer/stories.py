"""Plays a streaming run from a seed, through every kind of mishap, and checks its samples.

python -m tests.outer.stories 0 20000
"""

import collections
import functools
import logging
import math
import os
import random
import string
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from unittest import mock

from swarmfill import Sampler
from swarmfill.data.quarantine import MAX_FAULTS
from swarmfill.group.events import IN_ORDER
from swarmfill.outer import books, dealer
from swarmfill.outer.schedule import Schedule
from tests.outer.players import Group, Player

TICK_S, MOST_CALM_TICKS = 0.1, 20_000
WILD = 1000


@dataclass
class Fate:
    speed: float
    rate: int = 1
    paused_until: float = 0.0
    """Its trainer rests, as in an evaluation, while its sync thread goes on."""
    frozen_until: float = 0.0
    """Its whole process has stopped, or is cut off."""
    paused_at: float = 0.0
    next_step: float | None = 1
    must_reload: bool = False
    may_drop: bool = False
    """Without a sampler, it has had a reason to drop its work."""


class Story(Group):
    """Mishaps come for a while. Then the run must end, with each sample once in each weight."""

    def __init__(self, seed, most_samples=120, most_epochs=2, most_workers=4):
        self.dice = dice = random.Random(seed)
        self.seed, self.seen, self.failures = seed, collections.Counter(), collections.Counter()
        self.length, self.epochs = dice.randint(10, most_samples), dice.randint(1, most_epochs)
        self.size, self.deals = dice.randint(1, most_workers), dice.random() < 0.85
        super().__init__(self._schedule(), self._sampler(), {"a": 5, "b": 7})
        rare = [dice.randrange(self.length) if dice.random() < 0.08 else -1 for _ in range(4)]
        self.unread, self.spoiling, self.ruining, self.large = rare if self.deals else [-1] * 4
        self.mishaps = [each for each in MISHAPS if dice.random() < 0.6]
        self.storm_s, self.often = dice.uniform(5, 60), dice.choice([0.02, 0.05, 0.15])
        self.racing, self.eager = dice.choice([0, 0.05, 0.3]), dice.choice([0, 0.1, 0.5])
        self.saved, self.drain_began = self.checkpoint(), 0.0
        self._begin_run()

    def play(self):
        with mock.patch.object(dealer, "monotonic", lambda: self.now):
            while not self._is_over():
                self.now += TICK_S
                assert self.now < self.storm_s + MOST_CALM_TICKS * TICK_S, "the run never ends"
                self._tick()
        if self.deals:
            self._check_end()
        return self.seen

    @property
    def is_stormy(self):
        return self.now < self.storm_s

    def _schedule(self):
        parts = self.dice.randint(1, 6)
        steps = self.dice.randint(parts, 2 * parts + 1)
        return Schedule(steps, parts, self.dice.randrange(steps))

    def _sampler(self):
        terms = {"epochs": self.epochs, "seed": self.seed}
        return Sampler(self.length, self.dice.randint(1, 4), **terms) if self.deals else None

    def _begin_run(self):
        self.fates, self.going, self.dying = {}, {}, []
        self.ended_owing = False
        """A lone worker has ended. A joiner may yet train on the samples that it was spared."""
        self.ranks += [self._join().name for _ in range(self.dice.randint(1, self.size))]

    def _join(self):
        """It may have the name of a worker that has gone."""
        taken = {*self.ranks, *(each.name for each in self.fates)}
        name = next(name for name in self._names() if name not in taken)
        self.fates[player := Player(self, name)] = Fate(self.dice.choice([0.15, 0.6, 1, 1]))
        return player

    def _names(self):
        return string.ascii_letters

    def _tick(self):
        dice, finishing = self.dice, any(each.books.finished for each in self.fates)
        if self.is_stormy and self.mishaps and dice.random() < self.often and not finishing:
            mishap = dice.choice(self.mishaps)
            self.seen[mishap.__name__] += 1
            mishap(self, dice.choice([*self.fates]))
        for player, fate in list(self.fates.items()):
            if fate.rate > 1 and not self.is_stormy:
                self.die(player)
        if self.deals and {each.name for each in self.fates} <= self.state.memory.held:
            self._add_a_sound_worker()
        if not any(map(self._is_member, self.fates)):
            self.restore_last()
        if len(self.fates) < self.size and dice.random() < 0.1 and not finishing:
            self._join()
        for player, fate in self.fates.items():
            player.is_hung = fate.paused_at + 1 < self.now < fate.paused_until
            player.is_hung |= player.books.finished
            if self.now > max(fate.paused_until, fate.frozen_until) and dice.random() < fate.speed:
                next(player.trainer, None)
        self._sync_threads()
        self._end_drain()

    def _add_a_sound_worker(self):
        """If every trainer is held, the manual tells the operator to."""
        if self.fates and not self.is_stormy and self.dice.random() < 0.003:
            self.seen["all were held"] += 1
            self.die(next(iter(self.fates))) if len(self.fates) > 1 else None
            self._join()

    def _is_member(self, player):
        return player.name in self.ranks and player.name not in self.going

    def _is_over(self):
        if self.deals:
            return all(each.books.finished for each in self.fates)
        if not (self.is_stormy or self.drains):
            self.hand_over(None)
        return self.seen["drains after the storm"]

    # The sync threads and the group.

    def meanwhile(self, player):
        while self.dice.random() < self.racing:
            self._sync_threads()

    def _sync_threads(self):
        awake = [each for each, fate in self.fates.items() if fate.frozen_until < self.now]
        for player in awake:
            while self.dice.random() < 0.8 and self._advance(player, self.fates[player]):
                pass
        members = [each for each in awake if self._is_member(each)]
        ready = [each for each in members + self.dying if each.given and not each.is_behind]
        ready = [
            each for each in ready if not (each in self.fates and self.fates[each].must_reload)
        ]
        if ready and ({*members} <= {*ready} or self.dice.random() < 0.03):
            self._decide(ready, awake)

    def _advance(self, player, fate):
        """One move of that sync thread. False if it has nothing to do."""
        dice, box = self.dice, player.box
        ahead = [sync for sync in box.staged if sync >= player.offered_to]
        if ahead and dice.random() < self.eager:
            player.offers.encode(sync := dice.choice(ahead), box.staged[sync])
        if player.outcome:
            player.pass_on()
            fate.may_drop |= bool(
                player.outer.dropped or player.outer.memory.holds(player.name, player.life)
            )
        elif fate.must_reload:
            if not player.waits:
                return False
            fate.may_drop |= player.outer.memory.holds(player.name, player.life)
            player.reload(is_sound=self.deals or dice.random() < 0.8)
            fate.must_reload = False
            self.seen["reloads"] += 1
        elif not player.given and (box.steps_left(self.room) <= 0 or dice.random() < 0.25):
            player.give()
        elif player.is_behind:
            player.apply()
        else:
            return False
        return True

    def _decide(self, ready, awake):
        dice, names = self.dice, {each.name for each in ready}
        going = {name: said for name, said in self.going.items() if said or dice.random() < 0.3}
        for player in self.fates:
            if self._is_member(player) and player not in awake and dice.random() < 0.04:
                going[player.name] = None
                self.seen["evictions"] += 1
        sound = (p for p in awake if not (p.is_behind or self.fates[p].must_reload))
        arriving = [each.name for each in sound if each.name not in self.ranks]
        left_out = [name for name in sorted(names) if self.is_stormy and dice.random() < 0.02]
        epoch = self.deals and self.state.sampler.epoch
        outcome = self.decide(ready, going, arriving, left_out)
        if self.deals:
            self._check_epoch(epoch)
            self.ended_owing |= outcome.finished and self.state.sampler.owed > 0
        self.going = {name: said for name, said in self.going.items() if name not in going}
        self.dying = []
        self.room = dice.choice([1, 1, dice.randint(1, 4)])
        self.is_near = dice.random() < 0.9
        self.seen.update(
            {"steps": 1, "held": len(outcome.held), "put off": bool(outcome.put_off)}
            | {"late offers": sum(bool(each.owed) for each in outcome.syncs)}
        )
        if dice.random() < 0.05:
            self.saved = self.checkpoint()

    def wanted(self, syncs, due):
        """A slow trainer's offers count only if it stages them ahead, as the pace has it do."""
        chance, misses, eager = self.dice.random, 0.05 * self.is_stormy, self.eager
        eager = eager if self.is_stormy else max(eager, 0.2)
        return [sync for sync in syncs if chance() < (1 - misses if sync < due else eager)]

    # The data.

    def unreadable(self, batch):
        return [index for _, index in batch if index == self.unread]

    def step_size(self, player, batch):
        fate, indices = self.fates[player], {index for _, index in batch if self.deals}
        size, fate.next_step = fate.next_step, 1
        self.failures.update(indices if size is None else ())
        if size is None or self.spoiling in indices:
            return None
        if self.ruining in indices:
            return math.inf
        return size * fate.rate * (WILD if self.large in indices else 1)

    # Mishaps, each given a worker.

    def pause(self, player):
        fate = self.fates[player]
        fate.paused_at, fate.paused_until = self.now, self.now + self.dice.expovariate(1 / 4)

    def freeze(self, player):
        self.fates[player].frozen_until = self.now + self.dice.expovariate(1 / 5)

    def reload(self, player):
        self.fates[player].must_reload = True

    def die(self, player, farewell=None):
        """What it has given may still count."""
        if self._is_member(player):
            self.going[player.name] = farewell
            self.dying += [] if self.fates[player].must_reload else [player]
        del self.fates[player]

    def leave(self, player):
        self.die(player, IN_ORDER)

    def spoil_a_step(self, player):
        self.fates[player].next_step = self.dice.choice([None, WILD, math.inf])
        self.fates[player].may_drop = True

    def start_a_wild_worker(self, _):
        if len(self.fates) <= self.size:
            fate = self.fates[self._join()]
            fate.rate, fate.may_drop = WILD, True

    def recover_from(self, player):
        if not (player.outcome or self.fates[player].must_reload):
            self.recover(player)
            self.going, self.dying = {}, []
            for other, fate in self.fates.items():
                fate.must_reload = other is not player
                other.trained *= other is player  # What the others had sent since is given up.

    def restore_last(self, _=None):
        self._restore(self.saved)

    def found_again(self, _):
        """From the group's weights and its sampler as they are, with the leases still in it."""
        self.found()
        self._begin_run()

    def hand_over(self, _):
        if not self.drains:
            self.drains, self.drain_began = self.step + 1, self.now

    def _end_drain(self):
        """In a storm, an operator may not wait for its end."""
        if self.is_drained:
            self._check_drained()
        if self.is_drained or (self.drains and self.drain_began + 8 < self.now < self.storm_s):
            self.seen["drains" if self.is_stormy else "drains after the storm"] += self.is_drained
            self._restore(self.checkpoint())

    def _restore(self, checkpoint):
        keeps = self.dice.random() < 0.3
        sampler = self._sampler()
        self.restore(checkpoint, checkpoint[1] if keeps else self._schedule(), sampler)
        self._begin_run()

    # The checks. `Group` has those of each offer and each step.

    def _check_drained(self):
        """Whoever was heard to drain has sent all, and the next run goes on from its step."""
        step = books.inner_step(self.state, self.state.schedule)
        for player, fate in self.fates.items():
            header = self.last_headers.get(player.name)
            if header and header.draining and header.entries[0].claim.life == player.life:
                if not (self.deals or fate.may_drop or fate.must_reload):
                    assert not player.trained & ~self.in_every_weight(), "a drain lost work"
                if not fate.must_reload:
                    assert player.books.step <= step, "the next run repeats steps"
        assert step <= self.furthest, "the next run skips steps"

    def _check_epoch(self, before):
        sampler = self.state.sampler
        assert sampler.epoch >= before, "the epoch went back"
        if sampler.epoch > before and not sampler.owed:
            assert len(self.lacking(sampler.epoch)) <= sampler.skipped, "a sample is lost or late"

    def _check_end(self):
        sampler, lacking = self.state.sampler, self.lacking(self.epochs)
        assert len(lacking) == sampler.skipped + sampler.owed, "a sample is lost"
        self.seen["blamed for deaths"] = bool(sampler.state["fatal"])
        if self.spoiling == self.ruining == -1:  # A bad sample may take its batch along.
            thrice = (index for index, count in self.failures.items() if count >= MAX_FAULTS)
            blamed = {self.unread, *sampler.state["fatal"], *thrice}
            assert sampler.skipped <= sum(at in blamed for _, at in lacking), "a needless skip"
        last_steps = {each.books.step for each, fate in self.fates.items() if not fate.must_reload}
        groups = books.inner_step(self.state, self.state.schedule)
        assert last_steps <= {groups} or self.ended_owing, "other last steps"


MISHAPS = [
    *(Story.pause, Story.pause, Story.freeze, Story.freeze, Story.reload, Story.die, Story.leave),
    *(Story.spoil_a_step, Story.start_a_wild_worker),
    *(Story.recover_from, Story.restore_last, Story.found_again, Story.hand_over),
]


def outcome_of(kind, seed):
    logging.disable()
    try:
        return kind(seed).play()
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        print(f"Seed {seed}: {error!r} in {place.name}", flush=True)
        return collections.Counter({"FAILED": 1})


def main(kind):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        seeds, total = range(*map(int, sys.argv[1:])), collections.Counter()
        for seen in pool.map(functools.partial(outcome_of, kind), seeds, chunksize=10):
            total.update(seen)
    print(f"{len(seeds)} seeds:", dict(sorted(total.items())))
    sys.exit(bool(total["FAILED"]))


if __name__ == "__main__":
    main(Story)
