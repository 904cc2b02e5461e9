"""What a worker's going says against the batches that it held."""

import itertools
import random
import struct
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import swarmfill
from swarmfill import Sampler, Update
from swarmfill.data import shuffle, spans
from swarmfill.data.lending import Lender, Report
from swarmfill.group.events import IN_ORDER
from swarmfill.net.authority import throwaway_run
from tests.data.updates import after_two_preemptions, pulled, restored, update


class Leases:
    """Workers that each get through `pace` batches in a step, and hold about `held`."""

    def __init__(self, sampler, names, held=15, pace=1):
        self.sampler, self.lender, self.names = sampler, Lender(sampler), list(names)
        self.held, self.pace, self.step, self.hung = held, pace, 0, set()

    def in_hand(self, name):
        self.sampler.lease = lease = self.lender.lease(name)
        return self.sampler.batch(0, 1, lease.first)

    def play(self, going=None, hangs=lambda batch: False):
        """`going` has the farewell of each worker that goes, or None if it is killed."""
        going, reports, self.step = going or {}, {}, self.step + 1
        staying = [name for name in self.names if name not in going]
        for name in staying:
            self.hung |= {name} if hangs(self.in_hand(name)) else set()
            lease = self.lender.lease(name)
            count = min(len(lease.batches), self.pace) * (name not in self.hung)
            reports[name] = Report(lease.number, lease.first + count)
        said = {name: each for name, each in going.items() if each is not None}
        ranks = {"ranks": tuple(range(len(staying))), "size": len(self.names)}
        update = Update(self.step, (*staying,), 1, b"", departed=(*going,), farewells=said, **ranks)
        self.names = staying
        self.lender.settle(update, reports, ending=self.hung, hung=self.hung)
        self.lender.lend(update, set(staying) - self.hung, self.held, self.held)


def unused(group):
    return group.sampler.skipped + group.sampler.owed


@pytest.mark.parametrize("farewell", [IN_ORDER, None], ids=["in order", "killed"])
def test_workers_that_go_by_chance_cost_no_sample_of_their_leases(farewell):
    for seed in range(25):
        dice, group = random.Random(seed), Leases(Sampler(10**6, 8), "abcde")
        second = dice.randrange(30, 50)
        goings = {20: "e", second: "d", second + dice.randrange(33, 50): "c"}
        for step in range(200):
            group.play({goings[step]: farewell} if step in goings else None)
        assert not unused(group), seed


def test_a_leave_in_good_order_holds_no_batch_back():
    group = Leases(Sampler(10**6, 8), "ab")
    group.play()
    group.play({"b": IN_ORDER})
    for _ in range(40):
        group.play()
    assert group.sampler.first_open() == 8 * 41


def test_batches_that_wait_leave_no_lease_short():
    group = Leases(Sampler(25_600, 64, epochs=8, inner_steps=20), "abcd", held=20, pace=20)
    for step in range(30):
        group.play({5: {"d": None}, 6: {"c": None}}.get(step))
        assert {len(group.lender.lease(name).batches) for name in group.names} == {20}, step


def test_a_sample_that_hangs_its_trainers_is_held_back_for_as_long_as_they_hang():
    group = Leases(Sampler(2000, 4, shuffle=False), "abcdef")
    for _ in range(3000):
        group.play(hangs=lambda batch: 1234 in batch)
    assert len(group.hung) == 2 and len(group.sampler.returned()) == 1
    for _ in range(300):
        group.play(dict.fromkeys(group.hung & {*group.names}), lambda batch: 1234 in batch)
    assert (len(group.hung), group.sampler.done, unused(group)) == (3, True, 2)
    assert (group.sampler.skipped, group.sampler.owed) == (0, 2)


@pytest.mark.parametrize("raises", [True, False])
def test_the_last_worker_is_spared_a_batch_that_has_cost_the_other(raises):
    group = Leases(Sampler(2400, 4, shuffle=False), "ab", held=1)
    while not (name := next((n for n in "ab" if 1000 in group.in_hand(n)), None)):
        group.play()
    group.play({name: group.in_hand(name).seed if raises else None})
    while group.sampler.state["next"] < 2400:
        assert 1000 not in group.in_hand(group.names[0])
        group.play()
    for _ in range(40):
        group.play()
    assert group.sampler.done and (group.sampler.skipped, group.sampler.owed) == (0, 4 * raises)


def test_an_exception_speaks_only_against_the_batch_in_hand():
    group = Leases(Sampler(2400, 4, shuffle=False), "abc")
    group.play()
    start = (batch := group.in_hand("c"))[0]
    group.play({"c": batch.seed})
    assert [each.start for each in group.sampler.returned() if each.record.lost] == [start]


def test_one_death_makes_no_batchs_samples_be_worked_out(monkeypatch):
    sampler, names = Sampler(10**9, 32, inner_steps=5), list("abcd")
    monkeypatch.setattr(shuffle, "shuffled", None)
    for step in range(5):
        dead = {names.pop(): 3} if step == 1 else {}
        ranks = {"ranks": tuple(range(len(names))), "size": len(names) + len(dead)}
        sampler.advance(Update(step, (*names,), 1, b"", absent=dead, departed=(*dead,), **ranks))
    assert sampler.state["next"] == 32 * 5 * 17


def test_no_number_in_the_programs_own_note_puts_a_batch_back():
    sampler = Sampler(2000)
    for tokens in range(2000):
        sampler.advance(
            Update(0, ("a",), 1, b"", (), (0,), 1, notes={0: struct.pack("<q", tokens)})
        )
    assert sampler.done and not sampler.skipped


def test_a_batch_is_put_back_whatever_surrounds_its_note():
    sampler = Sampler(1)
    note = b"own" + sampler.put_back() + b"own"
    sampler.advance(Update(0, ("a",), 1, b"", (), (0,), 1, notes={0: note}))
    assert not sampler.done


def test_a_joiner_is_told_once_of_each_setting_that_the_runs_replaces(caplog):
    joiner = Sampler(100, 2)
    joiner.load_state_dict(pulled(Sampler(100, 32)).state)
    assert len(joiner.batch(0, 1)) == len(joiner.batch(0, 1)) == 32
    assert caplog.text.count("batch_size = 2, and takes on the run's 32") == 1


def exit_after_an_error():
    try:
        raise OSError
    except OSError:
        sys.exit(1)


@pytest.mark.parametrize(
    ("end", "said"),
    [
        (lambda: 0, {"b": IN_ORDER}),
        (sys.exit, {"b": IN_ORDER}),
        (lambda: 1 / 0, {}),
        (exit_after_an_error, {}),
    ],
)
@pytest.mark.parametrize("vouched", [True, False], ids=["with no batch in hand", "unknown"])
def test_every_apply_learns_whether_a_worker_left_in_good_order(tmp_path, end, said, vouched):
    keys, seen = throwaway_run(tmp_path, "ab"), []

    def config(name, *neighbors):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)

    def visit():
        with swarmfill.join({}, lambda _: None, config("b", founder.address)) as worker:
            while not worker.commit([1.0]).used:
                pass
            try:
                end()
            finally:
                if vouched:
                    worker.bid_farewell(None)

    with swarmfill.found({}, seen.append, config("a")) as founder, ThreadPoolExecutor() as pool:
        pool.submit(visit)
        while not (seen and seen[-1].departed):
            founder.commit([1.0])
    assert seen[-1].farewells == (said if vouched else {})


def test_the_last_worker_present_gets_no_batch_of_one_that_may_be_leaving():
    sampler = Sampler(400, 4, shuffle=False)
    held = sampler.batch(0, 2)
    for step in range(1, 60):
        sampler.advance(Update(step, ("b",), 1, b"", ranks=(1,), size=2, absent={"a": 0}))
        assert held not in (sampler.batch(0, 2), sampler.batch(1, 2))
    sampler.advance(Update(60, ("a", "b"), 1, b"", ranks=(0, 1), size=2))
    assert held in (sampler.batch(0, 2), sampler.batch(1, 2))


def after_a_batch_was_spared(seed):
    """One of a pair has raised an exception, and the other has finished that epoch alone."""
    group = Leases(Sampler(400, 4, epochs=6, seed=seed), "ab", held=3)
    group.play()
    batch = group.in_hand("b")
    group.play({"b": batch.seed})
    while not group.sampler.owed:
        group.play()
    return group, batch


@pytest.mark.parametrize("seed", range(10))
def test_a_batch_that_was_only_kept_from_the_last_worker_returns_with_company(seed):
    (group, batch), used = after_a_batch_was_spared(seed), []
    group.names.append("c")
    while not group.sampler.done:
        held = [group.in_hand(name) for name in group.names]
        used += [(each.epoch, index) for each in held for index in each if index in batch]
        group.play()
    assert sorted(used) == sorted((epoch, index) for epoch in range(6) for index in batch)
    assert not unused(group)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("stay", [3, 60, 10**6])
def test_such_a_batch_never_costs_the_last_worker_and_three_in_all(seed, stay):
    (group, batch), deaths = after_a_batch_was_spared(seed), 0
    for step in range(700):
        if step % 100 == 0 and len(group.names) == 1:
            group.names.append(f"new {step}")
        dying = [name for name in group.names if batch[0] in group.in_hand(name)]
        assert dying != group.names
        leaving = dict.fromkeys(group.names[1:] if step % 100 == stay else (), IN_ORDER)
        group.play(dict.fromkeys(dying) or leaving)
        deaths += len(dying)
    assert group.sampler.done and 1 + deaths <= 3


@pytest.mark.parametrize("seed", range(5))
def test_the_last_worker_trains_on_all_but_the_owed_samples_and_a_restore_makes_up_for_those(seed):
    group, seen = Leases(Sampler(400, 4, epochs=6, seed=seed), "ab", held=3), Counter()

    def finish():
        while not group.sampler.done:
            seen.update((b.epoch, i) for b in map(group.in_hand, group.names) for i in b)
            epoch = group.sampler.epoch
            group.play()
            assert group.sampler.epoch >= epoch

    group.play()
    batch = group.in_hand("b")
    seen.update((0, index) for index in group.in_hand("a"))
    group.play({"b": batch.seed})
    finish()
    everything = dict.fromkeys(itertools.product(range(6), range(400)), 1)
    assert {index for _, index in everything.keys() - seen.keys()} == {*batch}
    assert (group.sampler.owed, group.sampler.skipped, group.sampler.epoch) == (24, 0, 6)
    group = Leases(restored(group.sampler.state, Sampler(400, 4, epochs=6, seed=seed)), "cd")
    finish()
    assert seen == everything and not unused(group)


@pytest.mark.parametrize("seed", range(20))
def test_two_preemptions_cut_no_batch_in_half(seed):
    dice, group = random.Random(seed), Leases(Sampler(8000, 8), "abcdef", held=24)
    first = dice.randrange(20, 60)
    goings = {first: "f", first + dice.randrange(10, 34): "e"}
    for step in range(400):
        assert {len(group.in_hand(name)) for name in group.names} <= {0, 8}
        group.play({goings[step]: None} if step in goings else None)
    assert group.sampler.done and not unused(group)


@pytest.mark.parametrize("size", [4, 5, 6, 9])
@pytest.mark.parametrize("held", [1, 15])
@pytest.mark.parametrize("raises", [True, False])
def test_halves_never_end_all_workers_of_a_loop_that_needs_full_batches(size, held, raises):
    group = Leases(Sampler(16_000, 8, shuffle=False), "abcdefghi"[:size], held)
    for _ in range(2500):
        hands = {name: group.in_hand(name) for name in group.names}
        dying = {name: b for name, b in hands.items() if 9000 in b or 0 < len(b) < 8}
        assert len(dying) < len(hands)
        group.play({name: batch.seed if raises else None for name, batch in dying.items()})
    assert group.sampler.done and 0 < unused(group) <= (8 if raises or held == 1 else 32)


def beside_two_fatal_samples(gap, raises):
    """Five workers meet them so many batches apart. The last must not die."""
    group = Leases(Sampler(12_000, 8, shuffle=False), "abcde", held=1)
    outlasts(group, {800, 800 + 8 * gap}, raises)
    assert unused(group) <= 16


def outlasts(group, fatal, raises=True):
    while not group.sampler.done and group.step < 5000:
        hands = {name: group.in_hand(name) for name in group.names}
        dying = {name: b.seed if raises else None for name, b in hands.items() if fatal & {*b}}
        assert len(dying) < len(hands)
        group.play(dying)
    assert group.sampler.done


def holders_of(group, evidence, least=1):
    leases = {name: group.lender.lease(name).batches for name in group.names}
    return {
        name
        for name, cases in leases.items()
        if any(getattr(c.record, evidence) >= least for c in cases)
    }


def test_the_last_worker_leaves_out_a_batch_that_raised_and_was_lent_while_it_had_company():
    group = Leases(Sampler(2000, 4), "abc", held=10)
    group.play()
    batch = group.in_hand("c")
    group.play({"c": batch.seed})
    while not (holders := holders_of(group, "raised")):
        group.play()
    group.play(dict.fromkeys({*"ab"} - holders, IN_ORDER))
    outlasts(group, {batch[0]})
    assert (group.sampler.skipped, group.sampler.owed) == (0, 4)


@pytest.mark.parametrize("gap", [1, 4, 8])
def test_one_exception_spares_the_last_worker_whoever_else_has_died(gap):
    outlasts(Leases(Sampler(1200, 8, shuffle=False), "abc", held=1), {800, 800 + 8 * gap})


@pytest.mark.parametrize("held", [4, 10])
def test_a_sample_that_raises_is_not_lent_in_two_epochs_batches_at_once(held):
    for sample in range(0, 202, 3):
        outlasts(Leases(Sampler(202, 4, epochs=3), "abc", held), {sample})


@pytest.mark.parametrize("held", [10, 20])
def test_the_last_worker_leaves_a_sample_that_has_raised_out_of_another_epochs_batch(held):
    for sample in range(202):
        outlasts(Leases(Sampler(202, 4, epochs=3), "ab", held), {sample})


def test_a_batch_whose_samples_the_last_worker_does_not_hold_still_waits_for_company():
    group = Leases(Sampler(400, 4, epochs=2), "ab", held=3)
    group.play()
    group.play({"b": group.in_hand("b").seed})
    for step in range(300):
        group.names += ["c"] * (step == 20)
        group.play()
    assert group.sampler.done and not unused(group)


@pytest.mark.parametrize("gap", [3, 10, 20, 40, 80])
def test_a_batch_on_which_two_workers_raised_spares_the_last_whoever_else_has_died(gap):
    beside_two_fatal_samples(gap, raises=True)


def test_a_leased_batch_that_silently_takes_too_much_memory_is_trained_on_in_halves():
    group = Leases(Sampler(16_000, 8, shuffle=False), "abcdefgh")
    for _ in range(1500):
        hands = {name: group.in_hand(name) for name in group.names}
        group.play({name: None for name, b in hands.items() if 9000 in b and len(b) > 4})
    assert group.sampler.done and not unused(group)


@pytest.mark.parametrize("broken", ["xxxxxx", "xyzxyz"])
def test_machines_that_crash_on_any_batch_cost_no_sample(broken):
    """Within a round of DiLoCo only newcomers are lent batches."""
    group = Leases(Sampler(8000, 8, inner_steps=100), "abc", held=100, pace=100)
    group.play(), group.play()
    group.pace = 0
    for name in broken:
        group.names.append(name)
        group.play()
        group.play({name: group.in_hand(name).seed})
    group.pace = 100
    for _ in range(60):
        group.play()
    assert group.sampler.done and not unused(group)


def test_a_machine_that_goes_on_crashing_beside_one_other_costs_only_its_first_batch():
    group = Leases(Sampler(8000, 8), "a", held=3)
    for step in range(1300):
        group.names += ["x"] * (step % 50 == 10 and step < 500)
        batch = group.in_hand("x")
        group.play({"x": batch.seed} if batch else None)
    assert group.sampler.done and unused(group) <= 8


@pytest.mark.parametrize("size", [3, 4, 5, 6, 8])
@pytest.mark.parametrize(("held", "pace"), [(15, 1), (30, 1), (20, 20)])
@pytest.mark.parametrize("place", [150, 500, 1500])
def test_a_sample_that_kills_silently_never_ends_the_last_worker(size, held, pace, place):
    sampler = Sampler(8 * (place + 4 * size * held + 200), 8, shuffle=False, inner_steps=held)
    group = Leases(sampler, "abcdefgh"[:size], held, pace)
    while not sampler.done and group.step < 5000:
        coming = {name: group.lender.lease(name).batches[:pace] for name in group.names}
        dying = [n for n in coming if any(c.start <= 8 * place < c.stop for c in coming[n])]
        assert dying != group.names
        group.play(dict.fromkeys(dying))
    assert sampler.done and size - len(group.names) <= 6


def test_a_broken_machine_costs_no_sample_before_any_other_is_proven():
    group = Leases(Sampler(8000, 8, inner_steps=100), "abc", held=100, pace=0)
    for _ in range(6):
        group.names.append("x")
        group.play()
        group.play({"x": group.in_hand("x").seed})
    assert not group.sampler.skipped


def test_the_leases_that_a_restore_takes_back_take_little_room():
    group = Leases(Sampler(10**8, 8), map(str, range(160)), held=125)
    group.play(), group.play()
    restored, joiner = Sampler(10**8, 8), Sampler(10**8, 8)
    restored.load_state_dict(restored.resumed(group.sampler.state_dict()))
    joiner.load_state_dict(sent := restored.state_dict())
    assert spans.total(restored.returned()) == 20_000 and joiner.state == restored.state
    assert len(repr(sent)) < 20_000


def play_stalls(group, sample, steps):
    """A trainer that gets the sample hangs for some steps, and then dies. Gives how many did."""
    dies_at = {}
    for _ in range(steps):
        for name in group.names:
            if sample in group.in_hand(name):
                dies_at.setdefault(name, group.step + 3)
        assert dies_at.keys() < {*dies_at, *group.names}, "the last worker has it"
        dying = {name: None for name in group.names if dies_at.get(name) == group.step}
        group.play(dying, lambda batch: sample in batch)
    return len(dies_at)


@pytest.mark.parametrize("held", [3, 8, 15])
def test_a_death_counts_although_its_batch_is_in_another_lease_by_then(held):
    group = Leases(Sampler(1200, 4, shuffle=False), "abc", held)
    assert play_stalls(group, 400, 600) == 2 and group.sampler.done


@pytest.mark.parametrize("seed", range(5))
def test_an_owed_sample_that_stalls_before_it_kills_costs_few_workers_in_all(seed):
    (group, batch), deaths = after_a_batch_was_spared(seed), 1
    for name in "cdefghijkl":
        group.names += [name] * (len(group.names) == 1)
        while not group.sampler.done and len(group.names) == 2:
            if holder := next((n for n in group.names if batch[0] in group.in_hand(n)), None):
                group.play(hangs=lambda each: batch[0] in each)
                group.play({holder: None})
                deaths += 1
            group.play()
    assert group.sampler.done and deaths == 3 and not group.sampler.skipped
    parked = [span for span in group.sampler.open_pool().quarantine if span.record.parked]
    assert any(
        span.record.owed and batch[0] in group.sampler.order.samples(span) for span in parked
    )


def test_a_founders_own_batches_count_the_samples_that_they_left_out():
    group = Leases(Sampler(400, 4, shuffle=False), "a")
    group.sampler.state["fatal"] = [1, 5, 30]
    group.play()
    group.lender.adopt("a", group.lender.lease("a").number, 3, ())
    for _ in range(200):
        group.play()
    assert group.sampler.done and group.sampler.skipped == 3


def finished(group):
    while not group.sampler.done:
        group.play()
    return group.sampler.skipped, group.sampler.owed


def test_an_exception_of_one_of_a_pair_that_no_sample_caused_costs_no_sample():
    group = Leases(Sampler(400, 4), "ab", held=1)
    group.play()
    group.play({"b": group.in_hand("b").seed})
    for _ in range(200):
        group.play()
    assert (group.sampler.done, group.sampler.skipped, group.sampler.owed) == (True, 0, 4)
    group.names.append("c")
    group.play()
    assert finished(group) == (0, 0)


def test_exceptions_that_no_sample_caused_cost_the_last_of_four_workers_no_sample():
    group = Leases(Sampler(400, 4), "abcd", held=1)
    for name in "bcd":
        group.play()
        group.play({name: group.in_hand(name).seed})
    for _ in range(200):
        group.play()
    assert (group.sampler.done, group.sampler.skipped, group.sampler.owed) == (True, 0, 12)
    assert finished(Leases(restored(group.sampler.state, Sampler(400, 4)), "xy")) == (0, 0)


def test_two_preemptions_in_a_group_of_three_cost_no_sample():
    sampler = after_two_preemptions()
    assert (sampler.done, sampler.skipped, sampler.owed) == (True, 0, 4)
    sampler, seen = restored(sampler.state, Sampler(2000, 4, shuffle=False)), []
    while not sampler.done:
        seen += sampler.batch(0, 2) + sampler.batch(1, 2)
        sampler.advance(update(2, [0, 1]))
    assert sorted(seen) == [1000, 1001, 1002, 1003]


def test_two_samples_that_kill_silently_leave_a_state_from_which_the_run_can_be_finished():
    """Their deaths look like preemptions, so the last worker tries them. It has a rescue file."""
    settings, fatal = (12_000, 8), {800, 960}
    group = Leases(Sampler(*settings, shuffle=False), "abcde", held=1)
    while len(group.names) > 1:
        group.play({name: None for name in group.names if fatal & {*group.in_hand(name)}})
    rescued = restored(group.sampler.state_dict(), Sampler(*settings, shuffle=False))
    outlasts(group := Leases(rescued, "vwxyz", held=1), fatal, raises=False)
    assert unused(group) <= 16


@pytest.mark.parametrize("size", [3, 5])
def test_the_copies_of_a_silently_fatal_sample_in_short_epochs_do_not_excuse_each_other(size):
    """The leases span epochs, and each worker that dies is replaced at once."""
    for seed in range(4):
        sampler = Sampler(150, 4, epochs=6, seed=seed, inner_steps=4)
        fresh, deaths = (f"w{number}" for number in itertools.count()), Counter()
        group = Leases(sampler, itertools.islice(fresh, size), held=12, pace=4)
        while not sampler.done:
            dying = {
                name: "on trial" if batch.record.trial else "before"
                for name in group.names
                for batch in group.lender.lease(name).batches[: group.pace]
                if 77 in sampler.order.samples(batch)
            }
            group.play(dead := dict.fromkeys(dying))
            group.names += itertools.islice(fresh, len(dead))
            deaths.update(dying.values())
        assert deaths["before"] <= 12 and deaths["on trial"] <= 4, (seed, deaths)
        left = map(sampler.order.samples, sampler.open_pool().quarantine)
        assert not sampler.state["fatal"] and sum(77 in each for each in left) == 6
        assert not sampler.skipped and sampler.owed <= 12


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


def test_a_sample_that_is_banned_after_it_was_trained_on_is_not_counted_as_skipped():
    group = Leases(Sampler(400, 4), "ab")
    group.play()
    group.sampler.state["fatal"] = group.in_hand("a")[:1]
    group.play()
    assert finished(group) == (0, 0)


def test_bad_batches_that_make_all_workers_look_broken_hold_up_no_fresh_one():
    sampler, bad = Sampler(1203, 8, shuffle=False), {80, 88}
    for _ in range(120):  # The sound batches take 76 steps.
        failed = [rank for rank in range(2) if bad & {*sampler.batch(rank, 2)}]
        used = [rank for rank in range(2) if rank not in failed]
        sampler.advance(update(2, used, failed), applied=bool(used))
    assert sampler.done and (sampler.skipped, sampler.owed) == (2, 0)


def test_a_dozen_unlucky_deaths_convict_no_leased_batch_while_many_others_die():
    group, names = Leases(Sampler(10**6, 4, shuffle=False), "abcde"), map(str, itertools.count())
    deaths = 0
    while deaths < 13:
        leases = {name: group.lender.lease(name).batches for name in group.names}
        unlucky = [n for n, held in leases.items() if any(each.start == 1200 for each in held)]
        going = unlucky or group.names[-1:] * (group.step % 8 == 7)
        group.play(dict.fromkeys(going))
        group.names += [next(names) for _ in going]
        deaths += len(unlucky)
        assert not group.sampler.skipped and group.step < 2000


@pytest.mark.parametrize("seed", range(3))
def test_company_never_gets_an_owed_batch_of_one_sample(seed):
    """BatchNorm refuses it, which would end the newcomer."""
    for steps_alone in range(40, 140, 3):
        group, seen = Leases(Sampler(400, 8, epochs=4, seed=seed), "ab", held=1), Counter()
        group.play()
        seen.update((0, index) for index in group.in_hand("a"))
        group.play({"b": group.in_hand("b").seed})
        while not group.sampler.done:
            group.names += ["c"] * (group.step == steps_alone)
            for batch in map(group.in_hand, group.names):
                seen.update((batch.epoch, index) for index in batch)
                assert len(batch) != 1, steps_alone
            group.play()
        assert seen == dict.fromkeys(itertools.product(range(4), range(400)), 1)


def test_bad_batches_at_the_end_of_the_data_are_settled_after_a_few_failures():
    sampler, bad, seen = Sampler(1203, 8), set(range(0, 1203, 93)), set()
    for _ in range(200):  # The sound batches take 76 steps.
        failed = [rank for rank in range(2) if bad & {*sampler.batch(rank, 2)}]
        used = [rank for rank in range(2) if rank not in failed]
        seen.update(*(sampler.batch(rank, 2) for rank in used))
        sampler.advance(update(2, used, failed), applied=bool(used))
    assert sampler.done and (sampler.skipped, sampler.owed) == (len(bad) - 2, 4)
    left = map(sampler.order.samples, sampler.open_pool().quarantine)
    assert seen.union(bad, *left) == {*range(1203)}
