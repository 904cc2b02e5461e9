"""What a streaming worker's join asks of the members, and what a damaged member may give it."""

import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import file_store
from swarmfill.roots import Seals
from swarmfill.transfer.serve import pool
from swarmfill.transfer.store import HostStore
from swarmfill.worker.saving import backup
from tests.torch.schemes.streaming import Run, Trainer, assert_equal_states, counts, wait_for
from tests.torch.support import bits, replicated

PARTS = 6


class Wide(Trainer):
    """Each of its parts is a part group of its own, and its first layer is frozen."""

    def __init__(self, seed=0):
        torch.manual_seed(seed)
        model = nn.Sequential(*(nn.Linear(384, 384) for _ in range(5)))
        model[0].requires_grad_(False)
        super().__init__(model, inner_steps=PARTS)

    def step(self, worker, factor=1.0):
        self.model(torch.ones(1, 384)).square().mean().backward()
        return worker.commit()

    def part(self, number):
        return self.replica.state.tensors[f"synced.{number}"]


@pytest.fixture
def hashed(monkeypatch):
    """Gives the bytes of each hash that was taken of a trainer's state, but not of a copy."""
    scans, scan = [], HostStore.scan

    def noted(store, ranges, copies=None):
        if copies is None and (size := sum(each.size for each in ranges)):
            buffers = store.memory(range(len(store._buffers)))
            scans.append(({np.frombuffer(each, np.uint8).ctypes.data for each in buffers}, size))
        return scan(store, ranges, copies)

    monkeypatch.setattr(HostStore, "scan", noted)
    # Frozen weights are hashed in turn at every step, with or without a joiner.
    monkeypatch.setattr(Seals, "_patrol", lambda *_: None)
    return lambda trainer: [size for held, size in scans if trainer.part(0).data_ptr() in held]


def test_a_join_makes_no_member_hash_anything(configs, hashed):
    first, second, third = trainers = [Wide(seed) for seed in range(3)]
    with first.replica.found(configs[0]):
        founded = len(hashed(first))
        assert founded, "a founder seals its state"
        with second.replica.join(configs[1]):
            joined = len(hashed(second))
            with third.replica.join(configs[2]):
                assert hashed(first)[founded:] == hashed(second)[joined:] == []
                frozen_bytes = sum(each.nbytes for each in third.model[0].parameters())
                assert sum(hashed(third)) == frozen_bytes, "the rest is hashed as it arrives"
                assert_equal_states(*trainers)


def test_nor_does_the_joiners_first_offer(configs, hashed):
    founder, joiner = Wide(), Wide(1)
    with Run() as run:
        founder.step(first := founder.replica.found(configs[0]))  # That hashes its frozen weights.
        run.start(founder, first)
        founded = len(hashed(founder))
        worker = run.join(joiner, configs[1])
        joiner.until(worker, counts("w1"))
        run.start(joiner, worker)
    assert max(hashed(founder)[founded:], default=0) <= founder.part(0).nbytes + 4
    assert_equal_states(founder, joiner)


def flip(trainer):
    """While the momentum is zero, the next sync would round any lower bit away."""
    trainer.part(3).view(torch.int16)[1, 70_000] ^= 0x4000


def test_a_bit_that_has_flipped_in_a_donor_does_not_reach_a_joiner(configs, caplog):
    """The trainers stay idle, unless the joiner has to wait for the founder's repair."""
    first, second, third = (Wide(seed) for seed in range(3))
    has_joined = threading.Event()

    def commit_if_awaited():
        wait_for(lambda: has_joined.is_set() or "for a busy member" in caplog.text)
        if is_awaited := not has_joined.is_set():
            first.until(founder, lambda commit: commit.reloaded)
        return is_awaited

    with (
        first.replica.found(configs[0]) as founder,
        second.replica.join(configs[1]),
        ThreadPoolExecutor(1) as threads,
    ):
        flip(first)
        committing = threads.submit(commit_if_awaited)
        with third.replica.join(configs[2]):
            has_joined.set()
            assert not third.part(3).view(torch.int16)[1, 70_000] & 0x4000
            if committing.result():
                wait_for(
                    lambda: replicated(second.replica.state) == replicated(third.replica.state)
                )
            else:
                assert_equal_states(second, third)


def test_nor_a_checkpoint(configs, tmp_path):
    first, second, restored = (Wide(seed) for seed in range(3))
    with first.replica.found(configs[0]), second.replica.join(configs[1]) as worker:
        flip(first)
        neighbors = [*configs[2].neighbors, worker.address]
        checkpoint.pull(dataclasses.replace(configs[2], neighbors=neighbors), tmp_path / "file")
        swarmfill.restore(restored.replica.state, tmp_path / "file")
        assert_equal_states(second, restored)


def test_a_repair_fetches_the_flipped_part_and_sets_no_copy_aside(configs, monkeypatch):
    monkeypatch.setattr(backup, "_Copy", None)
    founder, damaged = Wide(), Wide(1)
    with Run() as run:
        run.start(founder, founder.replica.found(configs[0]))
        worker = run.join(damaged, configs[1])
        damaged.until(worker, counts("w1"))
        with damaged.replica._synced.lock:
            flip(damaged)
        damaged.until(worker, lambda commit: commit.reloaded)
        pulled = damaged.replica._core._engine._account._total
        assert 0 < sum(pulled.bytes_by_source.values()) <= damaged.part(3).nbytes + 4
        run.start(damaged, worker)
    assert_equal_states(founder, damaged)


def test_a_whole_round_is_trained_during_a_checkpoint_of_the_step_before(
    configs, monkeypatch, tmp_path
):
    """The pool and the puller's stage hold a few shards. A long pause may cost a pull its step."""
    trainer, write, states = Wide(), file_store.FileStore.write, []

    def note_state():
        wait_for(lambda: trainer.replica._synced.syncs == worker.step)
        states.append(bits(map(trainer.part, range(PARTS))))

    def train_first(store, ranges, contents):
        if len(states) == 1:
            trainer.run(worker, worker.step + PARTS)
            note_state()
        write(store, ranges, contents)

    monkeypatch.setattr(pool, "_LEAST_BYTES", 0)
    monkeypatch.setattr(file_store, "_STAGE_BYTES", 1 << 19)
    monkeypatch.setattr(file_store.FileStore, "write", train_first)
    with trainer.replica.found(configs[0]) as worker:
        for attempt in range(5):
            states.clear()
            note_state()
            checkpoint.pull(configs[1], path := tmp_path / str(attempt))
            swarmfill.restore((restored := Wide(1)).replica.state, path)
            if states.index(bits(map(restored.part, range(PARTS)))) == 0:
                return
    pytest.fail("no pull kept its step")
