"""A new optimizer moves a converged model far more than an old one, and must not stop the run."""

import math
import random

import pytest

from swarmfill.outer.judging import judge
from swarmfill.outer.screening import History, Memory, Offered

ROUND = 12


class Run:
    """Each worker is given as its rate and the size of a round's offer."""

    def __init__(self, parts, dealt):
        self.memory, self.parts, self.dealt = Memory.of(parts), parts, dealt
        self.histories, self.steps, self.norms, self.conforming = {}, {}, {}, ""

    def rounds(self, count, workers, absent=()):
        """Gives those whose offers all counted in full in the last round, and those with any."""
        counted = [self.sync(at % self.parts, workers, absent) for at in range(count * self.parts)]
        return set.intersection(*counted[-self.parts :]), set.union(*counted)

    def sync(self, part, workers, absent):
        for name, (rate, _) in workers.items():
            history = self.histories.setdefault(name, History())
            for norm in self.norms.get(name, [1.0]) * (ROUND // self.parts):
                history.stepped(norm, rate, name in self.conforming)
            unsent = self.steps.get(name, [0] * self.parts)
            self.steps[name] = [each + ROUND // self.parts for each in unsent]
        for _ in range(10):
            claims = {name: self.claim(name, part, size) for name, (_, size) in workers.items()}
            screening = judge(self.memory, part, claims, absent, self.dealt)
            self.memory = Memory.of(self.parts, screening.memory.among({*workers, *absent}).plain())
            for name in workers:
                self.histories[name].forget_spike(screening, name, part)
            self.steps |= {name: [0] * self.parts for name in screening.held}
            if not screening.put_off:
                break
        assert not screening.put_off
        for name, claim in claims.items():
            self.steps[name][part] *= not claim.sent
        return {name for name, claim in claims.items() if claim.sent and not claim.clipped_to}

    def claim(self, name, part, size):
        steps, memory = self.steps[name][part], self.memory
        size *= math.sqrt(steps / ROUND) * (1 + part % 3)
        claim = self.histories[name].claim(part, Offered(size, steps) if steps else None)
        withheld = memory.defers(name) or (self.dealt and memory.holds(name))
        limit = memory.limit(name, part=part)
        return claim._replace(sent=bool(steps) and not withheld, clipped_to=limit * (limit < size))


@pytest.fixture(params=[(p, dealt) for p in (1, 4, 12) for dealt in (False, True)], ids=str)
def run(request):
    """It converged during its warm-up. At the full rate, a new optimizer would offer 100."""
    run = Run(*request.param)
    run.rounds(2, dict.fromkeys("abcde", (0.01, 2.0)))
    run.rounds(5, dict.fromkeys("abcde", (0.5, 1.0)))
    return run


@pytest.mark.parametrize("size", [10, 30, 100, 300])
@pytest.mark.parametrize("names", ["x", "xy"])
def test_the_replacements_of_all_trainers_count(run, size, names):
    run.rounds(1, workers := dict.fromkeys(names, (0.5, size)), absent="abcde")
    assert run.rounds(4, workers)[0] == {*names}


def test_so_does_the_last_trainer_after_a_spike_has_reset_its_optimizer(run):
    run.rounds(1, {"a": (0.5, 1e9)}, absent="bcde")
    assert run.rounds(4, {"a": (0.5, 100)})[0] == {"a"}


@pytest.mark.parametrize(
    "worker", [(5, 100), (0, 100), (0.5, 1e4)], ids=["a wrong rate", "SGD", "a lasting fault"]
)
def test_a_faulty_replacement_stays_held(run, worker):
    run.rounds(1, {"x": worker}, absent="abcde")
    assert not run.rounds(10, {"x": worker})[1]
    assert run.rounds(10, {"x": (worker[0], 1e5), "y": (0.5, 100)}) == ({"y"}, {"y"})


@pytest.mark.parametrize("olds", ["a", "abcde"])
def test_a_joiner_counts_beside_old_optimizers_and_is_excused_until_it_is_like_them(run, olds):
    old = dict.fromkeys(olds, (0.5, 1.0))
    run.rounds(1, old | {"x": (0.5, 100)})
    for size in [100] * 8 + [1] * 4:
        assert run.rounds(1, old | {"x": (0.5, size)})[0] == {*olds, "x"}
    assert "x" not in run.sync(0, old | {"x": (0.5, 100)}, ())
    assert run.rounds(4, old | {"x": (0.5, 100)})[0] == {*olds, "x"}


def test_one_with_a_wrong_rate_does_not(run):
    assert run.rounds(10, {"a": (0.5, 1), "x": (5, 100)}) == ({"a"}, {"a"})


def test_the_allowance_falls_with_the_runs_rate(run):
    run.rounds(5, dict.fromkeys("abcde", (0.005, 0.01)))
    run.rounds(1, {"x": (0.005, 100)}, absent="abcde")
    assert not run.rounds(10, {"x": (0.005, 100)})[1]


@pytest.mark.parametrize("seed", range(10))
def test_training_goes_on_however_the_old_workers_give_way_to_new_ones(run, seed):
    draw, workers = random.Random(seed), dict.fromkeys("abcde", (0.5, 1.0))
    for old in "abcde":
        del workers[old]
        if old == "e" or draw.random() < 0.4:
            workers[old.upper()] = 0.5, draw.uniform(50, 150)
        run.rounds(draw.randint(1, 3), workers, absent=old)
    assert run.rounds(6, workers)[0] == workers.keys()


@pytest.mark.parametrize("was_held", [False, True])
@pytest.mark.parametrize(("names", "rounds_alone"), [("x", 0), ("xy", 0), ("x", 10)])
def test_wild_workers_that_come_after_all_others_have_gone_are_held(
    run, was_held, names, rounds_alone
):
    sound, wild = dict.fromkeys("abcde", (0.5, 1.0)), dict.fromkeys(names, (500, 1000))
    run.rounds(1, sound | wild if was_held else sound)
    run.rounds(1, sound)
    if rounds_alone:
        run.rounds(rounds_alone, {"f": (0.5, 1.0)})
    run.memory = run.memory.among(())
    assert not run.rounds(10, wild)[1]
    assert run.rounds(10, {"z": (0.5, 100)})[0] == {"z"}


@pytest.mark.parametrize("name", ["e", "x"], ids=["an old worker", "a joiner"])
def test_bad_data_does_not_pass_for_a_new_optimizer(run, name):
    workers = dict.fromkeys("abcd", (0.5, 1.0)) | {name: (0.5, 100)}
    run.norms[name] = [100.0]
    assert run.rounds(10, workers)[1] == {*"abcd"}
    run.norms[name] = [1.0]
    assert run.rounds(4, workers)[0] == workers.keys()


def test_a_new_optimizer_may_make_its_own_later_gradients_large(run):
    workers = dict.fromkeys("abcde", (0.5, 1.0)) | {"x": (0.5, 100)}
    run.rounds(1, workers)
    run.norms["x"] = [100.0]
    assert run.rounds(8, workers)[0] == workers.keys()


@pytest.mark.parametrize("conforms", [False, True])
def test_a_replacements_first_rate_is_the_runs_only_if_it_has_the_runs_recipe(run, conforms):
    run.conforming = "abcde" + "x" * conforms
    run.rounds(1, dict.fromkeys("abcde", (0.5, 1.0)))
    run.rounds(1, {"x": (50, 100)}, absent="abcde")
    assert bool(run.rounds(10, {"x": (50, 100)})[1]) == conforms


def test_nor_is_a_rate_that_had_left_the_recipe_before_the_others_went(run):
    run.conforming, sound = "abcde", dict.fromkeys("abcde", (0.5, 1.0))
    run.rounds(1, sound)
    run.conforming = "abcd"
    run.rounds(4, sound | {"e": (50, 100)})
    run.rounds(1, {"e": (50, 100)}, absent="abcd")
    assert not run.rounds(10, {"e": (50, 100)})[1]
