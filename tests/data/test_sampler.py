"""Each sample is trained on once an epoch, whatever happens to the workers."""

import collections
import contextlib
import itertools
import multiprocessing
import os
import random
import signal
import time

import numpy as np
import pytest

import swarmfill
from swarmfill import ConfigError, Sampler
from swarmfill.net.authority import throwaway_run
from tests.data.updates import pulled, update
from tests.ports import free_address


def share(sampler, rank, size):
    steps = range(sampler.state["inner_steps"])
    return [index for step in steps for index in sampler.batch(rank, size, step)]


@pytest.mark.parametrize("seed", range(100))
def test_each_sample_is_used_once_an_epoch_whoever_comes_goes_or_is_left_out(seed):
    dice = random.Random(seed)
    length, epochs, size = dice.randint(1, 150), dice.randint(1, 3), dice.randint(1, 9)
    options = {"shuffle": dice.random() < 0.8, "seed": seed, "inner_steps": dice.randint(1, 3)}
    sampler = Sampler(length, dice.randint(1, 7), epochs=epochs, **options)
    seen, missing = collections.Counter(), dice.random() * 0.7
    for _ in range(5000):
        if dice.random() < 0.3:
            size = dice.randint(1, 9)
        if dice.random() < 0.2:
            sampler = pulled(sampler)
        used = [rank for rank in range(size) if dice.random() > missing]
        seen.update(index for rank in used for index in share(sampler, rank, size))
        sampler.advance(update(size, used))
        assert min(seen[index] for index in range(length)) >= sampler.epoch
        if sampler.done:
            break
    assert sampler.done and sampler.epoch == epochs and not sampler.batch(0, 1)
    assert seen == dict.fromkeys(range(length), epochs)


@pytest.mark.parametrize("seed", range(40))
def test_a_fraction_of_an_epoch_ends_the_run_there_and_a_restore_may_go_on(seed):
    dice, seen = random.Random(seed), []
    length, sampler = dice.randint(1, 60), None
    for end in sorted(dice.sample(range(1, 3 * length + 1), 2)):
        before, sampler = sampler, Sampler(length, dice.randint(1, 7), epochs=end / length)
        if before:
            sampler.load_state_dict(sampler.resumed(before.state_dict()))
        while not sampler.done:
            size = dice.randint(1, 5)
            used = [rank for rank in range(size) if dice.random() > 0.3]
            seen += [index for rank in used for index in share(sampler, rank, size)]
            sampler.advance(update(size, used))
        counts = collections.Counter(seen)
        assert (len(seen), sampler.epoch) == (end, end // length) and not sampler.batch(0, 1)
        assert {counts[index] - end // length for index in range(length)} <= {0, 1}


@pytest.mark.parametrize("size", [2, 3, 7])
@pytest.mark.parametrize("nonfinite", [False, True])
def test_a_worker_that_is_always_late_or_broken_holds_no_sample_back(size, nonfinite):
    for bad in range(size):
        sampler, seen = Sampler(50, 2), []
        good = [rank for rank in range(size) if rank != bad]
        for _ in range(60):
            seen += [index for rank in good for index in sampler.batch(rank, size)]
            sampler.advance(update(size, good, [bad] if nonfinite else []))
        assert sampler.done and sorted(seen) == list(range(50))


@pytest.mark.parametrize("size", [1, 2, 5])
def test_a_sample_that_is_nan_everywhere_is_given_up_and_named(size, caplog):
    """Its program has had no short batch, so one other sample is left over."""
    sampler, seen = Sampler(200, 2, shuffle=False), []
    for _ in range(120):
        batches = [sampler.batch(rank, size) for rank in range(size)]
        failed = [rank for rank in range(size) if 7 in batches[rank]]
        used = [rank for rank in range(size) if rank not in failed]
        seen += [index for rank in used for index in batches[rank]]
        sampler.advance(update(size, used, failed))
    assert sampler.done and (sampler.skipped, sampler.owed) == (1, 1) and ": [7]" in caplog.text
    assert len(seen) == len({*seen} - {7}) == 198


def test_the_order_depends_on_the_seed_and_the_epoch_alone():
    first, second = Sampler(1000, 1000, epochs=2).forecast(0, 1)
    assert sorted(first) == sorted(second) == list(range(1000))
    other = Sampler(1000, 1000, seed=1).batch(0, 1)
    for order in (second, other, range(1000)):
        assert abs(np.corrcoef(first, order)[0, 1]) < 0.15
    assert abs(np.corrcoef(first[1:], first[:-1])[0, 1]) < 0.15
    # A checkpoint holds only a position, so the order may never change.
    assert first[:5] == [168, 444, 627, 360, 917]


def test_a_huge_data_set_needs_no_table():
    batch = Sampler(10**18, 1000, epochs=None).batch(159, 160)
    assert len(set(batch)) == 1000 and min(batch) >= 0 and 10**17 < max(batch) < 10**18


def test_the_forecast_is_what_an_undisturbed_group_gets():
    sampler = Sampler(100, 3, inner_steps=2, epochs=None)
    sampler.advance(update(4, [0, 3]))
    forecast = list(itertools.islice(sampler.forecast(1, 3), 20))
    batches = []
    for _ in range(10):
        batches += [sampler.batch(1, 3, step) for step in range(2)]
        sampler.advance(update(3, range(3)))
    assert batches == forecast


def test_bad_settings_are_named():
    for name, value in [("length", 0), ("batch_size", 1.5), ("epochs", 0), ("seed", -1)]:
        with pytest.raises(ConfigError, match=name):
            Sampler(**{"length": 5, name: value})
    sampler = Sampler(5)
    with pytest.raises(ValueError, match="no rank 2"):
        sampler.batch(2, 2)
    sampler.state.update(Sampler(6).state)
    with pytest.raises(ConfigError, match="same data set"):
        sampler.batch(0, 1)


LENGTH = 1501


def train(config, fate, pipe, everyone_is_in):
    """Each gradient is its batch's indices, so the state counts what the group really used."""
    sampler = Sampler(LENGTH, 2, epochs=None)
    state = {"data": sampler.state, "seen": np.zeros(LENGTH, np.int64), "last_epoch": None}

    def apply(update):
        for part in update.contributions:
            np.add.at(state["seen"], np.frombuffer(part, np.int64)[1:], 1)
        sampler.advance(update)
        if state["last_epoch"] is None and any(part[0] for part in update.contributions):
            state["last_epoch"] = sampler.state["epochs"] = sampler.epoch + 2

    if config.neighbors:
        worker = swarmfill.join(state, apply, config)
    else:
        worker = swarmfill.found(state, apply, config, reduction="gather")
    with worker:
        pipe.send(worker.address)
        turns = 0
        while not sampler.done:
            time.sleep(0.005)
            turns += everyone_is_in.is_set()
            batch = sampler.batch(worker.rank, worker.size)
            if turns == 10:
                if fate == "leaves":
                    return
                if fate == "is killed":
                    os.kill(os.getpid(), signal.SIGKILL)
                if fate == "flips a bit":
                    state["seen"][0] ^= 1 << 40
            if turns == 20 and fate == "overflows":
                worker.commit(None)
                continue
            mended = worker.statistics().reloads > 0 and fate == "flips a bit"
            worker.commit(np.array([mended and turns > 20, *batch], np.int64))
        pipe.send((state["seen"], state["last_epoch"]))


def test_real_workers_join_leave_die_and_reload(tmp_path):
    fates = ["leaves", "stays", "overflows", "flips a bit", "is killed"]
    keys = throwaway_run(tmp_path / "run", [f"w{index}" for index in range(len(fates))])
    context = multiprocessing.get_context("spawn")
    everyone_is_in, addresses, pipes, processes = context.Event(), [], [], []
    try:
        for fate, key in zip(fates, keys.values(), strict=True):
            config = swarmfill.Config(credentials=key, listen="127.0.0.1:0", neighbors=addresses[:])
            ours, theirs = context.Pipe()
            process = context.Process(target=train, args=(config, fate, theirs, everyone_is_in))
            process.start()
            processes.append(process)
            theirs.close()
            addresses.append(ours.recv())
            pipes.append(ours)
        everyone_is_in.set()
        for pipe in pipes[1:4]:
            assert pipe.poll(200)
            seen, epochs = pipe.recv()
            assert set(seen.tolist()) == {epochs}
    finally:
        for process in processes:
            process.kill()
            process.join()


def train_until_it_kills(config, pipe):
    sampler = Sampler(2000, 4, epochs=2, shuffle=False)
    state = {"data": sampler.state, "seen": np.zeros(2000, np.int64)}

    def apply(update):
        for part in update.contributions:
            np.add.at(state["seen"], np.frombuffer(part, np.int64), 1)
        sampler.advance(update)

    if config.neighbors:
        worker = swarmfill.join(state, apply, config)
    else:
        worker = swarmfill.found(state, apply, config, size=5, reduction="gather")
    with worker:
        while not sampler.done:
            batch = sampler.batch(worker.rank, worker.size)
            if 777 in batch:
                os.kill(os.getpid(), signal.SIGKILL)
            worker.commit(np.array(batch, np.int64) if batch else None)
        pipe.send((state["seen"], sampler.skipped, sampler.owed))


def test_real_workers_outlive_a_sample_that_kills_without_a_word(tmp_path):
    keys = throwaway_run(tmp_path / "run", list("abcde")).values()
    first = free_address()
    context, pipes, processes = multiprocessing.get_context("spawn"), [], []
    try:
        for key in keys:
            where = {"listen": "127.0.0.1:0", "neighbors": [first]} if pipes else {"listen": first}
            ours, theirs = context.Pipe()
            arguments = swarmfill.Config(credentials=key, **where), theirs
            processes.append(context.Process(target=train_until_it_kills, args=arguments))
            processes[-1].start()
            theirs.close()
            pipes.append(ours)
        results = []
        for pipe in pipes:
            assert pipe.poll(200)
            with contextlib.suppress(EOFError):
                results.append(pipe.recv())
        assert len(results) == 2
        for seen, *unused in results:
            assert np.flatnonzero(seen != 2).tolist() == [776, 777] and unused == [0, 4]
    finally:
        for process in processes:
            process.kill()
            process.join()
