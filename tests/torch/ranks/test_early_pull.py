"""Every rank calls `prepare`, and nothing but their order says which is to do so."""

import psutil
import pytest
import torch.distributed as dist

import swarmfill
from tests.torch.nodes import Job, hear, tell, whole
from tests.torch.schemes.streaming import wait_for


def founder(config):
    job = Job("streaming", "plain", overlap=0)
    with job.replica.found(config) as worker:
        while worker.step < 6:
            job.step(worker)
        weights = job.weights()
        tell("founded")
        hear("joined")
    return weights


def joiner(config, first):
    hear("founded")
    if dist.get_rank() == first:
        early = swarmfill.prepare(config)._early
        wait_for(lambda: early._engine and early._engine.life.check.parts)
    dist.barrier()
    swarmfill.prepare(config)
    prepared = len(psutil.Process().children())
    job = Job("streaming", "fsdp", seed=None, overlap=0, device="cpu")
    with job.replica.join(config) as worker:
        live = {name: whole(each) for name, each in job.bare.named_parameters()}
        sidecars = len(psutil.Process().children())
        tell("joined")
        return prepared, sidecars, "move" in worker.report.phases, live


@pytest.mark.parametrize("first", [0, 1])
def test_one_rank_prepares_and_all_get_the_weights(lab, first):
    founding = lab.start(1, founder, lab.config("a"))
    ends = lab.run(2, joiner, lab.config("b", "a"), first)
    (weights,) = lab.results(founding)
    for rank, (prepared, sidecars, has_moved, live) in enumerate(ends):
        assert (prepared, sidecars, has_moved) == (rank == first, rank == 0, first == 0)
        assert live == {name: weights[name] for name in live}
