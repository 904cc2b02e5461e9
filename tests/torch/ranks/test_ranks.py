"""Workers of several processes train, join one another and restore, whatever their rank counts."""

import itertools
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from safetensors.torch import load_file
from torch.distributed.tensor import Shard, distribute_tensor

import swarmfill
from swarmfill import checkpoint
from swarmfill.torch import optim
from swarmfill.torch.schemes.local import stopwatch
from tests.torch.nodes import SCHEMES, Job, hear, tell, whole

DTYPES = (torch.float32, torch.bfloat16)
LENGTH = 8 * 60 + 6


def alone(config, scheme, kind):
    options = {"overlap": 0, "precision": torch.float32} if scheme == "streaming" else {}
    job = Job(scheme, kind, optimizer=torch.optim.SGD, **options)
    with job.replica.found(config) as worker:
        while worker.step < 8:
            job.step(worker)
    return job.weights(), worker.loss, job.optimizer.param_groups[0]["lr"]


@pytest.mark.parametrize("scheme", SCHEMES)
def test_ranks_train_as_one_process_does_on_their_whole_batch(lab, scheme):
    kinds = {"plain": 1, "fsdp": 4, "hsdp": 4, "ddp": 2}
    started = [
        lab.start(size, alone, lab.config(name), scheme, kind)
        for name, (kind, size) in zip("abcd", kinds.items(), strict=True)
    ]
    (expected, *others) = itertools.chain(*map(lab.results, started))
    for weights, loss, rate in others:
        for name, values in expected[0].items():
            np.testing.assert_allclose(weights[name], values, atol=1e-3, err_msg=name)
        assert (loss, rate) == (pytest.approx(expected[1], abs=1e-3), expected[2])


def portable_steps():
    """Gives each optimizer's result on uneven shards, and on the whole."""
    mesh, ends = dist.init_device_mesh("cpu", (4,)), []
    for kind, dtype in itertools.product((optim.AdamW, optim.SGD, optim.Muon), DTYPES):
        torch.manual_seed(0)
        plain = torch.nn.Parameter(torch.randn(5, 3, dtype=dtype))
        sharded = torch.nn.Parameter(distribute_tensor(plain.detach().clone(), mesh, [Shard(0)]))
        plain.grad = torch.randn(5, 3, dtype=dtype)
        sharded.grad = distribute_tensor(plain.grad, mesh, [Shard(0)])
        before = plain.tolist()
        kind([plain, sharded], lr=0.1).step()
        ends.append(before != plain.tolist() == whole(sharded))
    return ends


def test_a_portable_optimizer_gives_shards_the_bits_of_the_whole(lab):
    assert lab.run(4, portable_steps) == [[True] * 6] * 4


def one_pass(config, scheme, kind, seed, before, after):
    """It joins once `before` have, and trains on once `after` have."""
    job, name = Job(scheme, kind, seed, LENGTH), config.credentials.name
    stopwatch._OVERRUN_S = 1e9  # No trainer loses its batches because the machine is busy.
    hear(*before)
    with job.replica.join(config) if config.neighbors else job.replica.found(config) as worker:
        batches = worker.batches(range(LENGTH))
        for samples in itertools.islice(batches, 0 if config.neighbors else 5):
            job.step(worker, samples)
        tell(name)
        hear(*after)
        for samples in batches:
            job.step(worker, samples)
            if worker.size < 3:  # The data must last until all have their share.
                time.sleep(0.5)
    sources = worker.report and set(worker.report.bytes_by_source)
    return job.weights(), job.seen, job.losses, set(itertools.chain(*job.contributors)), sources


@pytest.mark.parametrize("scheme", ["replica", "streaming"])
@pytest.mark.parametrize("sizes", [(4, 2), (2, 4)], ids=str)
def test_workers_of_unequal_rank_counts_make_one_pass_and_end_bit_equal(lab, scheme, sizes):
    plans = {
        "a": (sizes[0], "", "fsdp", 0, ""),
        "b": (sizes[1], "a", "fsdp", None, "a"),
        "c": (*((2, "ab", "ddp") if sizes[0] == 4 else (1, "ab", "plain")), 5, "b"),
    }
    started = [
        lab.start(size, one_pass, lab.config(name, neighbors), scheme, kind, seed, before, "abc")
        for name, (size, neighbors, kind, seed, before) in plans.items()
    ]
    workers = list(map(lab.results, started))
    ranks = list(itertools.chain(*workers))
    assert all(weights == ranks[0][0] for weights, *_ in ranks)
    assert sorted(index for _, seen, *_ in ranks for index in seen) == list(range(LENGTH))
    assert set().union(*(names for *_, names, _ in ranks)) <= set("abc")
    assert all(seen for _, seen, *_ in ranks)
    assert [each[4] for each in workers[1]] == [{"a"}] * sizes[1]
    losses = np.mean([each[2] for each in workers[0]], axis=0)
    assert losses[-3:].mean() < 0.8 * losses[0]


def resting(config, kind, seed):
    job = Job("streaming", kind, seed)
    if config.neighbors:
        job.replica._reset = None  # It would write a part after the pull.
        hear("founded")
    with job.replica.join(config) if config.neighbors else job.replica.found(config):
        weights = list(map(whole, job.bare.parameters()))
        tell("joined" if config.neighbors else "founded")
        hear("joined")
    return weights


def test_every_ranks_rows_are_written_during_a_streaming_pull(lab):
    founder = lab.start(1, resting, lab.config("a"), "plain", 0)
    joiner = lab.start(4, resting, lab.config("b", "a"), "fsdp", None)
    assert lab.results(joiner) == 4 * lab.results(founder)


def saving(config, scheme, kind, path):
    def serve(module, *_):
        """In the middle of a forward pass, where a collective or a reshard would do harm."""
        tell(f"{config.credentials.name} trained")
        hear(f"{config.credentials.name} saved")
        assert type(module.weight) is type(job.model.embed.weight) is torch.nn.Parameter

    job = Job(scheme, kind, None if path else 0, **({} if scheme == "replica" else {"overlap": 0}))
    step = swarmfill.restore(job.replica.state, path) if path else 0
    restored = job.weights()
    with job.replica.found(config, step=step) as worker:
        for _ in range(0 if path else 8):
            job.step(worker)
        with job.model.block["wide"].register_forward_pre_hook(serve):
            job.model(torch.arange(2)).backward()
        assert worker.save(own := config.credentials / "own") == own
    return restored if path else job.weights()


@pytest.mark.parametrize("scheme", ["replica", "streaming"])
def test_a_checkpoint_passes_from_four_ranks_to_two_and_back_unchanged(lab, scheme):
    paths, ends = [None], []
    for name, size in zip("abc", (4, 2, 4), strict=True):
        ranks = lab.start(size, saving, lab.config(name), scheme, "fsdp", paths[-1])
        hear(f"{name} trained")
        paths.append(lab.folder / f"{name}.safetensors")
        checkpoint.pull(lab.config("operator", name), paths[-1])
        tell(f"{name} saved")
        ends += lab.results(ranks)
    assert all(weights == ends[0] for weights in ends)
    first, *others = map(load_file, paths[1:])
    assert any(("exp_avg" if scheme == "replica" else "synced") in name for name in first)
    for other in (*others, load_file(lab.config("a").credentials / "own")):
        torch.testing.assert_close(other, first, rtol=0, atol=0)


def test_the_demo_survives_the_death_of_a_rank_under_torchrun():
    demo = Path(__file__).parents[3] / "examples" / "sharded_demo.py"
    run = subprocess.run([sys.executable, demo, "--steps", "120"], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    assert "All of w0's ranks have ended" in run.stdout and "w3 rank 2: step 120" in run.stdout
