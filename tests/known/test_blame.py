"""Where the group cannot tell bad data from bad luck, and its choice can be the wrong one."""

import pytest

from swarmfill import Sampler
from swarmfill.group.events import IN_ORDER
from swarmfill.worker.bans import Bans
from tests.worker.test_blame import Leases, beside_two_fatal_samples, holders_of, outlasts
from tests.worker.test_sampler import update


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The last worker is spared it.")
def test_an_exception_of_one_of_a_pair_that_no_sample_caused_costs_no_sample():
    group = Leases(Sampler(400, 4), "ab", held=1)
    group.play()
    group.play({"b": group.in_hand("b").seed})
    for _ in range(200):
        group.play()
    assert (group.sampler.done, group.sampler.skipped) == (True, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The deaths look like preemptions.")
def test_two_samples_that_kill_silently_spare_the_last_of_five_workers():
    beside_two_fatal_samples(20, raises=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A lease is not taken back for it.")
def test_the_last_worker_gives_back_a_suspect_that_it_was_lent_while_it_had_company():
    group = Leases(Sampler(4000, 4), "abcd", held=2)
    group.play()
    fatal = group.in_hand("d")[0]
    while len(group.names) > 2:
        group.play({name: None for name in group.names if fatal in group.in_hand(name)})
    while not (holders := holders_of(group, "lost", 2)):
        group.play()
    group.play(dict.fromkeys({*group.names} - holders, IN_ORDER))
    outlasts(group, {fatal}, raises=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Bans count as of the report.")
def test_a_sample_that_is_banned_after_it_was_trained_on_is_not_counted_as_skipped():
    group = Leases(Sampler(400, 4), "ab")
    group.play()
    Bans(group.sampler.state).ban(group.in_hand("a")[:1])
    group.play()
    assert group.sampler.skipped == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The last worker is spared them.")
def test_exceptions_that_no_sample_caused_cost_the_last_of_four_workers_no_sample():
    group = Leases(Sampler(400, 4), "abcd", held=1)
    for name in "bcd":
        group.play()
        group.play({name: group.in_hand(name).seed})
    for _ in range(200):
        group.play()
    assert (group.sampler.done, group.sampler.skipped) == (True, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Their workers look broken.")
def test_bad_batches_at_the_end_of_the_data_are_given_up_after_a_few_failures():
    sampler, bad = Sampler(1203, 8), set(range(0, 1203, 93))
    for _ in range(400):  # The sound batches take 76 steps.
        failed = [rank for rank in range(2) if bad & {*sampler.batch(rank, 2)}]
        used = [rank for rank in range(2) if rank not in failed]
        sampler.advance(update(2, used, failed), applied=bool(used))
    assert sampler.done
