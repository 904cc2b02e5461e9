"""The only trainer of a run that has had several is compared with the run's last rounds."""

import numpy as np
import pytest

from swarmfill.outer.excuses import Excuse, Excuses
from swarmfill.outer.judging import judge
from swarmfill.outer.screening import Claim, History, Memory, Offered
from tests.outer.lockstep import Lockstep
from tests.outer.tallies import SQUARES

PARTS = 6
PASTS = {
    "left alone in its first round": ["ad", "d", "d"],
    "after one offer": ["d"],
    "never in company": ["d"] * 2 * PARTS,
    "a survivor": ["ad"] * 2 * PARTS,
}
each_past = pytest.mark.parametrize("past", PASTS.values(), ids=list(PASTS))


class Run:
    def __init__(self, groups=(), size=1.0, dealt=True, **claimed):
        self.memory, self.syncs, self.dealt = Memory.of(PARTS), 0, dealt
        self.go_on(groups, size, **claimed)

    def go_on(self, groups, size=1.0, **claimed):
        for names in groups:
            assert not self.sync(names, size, **claimed).put_off
        return self

    def sync(self, names, size, **claimed):
        offer = Offered(size, 24)
        claims = dict.fromkeys(names, Claim(offer, True, offer, **claimed))
        screening = judge(self.memory, self.syncs % PARTS, claims, dealt=self.dealt)
        self.memory = Memory.of(PARTS, screening.memory.among(names).plain())
        self.syncs += not screening.put_off
        return screening


def after(past):
    return Run(["abc"] * 3 * PARTS + past)


@each_past
def test_its_outsized_offer_is_held(past):
    screening = after(past).sync("d", 400.0)
    assert screening.put_off and screening.held == screening.named == {"d": 400.0}


@each_past
def test_it_gets_those_batches_back_at_once_and_so_follows_a_new_rate(past):
    """Otherwise each fresh batch would be held as well, up to the end of the epoch."""
    run = after(past)
    run.sync("d", 400.0)
    assert run.memory.checkers(["d", "a holder"], fresh=True).usual == {"d"}
    run.go_on("d", 400.0, vouched=8 * 400.0).go_on("d" * 2 * PARTS, 400.0)


@each_past
def test_those_batches_excuse_no_far_larger_offer(past):
    run = after(past)
    run.sync("d", 400.0)
    assert run.sync("d", 1e6, vouched=8 * 400.0).held


def test_otherwise_a_newcomer_checks_no_batch_before_it_is_trusted():
    run = after(["d"])
    assert not run.memory.checkers("d", fresh=True).usual
    run.sync("d", 400.0)
    assert not run.go_on("d").memory.checkers("d", fresh=True).usual


def test_nor_once_it_is_held_beside_others():
    run = after(["d"])
    run.sync("d", 400.0)
    large = Offered(400.0, 24)
    memory = judge(run.memory, 1, {"d": Claim(large, True, large)}, absent="ef").memory
    assert memory.holds("d") and not memory.checkers("def", fresh=True).usual


@each_past
def test_a_warm_up_counts(past):
    run = after(past)
    for count in range(4 * PARTS):
        run.go_on("d", 2.0**count)


@pytest.mark.parametrize(
    ("rate", "size", "counts"),
    [(0.5, 100.0, True), (0.5, 1e4, False), (5.0, 100.0, False), (0.0, 100.0, False)],
    ids=["a new optimizer", "a fault", "a wrong rate", "SGD"],
)
@pytest.mark.parametrize("dealt", [True, False])
def test_it_takes_over_a_converged_run_with_a_part_that_hardly_moves(rate, size, counts, dealt):
    run = Run(["abc"] * PARTS, 100.0, dealt, rate=0.5).go_on(["abc"] * 4 * PARTS, rate=0.5)
    run.go_on("d", rate=rate)
    assert run.sync("d", size, rate=rate).put_off != counts


def test_the_optimizer_that_it_resets_after_a_wild_step_has_a_new_ones_allowance():
    run = Run(["abc"] * PARTS, 100.0, False, rate=0.5).go_on(["abc"] * 4 * PARTS, rate=0.5)
    assert run.go_on("a", rate=0.5).sync("a", 1e6, rate=0.5).held
    run.go_on("a" * PARTS, 100.0, rate=0.5)


def test_a_run_that_never_had_two_trainers_is_not_checked():
    Run("a" * 3 * PARTS + "d").go_on("d", 400.0)


def test_nor_is_one_that_a_single_worker_founds_again():
    run = after([])
    run.memory = run.memory.among(()).refounded(None)
    run.go_on("d").go_on("d", 400.0)


def test_having_had_company_in_an_older_checkpoint_lets_nobody_check_batches():
    standing = ["d", 1, False, False, 0, 0.0, 0, 2, False, False, True, False]
    memory = Memory.of(PARTS, {"medians": [[1.0, 24]] * PARTS, "standings": [standing]})
    assert not memory.refounded(None).checkers("d", fresh=True).usual


class Unsampled(Lockstep):
    """The survivor of a group with no sampler. A function gives each step's size."""

    def __init__(self, parts, stride, overlap):
        self.sizes_by_step, self.steps = lambda _: 1, 0
        super().__init__(None, "abc", parts, stride, overlap)
        self.go_on(3 * parts)
        self.sync(going=dict.fromkeys("bc"))
        self.go_on(parts + 1)

    def step_size(self, player, batch):
        self.steps += 1
        return self.sizes_by_step(self.steps)

    def go_on(self, syncs):
        for _ in range(syncs):
            self.sync()

    def squares_added(self, sizes, rounds):
        before, self.sizes_by_step, self.steps = self.state.weights[:, SQUARES].copy(), sizes, 0
        self.go_on(rounds * self.state.schedule.parts + 1)
        return self.state.weights[:, SQUARES] - before


each_schedule = pytest.mark.parametrize(
    "schedule", [(4, 1, 1), (4, 1, 0), (6, 3, 2), (2, 20, 1), (24, 1, 1)], ids=str
)


@each_schedule
def test_without_a_sampler_a_wild_step_stays_out_and_the_steps_after_it_count(schedule):
    group = Unsampled(*schedule)
    for _ in range(3):  # An earlier one excuses no later one.
        added = group.squares_added(lambda step: 50_000 if step == 2 else 1, rounds=4)
        assert 0 < min(added) <= max(added) < 1000


@each_schedule
@pytest.mark.parametrize("factor", [10, 400, 50_000])
def test_without_a_sampler_a_lasting_new_rate_soon_counts_in_full(schedule, factor):
    group = Unsampled(*schedule)
    group.squares_added(lambda _: factor, rounds=3)
    added = group.squares_added(lambda _: factor, rounds=2)
    assert min(added) >= 2 * group.state.schedule.inner_steps * factor**2


@each_schedule
def test_without_a_sampler_a_warm_up_loses_nothing(schedule):
    group = Unsampled(*schedule)
    size = group.state.schedule.inner_steps
    group.squares_added(lambda step: 2 ** (step // size), rounds=8)
    trained = group.players["a"].trained
    group.squares_added(lambda _: 2**8, rounds=2)
    assert not trained & ~group.in_every_weight()


def test_without_a_sampler_a_second_wild_step_in_the_same_round_stays_out_too():
    added = Unsampled(24, 1, 1).squares_added(lambda step: 50_000 if step in (2, 9) else 1, 3)
    assert max(added) < 1000


@each_schedule
@pytest.mark.parametrize("factor", [20, 60, 500])
def test_without_a_sampler_a_rare_large_batch_loses_nothing(schedule, factor):
    group = Unsampled(*schedule)
    group.squares_added(lambda step: factor if step % 60 == 3 else 1, rounds=20)
    trained = group.players["a"].trained
    group.squares_added(lambda _: 1, rounds=2)
    assert not trained & ~group.in_every_weight()


@each_schedule
@pytest.mark.parametrize("cause", ["gradient", "rate"])
@pytest.mark.parametrize("wild_at", [63, 64, 70, 100])
def test_large_batches_excuse_no_wild_step_beside_them(schedule, cause, wild_at):
    group = Unsampled(*schedule)
    if cause == "rate":
        group.gradient_and_rate = lambda size: (1, size) if size == 50_000 else (size, 1)
    sizes = {3: 500, 33: 500, 62: 500, wild_at: 50_000}
    added = group.squares_added(lambda step: sizes.get(step, 1), rounds=40)
    assert max(added) < 1e6


@each_schedule
def test_a_large_step_that_its_gradient_does_not_explain_stays_out(schedule):
    group = Unsampled(*schedule)
    group.gradient_and_rate = lambda _: (1, 1)
    assert max(group.squares_added(lambda step: 400 if step == 2 else 1, rounds=4)) < 1000


@pytest.mark.parametrize("schedule", [(4, 12, 1), (1, 48, 1), (2, 250, 1), (1, 500, 1)], ids=str)
@pytest.mark.parametrize("factor", [12, 20, 400])
@pytest.mark.parametrize("first", [3, 30, 480])
def test_without_a_sampler_a_lasting_rise_of_the_gradients_loses_nothing(schedule, factor, first):
    group = Unsampled(*schedule)
    rounds = 2 + first // group.state.schedule.inner_steps
    group.squares_added(lambda step: factor if step >= first else 1, rounds)
    trained = group.players["a"].trained
    group.squares_added(lambda _: factor, rounds=2)
    assert not trained & ~group.in_every_weight()


class Claimant:
    """A survivor with SGD and one part, whose gradients are vectors."""

    def __init__(self, steps):
        self.steps, self.history, self.excuses = steps, History(), Excuses()
        self.memory, self.usual = Memory.of(1), np.eye(steps)
        assert all(self.counts(self.usual, names) for names in ["ab"] * 3 + ["a"] * 3)

    def counts(self, gradients, names="a", size=None):
        excuse = Excuse()
        for norm in np.linalg.norm(gradients, axis=1).tolist():
            excuse = excuse.plus(self.excuses.of_step(None, norm, 1.0))
        offer = Offered(size or float(np.linalg.norm(gradients.sum(0))), self.steps)
        claim = self.history.claim(0, offer, excuse.size, excuse.steep)._replace(sent=True)
        screening = judge(self.memory, 0, dict.fromkeys(names, claim), dealt=False)
        self.memory = screening.memory.among(names)
        if not screening.held:
            self.history.counted(0, offer.size, vouched=False)
        return not screening.held


@pytest.mark.parametrize("steps", [48, 500, 2000])
@pytest.mark.parametrize("factor", [1, 5, 20, 500])
@pytest.mark.parametrize("first", [0.0, 0.5, 0.95])
def test_sound_batches_that_all_point_one_way_count(steps, factor, first):
    trainer = Claimant(steps)
    gradients = trainer.usual.copy()
    gradients[int(first * steps) :] = factor * gradients[0]
    assert trainer.counts(gradients) and trainer.counts(factor * trainer.usual[[0] * steps])


@pytest.mark.parametrize("steps", [48, 500])
def test_gradients_of_uneven_sizes_excuse_little_more_than_their_sum(steps):
    trainer = Claimant(steps)
    gradients = trainer.usual * np.resize([1, 1, 1, 5], steps)
    assert all(trainer.counts(gradients) for _ in range(3))
    assert not trainer.counts(gradients, size=2 * gradients.sum())


def test_a_slow_explosion_of_the_gradients_stays_out():
    """No gradient is far over the median of the last few."""
    trainer = Claimant(500)
    assert not trainer.counts(trainer.usual * np.geomspace(1, 50_000, 500))
