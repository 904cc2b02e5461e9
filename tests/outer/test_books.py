"""The streaming trainer's books, played from seeds and in the cases that those have found."""

import inspect
import logging
import math
import textwrap

import pytest

from swarmfill import Sampler
from swarmfill.data import parts, resuming
from swarmfill.outer import books, offers
from swarmfill.outer.books import Books
from swarmfill.outer.header import Header
from swarmfill.outer.outbox import Outbox
from tests.outer.lockstep import Lockstep
from tests.outer.mixed_stories import MixedStory
from tests.outer.reserve_stories import ReserveStory
from tests.outer.stories import WILD, Story
from tests.outer.tallies import NANS


@pytest.fixture(autouse=True)
def quiet(caplog):
    caplog.set_level(logging.ERROR, "swarmfill")


@pytest.mark.parametrize("seed", range(100))
def test_each_sample_reaches_each_weight_once(seed):
    Story(seed).play()


@pytest.mark.parametrize("seed", range(100, 130))
def test_so_it_does_in_a_longer_run_of_more_workers(seed):
    Story(seed, most_samples=400, most_epochs=3, most_workers=6).play()


@pytest.mark.parametrize("seed", range(60))
def test_each_sample_of_a_changing_mixture_reaches_each_weight_once_and_stays_in_its_lab(seed):
    MixedStory(seed).play()


@pytest.mark.parametrize("seed", range(8))
def test_so_it_does_while_the_workers_have_reserves(seed):
    ReserveStory(seed).play()


FAULTS = {
    "a reload keeps its lease": (Outbox.reloaded, "self.give_up_lease()", "pass"),
    "a new life keeps its lease": (Outbox.__init__, "self.give_up_lease()", "pass"),
    "copies outlast their lease": (Outbox.draft, "sends and self.is_leased", "sends"),
    "a restart keeps its copies": (Outbox.cancel, "self.staged.clear()", "pass"),
    "a copy lacks its last shift": (Outbox.open_syncs, "collected +", "1 + collected +"),
    "a late copy's work is forgotten": (Outbox._pass_on, "elif staged:", "elif False:"),
    "a lost lease's steps are kept": (Books.merge, "borrower.has_begun", "False"),
    "a part is taken to have a batch": (Books.trained, "batch.mask if", "-bool(batch.mask) if"),
    "a step skips too far": (Books._follow_group, "_idle_steps, last)", "_idle_steps, 1 << 30)"),
    "a drain waits for no work": (Books.is_drained, "each.pending or ", ""),
    "a batch reaches a part twice": (parts.reached, "if mask >> part & 1", "if False"),
    "new parts are taken for the old": (resuming.cut_anew, "texts[0] == text", "True"),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_the_stories_catch_a_planted_fault(fault, monkeypatch):
    """They are the seeds that pass above."""
    function, old, new = FAULTS[fault]
    source, found = textwrap.dedent(inspect.getsource(function)), {}
    assert source.count(old) == 1
    planted = "from __future__ import annotations\n" + source.replace(old, new)
    exec(planted, {**function.__globals__}, found)
    monkeypatch.setattr(function, "__code__", found[function.__name__].__code__)
    with pytest.raises(AssertionError, match=r"twice|takes back|is lost|lost work|step|never ends"):
        for seed in range(100):
            Story(seed).play()


def run_to_the_end(group):
    while not all(each.books.finished for each in group.players.values()):
        assert group.step < 3000, "the run never ends"
        group.sync()


@pytest.mark.parametrize("wakes_at", range(10, 20))
@pytest.mark.parametrize("stride", [2, 3])
def test_a_worker_that_pauses_near_the_end_has_the_others_last_step(wakes_at, stride):
    group = Lockstep(Sampler(20), "ab", stride=stride)
    while group.step < wakes_at:
        group.sync(paused="b" if group.step >= 3 else "")
    run_to_the_end(group)
    first, second = (each.books.step for each in group.players.values())
    assert first == second == books.inner_step(group.state, group.state.schedule)


def test_steps_that_the_group_never_heard_of_are_not_the_last():
    group = Lockstep(Sampler(8), "a")
    player = group.players["a"]
    while not player.box.news.finished:
        group.sync()
    player.books.step += 3  # As on a lease that had ended, while its sync thread was behind.
    player.books.merge()
    assert player.books.step == 8


@pytest.mark.parametrize("has_merged", [False, True])
def test_a_reload_of_an_unfinished_run_takes_back_the_news_of_the_end(has_merged):
    group = Lockstep(Sampler(8), "a")
    player, earlier = group.players["a"], group.state.saved()
    while not player.box.news.finished:
        group.sync()
    if has_merged:
        player.books.merge()
    group.state.load(earlier)
    player.reload()
    player.books.merge()
    assert not player.books.finished


def test_a_shift_that_arrives_just_before_a_restart_is_not_added_after_it():
    group = Lockstep(None, "ab")
    assert group.sync() == {"a", "b"}
    player = group.players["a"]
    player.live[:, NANS] = 1
    player.books.count(Header(spoiled=True), resting=False)
    player.books.merge()
    assert (player.live == group.state.weights).all()


def test_a_handover_before_the_first_step_adds_none():
    group = Lockstep(None, "a")
    group.drains = group.step + 1
    group.sync(paused="a")
    while not group.is_drained:
        group.sync()
    assert group.state.syncs and books.inner_step(group.state, group.state.schedule) == 0


def test_work_is_pending_while_it_is_on_its_way_back_from_a_missed_sync():
    group = Lockstep(None, "ab", parts=1, stride=4)
    group.sync(paused="ab")
    late = group.players["b"]
    group.sync(left_out="b")
    late.box.tell(late.box.header._replace(pending=False), True, late.books.unsent)
    late.books.merge()
    assert late.books.has_unsent and late.box.draft(1, True, False)[0].pending


def left_out_for(rounds, step_size=1):
    """Gives the work of `c` that never counts after that, and those that are held back."""
    group, held = Lockstep(None, "abc"), set()
    for _ in range(3 * 4):
        group.sync()
    group.step_size = lambda each, _: step_size if each.name == "c" else 1
    for _ in range(rounds * 4):
        assert group.sync(absent="c") == {"a", "b"}
    trained, group.step_size = group.players["c"].trained, lambda *_: 1
    for _ in range(3 * 4):
        group.sync()
        held |= group.state.memory.held
    return trained & ~group.in_every_weight(), held


@pytest.mark.parametrize("rounds", [7, 9, 100])
def test_work_counts_however_long_the_syncs_have_gone_without_it(rounds):
    assert left_out_for(rounds) == (0, set())


def test_a_long_absence_does_not_excuse_a_wild_offer(monkeypatch):
    assert left_out_for(100, step_size=20)[1] == {"c"}
    monkeypatch.setattr(offers, "_MOST_ROUNDS_EXCUSED", 1000)
    assert not left_out_for(100, step_size=20)[1]


def test_a_drain_that_was_called_off_does_not_end_the_next():
    group = Lockstep(None, "a", parts=2, stride=4)
    group.sync()
    group.drains, player = group.step, group.players["a"]
    while not group.is_drained:
        group.sync()
    group.drains, group.is_drained, step = 0, False, player.books.step
    while player.books.step == step or player.waits:
        next(player.trainer)
    group.drains = group.step
    while not group.is_drained:
        group.sync()
    assert not player.trained & ~group.in_every_weight()


def test_a_departure_does_not_make_up_for_a_worker_that_a_drain_has_not_heard():
    group = Lockstep(None, "abc")
    group.sync(paused="bc")
    group.drains, unheard = group.step, group.players.pop("a")
    for _ in range(4):
        group.sync()
    assert unheard.books.has_unsent and not group.is_drained
    assert not group.players["b"].books.is_drained(group.now, size=2)


def test_a_batch_that_ruins_the_weights_at_a_rounds_end_is_blamed():
    group = Lockstep(Sampler(8), "a", parts=1, overlap=0)
    group.step_size = lambda _, batch: math.inf if (0, 3) in batch else 1
    run_to_the_end(group)
    assert (group.lacking(1), group.sampler.skipped) == ({(0, 3)}, 1)


def test_a_bad_batch_is_given_up_although_the_only_other_worker_is_held():
    group = Lockstep(Sampler(60, shuffle=False), "ab")
    group.step_size = lambda each, batch: None if (0, 59) in batch else WILD ** (each.name == "b")
    run_to_the_end(group)
    assert (group.lacking(1), group.sampler.skipped) == ({(0, 59)}, 1)


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_a_rare_sample_counts_although_its_batch_has_failed_once(names):
    group, sizes = Lockstep(Sampler(90, shuffle=False), names), iter([None])
    group.step_size = lambda _, batch: next(sizes, WILD) if (0, 50) in batch else 1
    run_to_the_end(group)
    assert not group.lacking(1)


@pytest.mark.parametrize("has_counted", [False, True])
def test_a_pull_without_a_sampler_costs_no_work_and_counts_none_twice(has_counted):
    """The worker never hears of the step that had its last offer. `decide` checks for doubles."""
    group = Lockstep(None, "ab", parts=3, stride=2)
    for _ in range(4):
        group.sync()
    pulling = group.players.pop("b")
    while not pulling.waits:
        next(pulling.trainer)
    pulling.give()
    group.players["a"].give()
    assert ("b" in group.decide([group.players["a"], *[pulling] * has_counted]).contributors) is (
        has_counted
    )
    group.players["a"].apply()
    group.players["a"].pass_on()
    for _ in range(5):
        group.sync()
    trained = pulling.trained
    assert trained & ~group.in_every_weight()
    pulling.reload()
    group.players["b"] = pulling
    for _ in range(3 * 3):
        group.sync()
    assert not trained & ~group.in_every_weight()


@pytest.mark.parametrize("sampler", [None, Sampler(1000, 1)], ids=["no sampler", "sampler"])
def test_a_drain_gives_up_on_an_absent_worker_only_if_its_batches_are_dealt_again(sampler):
    group = Lockstep(sampler, "abc")
    for _ in range(6):
        group.sync()
    group.drains, late = group.step, group.players["c"]
    for _ in range(60):
        group.now += 1
        group.sync(absent="c")
    assert group.is_drained == bool(sampler)
    while not group.is_drained:
        group.sync()
    assert sampler or not late.trained & ~group.in_every_weight()


@pytest.mark.parametrize("cause", ["a lost lease", "a rest"])
def test_a_commit_that_is_no_step_leaves_no_gap_between_step_and_position(cause):
    """The syncs that a worker waits for when it leaves go by its position."""
    group = Lockstep(Sampler(1000, 1), "ab", parts=2, stride=4, overlap=3)
    for _ in range(3):
        group.sync()
    ahead = group.players["b"]
    if cause == "a lost lease":
        ahead.box.give_up_lease()
    else:
        ahead.books.count(Header(rests=True), resting=True)
    for _ in range(6):
        group.sync(paused="a")
    assert ahead.books.position == ahead.books.step > 20
