"""Only a bad sample is ever given up, and it costs few workers."""

import collections
import itertools
import random

import numpy as np
import pytest

from swarmfill import ConfigError, Sampler, Update
from tests.data.updates import pulled, restored


class Group:
    """Plays updates to a sampler, and counts what was trained on without asking it."""

    def __init__(self, sampler, size):
        self.sampler, self.seen, self.deaths = sampler, collections.Counter(), 0
        self._names = (f"w{number}" for number in itertools.count())
        self.members = list(itertools.islice(self._names, size))
        self._silent = {}

    def join(self):
        self.members.append(next(self._names))

    @property
    def alive(self):
        return [name for name in self.members if name not in self._silent]

    def step(self, fate=lambda name, batch: None, applied=True):
        """A fate is None, a word, a list of unreadable samples, or the steps until an eviction."""
        sampler, size = self.sampler, len(self.members)
        used, nonfinite, declared, notes, absent = {}, {}, [], {}, {}
        for rank, name in enumerate(self.members):
            steps = range(sampler.state["inner_steps"])
            share = [sampler.batch(rank, size, at) for at in steps]
            fates = [fate(name, b) if b and name not in self._silent else None for b in share]
            if deaths := [each for each in fates if isinstance(each, int)]:
                self._silent[name], self.deaths = deaths[0], self.deaths + 1
            if name in self._silent or "late" in fates:
                absent[name] = rank
            elif fates in (["nan"], ["overflow"]) or "spoils" in fates:
                nonfinite[name] = rank
                declared += [name] if fates != ["nan"] else []
            else:
                used[name], notes[rank] = rank, b""
                for at, (batch, each) in enumerate(zip(share, fates, strict=True)):
                    if isinstance(each, list):
                        notes[rank] += sampler.put_back(at, samples=each)
                    elif each:
                        notes[rank] += sampler.put_back(at, faulty=each == "nan")
                    elif applied:
                        self.seen.update((batch.epoch, index) for index in batch)
        departed = tuple(name for name, left in self._silent.items() if not left)
        self._silent = {name: left - 1 for name, left in self._silent.items() if left}
        self.members = [name for name in self.members if name not in departed]
        ranks = {"ranks": tuple(used.values()), "nonfinite_ranks": tuple(nonfinite.values())}
        more = {"declared": tuple(declared), "notes": notes, "absent": absent, "departed": departed}
        update = Update(0, tuple(used), 1, b"", size=size, nonfinite=(*nonfinite,), **ranks, **more)
        sampler.advance(update, applied=applied)

    def finish(self, fate=lambda name, batch: None):
        for _ in range(20_000):
            if self.sampler.done:
                return self.missed()
            self.step(fate)
            assert self.alive, "the run is gone"
        raise AssertionError("it never ends")

    def missed(self):
        """The epoch and index of each sample that was not trained on. None may have been twice."""
        sampler = self.sampler
        wanted = set(itertools.product(range(sampler.state["epochs"]), range(sampler.length)))
        assert set(self.seen.values()) <= {1} and self.seen.keys() <= wanted
        assert len(wanted) - len(self.seen) == sampler.skipped + sampler.owed
        return sorted(wanted - self.seen.keys())


@pytest.mark.parametrize("seed", range(120))
def test_each_sound_sample_is_used_once_an_epoch_through_every_kind_of_fault(seed):
    dice = random.Random(seed)
    length, size = dice.randint(20, 600), dice.randint(2, 8)
    settings = {"epochs": dice.randint(1, 2), "seed": seed, "inner_steps": dice.choice([1, 1, 3])}
    group = Group(Sampler(length, dice.randint(1, 9), **settings), size)
    unreadable = set(dice.sample(range(length), dice.randint(0, 2)))
    preempting, lateness, warm_up = dice.random() * 0.1, dice.random() * 0.2, dice.randint(0, 40)

    def fate(name, batch):
        if dice.random() < preempting and len(group.alive) > 1:
            return dice.choice([0, 0, 3])
        if dice.random() < lateness:
            return "late"
        if bad := sorted(unreadable.intersection(batch)):
            return bad
        return "overflow" if step < warm_up or dice.random() < 0.05 else None

    for step in range(5000):  # noqa: B007
        if len(group.alive) < size and dice.random() < 0.5:
            group.join()
        if dice.random() < 0.1:
            group.sampler = pulled(group.sampler)
        if dice.random() < 0.02:
            settings |= {"seed": dice.randrange(2), "shuffle": dice.random() < 0.7}
            settings |= {"inner_steps": dice.choice([1, 3]), "epochs": dice.choice([2, 3])}
            settings["epochs"] = max(settings["epochs"], group.sampler.state["epochs"])
            fresh = Sampler(length, dice.randint(1, 9), **settings)
            group.sampler = restored(group.sampler.state, fresh)
        group.step(fate, applied=dice.random() > 0.05)
        if group.sampler.done:
            break
    epochs = range(group.sampler.state["epochs"])
    assert group.missed() == sorted(itertools.product(epochs, unreadable))


@pytest.mark.parametrize("size", [1, 4])
@pytest.mark.parametrize("first_power", [16, 32, 100])
def test_a_loss_scale_that_comes_down_costs_no_sample(size, first_power):
    group, power = Group(Sampler(200, 4), size), first_power
    while not group.sampler.done:  # Batches differ in the scale that they can bear.
        before, dealt = len(group.seen), [group.sampler.batch(rank, size) for rank in range(size)]
        group.step(lambda _, batch, power=power: "overflow" if power > batch[0] % 13 else None)
        power -= len(group.seen) - before < sum(map(len, dealt))
    assert group.missed() == []


@pytest.mark.parametrize("inner_steps", [1, 4])
def test_most_workers_being_broken_costs_no_sample(inner_steps):
    group = Group(Sampler(300, 2, inner_steps=inner_steps), 6)
    assert group.finish(lambda name, _: "nan" if name < "w4" else None) == []


@pytest.mark.parametrize("inner_steps", [1, 4])
@pytest.mark.parametrize("word", ["nan", "overflow", "spoils"])
def test_a_batch_that_is_never_finite_is_narrowed_down(inner_steps, word):
    group = Group(Sampler(1001, 16, inner_steps=inner_steps, shuffle=False), 3)
    missed = group.finish(lambda _, batch: word if 77 in batch else None)
    if (word, inner_steps) == ("nan", 1):
        assert (missed, group.sampler.skipped, group.sampler.owed) == ([(0, 77)], 1, 0)
    else:  # These take longer, so no filler is left for the last pair.
        assert (missed, group.sampler.skipped, group.sampler.owed) == ([(0, 76), (0, 77)], 0, 2)


@pytest.mark.parametrize("seed", range(40))
def test_a_pass_ends_however_its_bad_batches_fail(seed):
    dice = random.Random(seed)
    length = dice.randint(1, 40)
    group = Group(Sampler(length, dice.randint(1, 8), seed=seed), dice.randint(1, 4))
    words = {dice.randrange(length): dice.choice(["nan", "overflow"]) for _ in range(3)}
    missed = group.finish(lambda _, batch: next(filter(None, map(words.get, batch)), None))
    assert {(0, index) for index in words} <= set(missed)


def test_batches_stay_whole_for_a_program_that_has_no_short_one():
    group = Group(Sampler(80, 8, shuffle=False), 3)
    assert len(group.finish(lambda _, batch: "nan" if 9 in batch or len(batch) < 8 else None)) == 8


@pytest.mark.parametrize("size", [3, 6, 40])
@pytest.mark.parametrize("bad", [0, 777, 3999])
@pytest.mark.parametrize("silence", [0, 5])
@pytest.mark.parametrize("inner_steps", [1, 4])
def test_a_sample_that_kills_costs_three_workers_in_all_epochs(
    size, bad, silence, inner_steps, caplog
):
    group = Group(Sampler(4000, 8, epochs=2, shuffle=False, inner_steps=inner_steps), size)
    missed = group.finish(lambda _, batch: silence if bad in batch else None)
    assert group.deaths <= 3 and {(0, bad), (1, bad)} <= set(missed)
    assert len(missed) <= 2 * 8 * inner_steps
    assert "are owed" in caplog.text and not group.sampler.skipped


def test_a_batch_that_is_too_large_for_the_memory_is_trained_on_in_halves():
    group = Group(Sampler(4000, 8, shuffle=False), 6)
    assert group.finish(lambda _, batch: 0 if 777 in batch and len(batch) > 4 else None) == []
    assert group.deaths == 2


@pytest.mark.parametrize("seed", range(30))
def test_a_wave_of_preemptions_that_leaves_one_worker_costs_no_sample(seed):
    dice = random.Random(seed)
    group = Group(Sampler(3000, 4), size := dice.randint(3, 12))
    for _ in range(dice.randrange(750 // size - size)):
        group.step()
    while len(group.alive) > 1:
        victim = dice.choice(group.alive)
        group.step(lambda name, _, victim=victim: dice.choice([0, 4]) if name == victim else None)
    assert group.finish() == []


@pytest.mark.parametrize("size", [2, 3, 8])
@pytest.mark.parametrize("left", [1, 40])
def test_a_spell_in_which_no_gradient_is_finite_costs_no_sample(size, left):
    group = Group(Sampler(4 * size * (10 + left), 4), size)
    for step in range(40):
        group.step(lambda *_, step=step: "nan" if step >= 10 else None)
    assert group.finish() == []


def test_a_batch_that_is_only_slow_is_kept():
    group, tries = Group(Sampler(400, 4, shuffle=False), 4), iter(range(10, -1, -1))
    assert group.finish(lambda _, batch: "late" if 9 in batch and next(tries) else None) == []


def test_a_note_of_the_programs_own_changes_nothing():
    for note in (b"hello", b"\xba", b"\xba\0\0\0\0\1\xff"):
        sampler = Sampler(1)
        sampler.advance(Update(0, ("a",), 1, b"", (), (0,), 1, notes={0: note}))
        assert sampler.done


def test_an_unchanged_program_resumes_exactly_and_says_nothing(caplog):
    group = Group(Sampler(100, 3, epochs=2), 3)
    group.step(lambda name, _: {"w0": "nan", "w1": 0}.get(name))
    group.sampler.state["epochs"] = 5  # As its `apply` may.
    assert restored(group.sampler.state, Sampler(100, 3, epochs=2)).state == group.sampler.state
    assert not caplog.text


def test_a_restore_takes_new_settings_and_a_join_takes_the_runs(caplog):
    group = Group(Sampler(80, 8), 2)
    group.finish()
    group.sampler = pulled(restored(group.sampler.state, Sampler(80, 4, epochs=3)))
    assert "epochs = 3" in caplog.text and "batch_size = 4" in caplog.text
    assert len(group.sampler.batch(0, 1)) == 4 and group.sampler.epoch == 1
    assert group.finish() == [] and len(group.seen) == 240
    assert restored(group.sampler.state, Sampler(80, 4, epochs=2)).done


def test_a_run_that_is_restored_with_fewer_epochs_soon_after_deaths_ends():
    for seed in range(600):
        draw, group = random.Random(seed), Group(Sampler(40, 4, epochs=100, seed=seed), 4)
        for _ in range(draw.randrange(4, 30)):
            fates = {draw.choice(group.members): 0} if draw.random() < 0.4 else {}
            group.step(lambda name, _, fates=fates: fates.get(name))
            if fates:
                group.join()
        epochs = group.sampler.epoch + 1
        group.sampler = restored(group.sampler.state, Sampler(40, 4, epochs=epochs, seed=seed))
        group.seen = collections.Counter({k: n for k, n in group.seen.items() if k[0] < epochs})
        group.finish()


def test_a_restore_onto_another_data_set_starts_at_its_beginning(caplog):
    group = Group(Sampler(80, 8), 2)
    group.step()
    assert restored(group.sampler.state, Sampler(50, 8)).state == Sampler(50, 8).state
    assert "first epoch" in caplog.text
    with pytest.raises(ConfigError, match="not a Sampler's state"):
        restored({"weights": np.float32(1)}, Sampler(50))


@pytest.mark.parametrize("load", [restored, lambda old, new: new.load_state_dict(old) or new])
def test_a_state_that_counted_shares_goes_on_with_the_same_batches(load, caplog):
    """The state and the batches are as the first release with a sampler gave them."""
    old = {
        "length": 23,
        "batch_size": 3,
        "epochs": 2,
        "seed": 5,
        "inner_steps": 2,
        "steps": 2,
        "next_share": 5,
        "returned": {1: ["w1"], 4: []},
        "skipped": 0,
    }
    batches = [
        [[8, 5, 3], [4, 9, 1], [21, 10, 18], [14, 9, 8], [12, 4, 1], [11, 20]],
        [[3, 2, 15], [19, 5, 6], [7, 22, 13], [0, 17, 16]],
    ]
    sampler = load(old, Sampler(23, 3, epochs=2, seed=5, inner_steps=2))
    assert [list(sampler.forecast(rank, 2)) for rank in range(2)] == batches
    assert (sampler.epoch, sampler.skipped, caplog.text) == (0, 0, "")
