"""One rank of a worker dies, leaves or goes wrong, and the worker acts as one."""

import functools
import itertools
import math
import os
import signal
import threading
import time

import pytest
import torch
import torch.distributed as dist

from swarmfill.errors import WorkerClosed
from swarmfill.torch.ranks import links
from swarmfill.torch.schemes.local import stopwatch
from tests.torch.nodes import KILLED, PATIENCE_S, Ended, Job, die, hear, meet, tell, told

UNCLIPPED = {"optimizer": torch.optim.SGD, "clip_norm": None}
both = pytest.mark.parametrize("scheme", ["replica", "streaming"])


def surviving(config, scheme):
    """Trains beside b until that has gone, and for a while more. Gives its largest weight."""
    job = Job(scheme, "plain", **UNCLIPPED)
    with job.replica.found(config, size=2) as worker:
        while not told("dying") or worker.size > 1:
            job.step(worker)
        tell("left")
        for _ in range(12):
            job.step(worker)
    return max(torch.tensor(each).abs().max().item() for each in job.weights().values())


def dying_in_a_step(config, scheme, victim):
    """The others have finished a gradient that would ruin the run, and are inside `commit`."""
    job = Job(scheme, "fsdp", None, **UNCLIPPED)
    with job.replica.join(config) as worker:
        while not any("b" in each for each in job.contributors):
            job.step(worker)
        (job.model(torch.arange(2)) * 1e9).backward()
        meet("ready")
        if dist.get_rank() == victim:
            tell("dying")
            die()
        worker.commit()


@both
@pytest.mark.parametrize("victim", [0, 2])
def test_a_rank_dies_in_a_step_and_no_part_of_that_step_counts(lab, scheme, victim):
    survivor = lab.start(1, surviving, lab.config("a"), scheme)
    ends = lab.ends(lab.start(3, dying_in_a_step, lab.config("b", "a"), scheme, victim))
    assert ends.pop(victim) == KILLED
    for error in ends:
        assert isinstance(error, WorkerClosed) and f"its rank {victim} has ended" in str(error)
    assert lab.results(survivor)[0] < 100


def stuck(config):
    """As in a collective that does not notice a death, which NCCL's do not."""
    job = Job("replica", "fsdp", None, **UNCLIPPED)
    with job.replica.join(config) as worker:
        job.step(worker)
        links.GRACE_S = 3.0 if dist.get_rank() else PATIENCE_S
        meet("ready")
        if dist.get_rank() == 1:
            tell("dying")
            die()
        hear("never" if dist.get_rank() else "left")
        worker.commit()


def test_the_worker_leaves_while_its_ranks_are_stuck_and_those_are_ended(lab):
    survivor = lab.start(1, surviving, lab.config("a"), "replica")
    first, *others = lab.ends(lab.start(3, stuck, lab.config("b", "a")))
    assert isinstance(first, WorkerClosed) and others == [KILLED, Ended(1)]
    lab.results(survivor)


def hosting(config, scheme):
    job, sizes = Job(scheme, "fsdp"), set()
    with job.replica.found(config) as worker:
        while not told("refused"):
            job.step(worker)
            sizes.add(worker.size)
            tell("founded")
        tell("counted")
        while worker.size < 2:
            job.step(worker)
        for _ in range(4):
            job.step(worker)
        tell("enough")
    return sizes


def dying_in_a_join(config, scheme, victim):
    job, pids = Job(scheme, "fsdp", None), [None] * dist.get_world_size()
    dist.all_gather_object(pids, os.getpid())

    def on_progress(_):
        """Holds the pull until the death is known, so that it comes before the admission."""
        if not job.replica.team.node.links.cause:
            os.kill(pids[victim], signal.SIGKILL)
        while not job.replica.team.node.links.cause:
            time.sleep(0.01)

    hear("founded")
    job.replica.join(config, on_progress=on_progress)


def replacing(config, scheme):
    job = Job(scheme, "fsdp", None)
    with job.replica.join(config) as worker:
        while not told("enough"):
            job.step(worker)


@both
@pytest.mark.parametrize("victim", [0, 1])
def test_a_rank_dies_in_a_join_which_leaves_no_trace(lab, scheme, victim):
    host = lab.start(2, hosting, lab.config("a"), scheme)
    ends = lab.ends(lab.start(3, dying_in_a_join, lab.config("b", "a"), scheme, victim))
    assert ends.pop(victim) == KILLED
    for error in ends:
        assert isinstance(error, WorkerClosed) and f"its rank {victim} has ended" in str(error)
    tell("refused")
    hear("counted")
    lab.run(2, replacing, lab.config("c", "a"), scheme)
    assert lab.results(host) == [{1}, {1}]


def waiting_for_members(config):
    job = Job("replica", "ddp")
    meet("ready")
    if dist.get_rank():
        threading.Timer(0.5, die).start()
    job.replica.found(config, size=2)


def test_a_rank_dies_while_the_founder_waits_for_members(lab):
    error, status = lab.ends(lab.start(2, waiting_for_members, lab.config("a")))
    assert isinstance(error, WorkerClosed) and status == KILLED


def leaving_alone(config, leaver):
    job = Job("replica", "fsdp")
    with job.replica.found(config) as worker:
        job.step(worker)
        if dist.get_rank() != leaver:
            with pytest.raises(WorkerClosed, match=f"its rank {leaver} has"):
                worker.commit()
    with job.replica.found(config, step=1) as worker:
        return job.step(worker).step


@pytest.mark.parametrize("leaver", [0, 1])
def test_one_rank_closes_the_worker_for_all_and_they_can_begin_again(lab, leaver):
    assert lab.run(3, leaving_alone, lab.config("a"), leaver) == [2] * 3


def disagreeing(config):
    job = Job("replica", "ddp")
    with job.replica.found(config) as worker:
        with pytest.raises(ValueError, match="Rank 0 called commit, and rank 1 called ready"):
            worker.ready() if dist.get_rank() else worker.commit()
        with pytest.raises(ValueError, match="positive and finite"):
            worker.commit(weight=-dist.get_rank() or 5)
        return job.step(worker).step


def test_a_wrong_call_on_one_rank_is_refused_on_all_and_changes_nothing(lab):
    assert lab.run(2, disagreeing, lab.config("a")) == [1, 1]


def spoiled_rows(config, scheme):
    job = Job(scheme, "fsdp", overlap=0) if scheme == "streaming" else Job(scheme, "fsdp")
    with job.replica.found(config) as worker:
        before = [each.full_tensor() for each in job.model.parameters()]
        job.model(torch.arange(4)).backward()
        if dist.get_rank() == 1:
            job.model.embed.weight.grad.to_local()[0, 0] = math.nan
        used = worker.commit().used
        after = [each.full_tensor() for each in job.model.parameters()]
        return used, all(map(torch.equal, before, after)), job.step(worker).used


@both
def test_a_nan_in_one_ranks_rows_drops_the_whole_gradient(lab, scheme):
    assert lab.run(2, spoiled_rows, lab.config("a"), scheme) == [(False, True, True)] * 2


class Torn:
    def __init__(self, length):
        self.length = length

    def __len__(self):
        return self.length

    def __getitem__(self, index):
        if index == 13:
            raise OSError("a torn record")
        return index


def reading(config, scheme, length):
    stopwatch._OVERRUN_S = 1e9
    job = Job(scheme, "fsdp", length=length)
    with job.replica.found(config) as worker:
        for samples in worker.batches(Torn(length), num_workers=dist.get_rank() % 2):
            job.step(worker, samples)
    return job.seen, job.sampler.skipped, job.sampler.done


@both
def test_a_sample_that_one_rank_cannot_read_costs_only_itself(lab, scheme):
    ends = lab.run(2, reading, lab.config("a"), scheme, 48)
    assert sorted(itertools.chain(*(seen for seen, *_ in ends))) == [*range(13), *range(14, 48)]
    assert [end[1:] for end in ends] == [(1, True)] * 2


def repairing(config, scheme, kind):
    job = Job(scheme, kind)
    enter = job.replica.join if config.neighbors else functools.partial(job.replica.found, size=3)
    with enter(config) as worker:
        while kind == "plain" and not told("repaired"):
            job.step(worker)
        if kind != "plain":
            # At first the founder is the only proven member, and one against one settles nothing.
            while sum(len(each) == 3 for each in job.contributors) < 6:
                job.step(worker)
            sound = job.weights()["frozen.weight"]
            if not dist.get_rank():
                job.replica.state.tensors["model.frozen.weight"].data.add_(1)
            job.model.frozen.weight.to_local().data.add_(1)
            while not job.step(worker).reloaded:
                pass
            tell("repaired")
            return sound == job.weights()["frozen.weight"]
    return None


@both
def test_a_repair_reaches_the_rows_of_every_rank(lab, scheme):
    others = [
        lab.start(1, repairing, lab.config(n, "a" * (n != "a")), scheme, "plain") for n in "ab"
    ]
    assert lab.run(2, repairing, lab.config("c", "a"), scheme, "fsdp") == [True] * 2
    assert list(map(lab.results, others)) == [[None]] * 2
