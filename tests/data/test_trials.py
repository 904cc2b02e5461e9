"""A sample is given up only if it has failed apart from the other suspects, on a sound worker."""

import random

import pytest

from swarmfill import Sampler, Source
from tests.data.fleets import Fleet

NAMES = "lima/a", "lima/b", "lima/c", "oslo/d"


def on(word, *bad):
    return lambda _, batch: word if {*bad}.intersection(batch.located) else None


def clinic(size, own=600, **terms):
    web, clinical = Source(2400 * size, **terms), Source(own * size, labs=["oslo"], **terms)
    return Sampler({"web": web, "own": clinical}, size, shuffle=False)


@pytest.mark.parametrize(("size", "block"), [(3, 1), (8, 1), (8, 50), (64, 1)])
def test_a_fatal_sample_in_a_lab_with_one_worker_costs_only_itself(size, block):
    fleet = Fleet(clinic(size, block=block), NAMES)
    assert fleet.finish(on("dies", ("own", 60 * size + 1))) == (3000 * size - 1, 1, 0)
    assert fleet.deaths <= 7 + size.bit_length() and 1 not in fleet.sizes


def test_two_fatal_samples_in_one_lease_convict_no_other():
    fleet = Fleet(clinic(4, own=1500), NAMES)
    assert fleet.finish(on("dies", ("own", 241), ("own", 250))) == (3900 * 4 - 2, 2, 0)


@pytest.mark.parametrize("size", [4, 12])
@pytest.mark.parametrize(("held", "deaths"), [(2, 3), (2, 4), (20, 5), (20, 6)])
def test_a_few_deaths_on_one_sound_batch_cost_no_sample(size, held, deaths):
    fleet = Fleet(Sampler(1000 * size + 3, 4, shuffle=False), map(str, range(size)), held)
    unlucky = on("dies", ("data", 400))
    used = fleet.finish(lambda name, batch: fleet.deaths < deaths and unlucky(name, batch))
    assert used == (1000 * size + 3, 0, 0) and fleet.deaths == deaths


def test_nor_do_they_if_no_worker_is_replaced_since_the_epochs_end_brings_another_try():
    fleet = Fleet(Sampler(20_000, 4, shuffle=False), "abcdefghijkl", replaces=False)
    unlucky = on("dies", ("data", 400))
    used = fleet.finish(lambda name, batch: fleet.deaths < 5 and unlucky(name, batch))
    assert used == (20_000, 0, 0)


@pytest.mark.parametrize("size", [4, 2])
def test_a_batch_that_has_cost_its_workers_is_reported_and_waits_for_a_restore_with_company(
    size, caplog
):
    def sampler(size):
        return Sampler(2000, size, epochs=3, shuffle=False)

    fleet = Fleet(sampler(4), "abcdef", held=1, replaces=False)
    assert fleet.finish(on("dies", ("data", 400))) == (5994, 0, 6) and fleet.deaths == 3
    assert caplog.text.count("The data has ended, but for 6 samples") == 1
    alone = fleet.restored(sampler(size), "x")
    alone.finish(on("dies", ("data", 400)))
    assert not alone.deaths
    assert alone.restored(sampler(size), "yz").finish() == (6000, 0, 0)


@pytest.mark.parametrize("size", [3, 8, 32])
@pytest.mark.parametrize("names", ["a", "abcd"])
def test_a_sample_that_is_never_finite_takes_no_other_along(size, names):
    fleet = Fleet(Sampler(length := 4000 * size + 2, size, shuffle=False), names)
    assert fleet.finish(on("nan", ("data", 77), ("data", 78))) == (length - 2, 2, 0)
    assert 1 not in fleet.sizes


def test_a_program_whose_batches_are_all_full_gets_no_short_one():
    fleet = Fleet(Sampler(16_000, 8, shuffle=False), "abcd")
    bad = [("data", 100 * at) for at in range(1, 10)]
    assert fleet.finish(on("nan", *bad)) == (16_000 - 16, 9, 7) and fleet.sizes == {8}


def test_a_bad_filler_convicts_no_sound_sample():
    for other in range(300, 700, 13):
        fleet = Fleet(Sampler(1201, 4, shuffle=False), "ab", held=4)
        bad = {41, *range(other, other + 3)}
        fleet.finish(on("nan", *(("data", index) for index in bad)))
        unused = {*range(1201)} - {index for *_, index in fleet.seen}
        assert len(unused - bad) <= fleet.sampler.owed and fleet.sampler.skipped <= len(bad)


@pytest.mark.parametrize("own", [4, 24, 600])
def test_a_broken_workers_lab_keeps_its_samples_for_a_sound_one(own):
    fleet = Fleet(clinic(2, own), NAMES)
    used, skipped, owed = fleet.finish(
        lambda name, _: name == "oslo/d" and fleet.step > 4 and "nan"
    )
    assert (used + owed, skipped) == (4800 + 2 * own, 0) and owed
    assert fleet.restored(clinic(2, own), NAMES).finish() == (4800 + 2 * own, 0, 0)


def test_a_labs_only_worker_gets_past_a_long_stretch_of_bad_samples():
    sampler = Sampler({"web": Source(40), "own": Source(1000, labs=["oslo"])}, shuffle=False)
    bad = [("own", index) for index in range(100, 160)]
    used, skipped, owed = Fleet(sampler, NAMES).finish(on("nan", *bad))
    assert (used, skipped + owed) == (980, 60)


def test_a_spell_that_outlasts_all_patience_costs_no_sample():
    fleet = Fleet(Sampler(400, 4), "ab", held=1)
    assert fleet.finish(lambda *_: 10 < fleet.step < 600 and "nan") == (400, 0, 0)


@pytest.mark.parametrize("weight", [1, {at: 1 + at % 400 / 900 for at in range(0, 6000, 200)}])
def test_an_unreadable_sample_has_its_last_try_when_its_own_source_ends_its_epoch(weight):
    wiki = Source(60, weight=1, epochs=20) if weight == 1 else Source(1200, weight=weight)
    fleet = Fleet(Sampler({"web": Source(4800, weight=4), "wiki": wiki}, 4), NAMES, held=5)

    def fate(_, batch):
        pairs = zip(batch, batch.located, strict=True)
        return fleet.step < 250 and [at for at, (name, i) in pairs if name == "web" and i < 100]

    assert fleet.finish(fate) == (6000, 0, 0)


@pytest.mark.parametrize("size", [1, 3])
def test_a_fatal_sample_in_a_labs_last_data_costs_a_bounded_number_of_workers(size):
    """No replacement can get old there, so all deaths look like a spell of short lives."""
    sampler = Sampler({"web": Source(4), "own": Source(12 * size, labs=["oslo"])}, size)
    fleet = Fleet(sampler, NAMES)
    used, skipped, owed = fleet.finish(on("dies", ("own", 5)))
    assert used >= 4 + 11 * size and used + skipped + owed == 4 + 12 * size and fleet.deaths <= 20


def test_a_fatal_sample_is_proven_although_its_labs_data_ends_before_the_trial():
    assert Fleet(clinic(3, own=120), NAMES).finish(on("dies", ("own", 181)))[1] == 1


def test_a_lone_witness_gets_a_sole_suspect_apart_from_the_suspects_of_the_common_data():
    web, own = Source(600, weight=4, epochs=40), Source(1000, weight=1, labs=["oslo"])
    fleet = Fleet(Sampler({"web": web, "own": own}, 2, shuffle=False), NAMES, held=40, pace=5)
    assert fleet.finish(on("dies", ("own", 300)))[1] == 1 and fleet.deaths <= 8


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("word", "count"), [("nan", 60), ("dies", 6)])
def test_the_many_fillers_of_a_full_batch_convict_no_sound_sample(word, count, seed):
    length = 6400 if word == "nan" else 25_600
    bad = {*random.Random(seed).sample(range(6400), count)}
    fleet = Fleet(Sampler(length, 32, shuffle=False), "abcd", held=2)
    used, skipped, owed = fleet.finish(on(word, *(("data", index) for index in bad)))
    order, left = fleet.sampler.order, fleet.sampler.open_pool().take_all()
    kept = {index for *_, index in fleet.seen}.union(*map(order.samples, left))
    assert {*range(length)} - kept <= bad and skipped and used + skipped + owed == length
    assert fleet.sizes == {32} or word == "dies"


@pytest.mark.parametrize("size", [8, 4])
@pytest.mark.parametrize("word", ["nan", "dies"])
def test_a_suspect_that_waits_for_its_fillers_outlasts_a_restore(word, size):
    fleet, fate = Fleet(Sampler(8000, 8, shuffle=False), "abcd", held=2), on(word, ("data", 77))
    while not any(span.record.control for span in fleet.sampler.open_pool().quarantine):
        fleet.play(fate)
        assert fleet.step < 1000
    later = fleet.restored(Sampler(8000, size, shuffle=False), "wxyz")
    used, skipped, owed = later.finish(fate)
    assert skipped == 1 and used + owed == 7999 and 1 not in later.sizes


@pytest.mark.parametrize("old", [None, Source(400, weight=0)], ids=["dropped", "weightless"])
def test_a_last_try_does_not_wait_for_a_source_that_will_never_end_its_epoch(old):
    def sampler(old):
        return Sampler({"web": Source(400, weight=1), "old": old}, 8, epochs=None, shuffle=False)

    def fate(_, batch):
        return [at for at, own in zip(batch, batch.located, strict=True) if own == ("old", 7)]

    fleet = Fleet(sampler(Source(400, weight=1)), "ab", held=2)
    while not fleet.sampler.state["aside"]:
        fleet.play(fate)
    later = fleet.restored(sampler(old), "cd")
    for _ in range(100):
        later.play(fate)
    assert later.sampler.epoch >= 2 and all(later.seen["web", 0, at] == 1 for at in range(400))


def test_one_sources_bad_sample_does_not_use_up_the_tries_of_another_sources_samples():
    sources = {"web": Source(2400, weight=1), "wiki": Source(400, weight=1, epochs=6)}
    fleet, tries = Fleet(Sampler(sources, 8, shuffle=False), "ab", held=2), []

    def fate(_, batch):
        if ("wiki", 7) not in batch.located or batch.epochs["wiki"]:
            return None
        tries.append(fleet.step)
        if len(tries) == 3:  # A few of the other source's samples are away for this one read.
            return [at for at, (name, _) in zip(batch, batch.located, strict=True) if name == "web"]
        return [batch[batch.located.index(("wiki", 7))]]

    assert fleet.finish(fate) == (4799, 1, 0)


@pytest.mark.parametrize("word", ["nan", "dies"])
def test_two_bad_fillers_in_a_row_convict_no_sound_sample(word):
    """Each sample that is first dealt as the only filler beside 41 turns out to be bad."""
    fleet, bad, met = Fleet(Sampler(4001, 2, shuffle=False), "abcd", held=2), {40}, set()

    def fate(_, batch):
        if 41 in batch and len(bad) < 4:
            bad.update({*batch} - met - {41})
        met.update(batch)
        return word if bad & {*batch} else None

    fleet.finish(fate)
    left = map(fleet.sampler.order.samples, fleet.sampler.open_pool().take_all())
    assert len(bad) == 4 and 41 in {index for *_, index in fleet.seen}.union(*left)


@pytest.mark.parametrize("is_mixture", [False, True])
@pytest.mark.parametrize("word", ["dies", "nan"])
def test_the_batches_that_each_step_reads_do_not_grow_with_the_epochs(word, is_mixture):
    def sampler():
        sources = {"data": Source(80), "other": Source(20)}
        return Sampler(sources if is_mixture else 80, 4, epochs=40)

    fleet, fate = Fleet(sampler(), "abcdef", held=1, replaces=False), on(word, ("data", 7))
    while fleet.sampler.epoch < 35:
        fleet.play(fate)
    assert len(fleet.sampler.state["quarantine"]) < 15
    assert fleet.sampler.owed + fleet.sampler.skipped >= 35
    used, skipped, owed = fleet.restored(sampler(), "xyz").finish()
    assert used + skipped + owed == 40 * fleet.sampler.length and (word == "nan" or not owed)
