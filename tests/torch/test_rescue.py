"""Under every scheme, a sample that kills the last worker leaves a file to go on from."""

import os

import pytest
import torch

import swarmfill
from swarmfill.data import spans
from swarmfill.data.spans import Span
from tests.torch.nodes import KILLED, SCHEMES, Job, die, tell
from tests.worker.rescue_files import rescue_files


def last_worker(config, scheme, layout, folder):
    """Its first batch alone kills it."""
    os.environ["TMPDIR"] = str(folder)
    job = Job(scheme, layout, length=10**6)
    with job.replica.found(config, size=2) as worker:
        had_company = False
        for batch in worker.batches(torch.arange(10**6)):
            if had_company and worker.size == 1:
                die()
            had_company |= worker.size == 2
            job.step(worker, batch)
            if worker.step > 12:
                tell(folder / "trained")


def companion(config, scheme, folder):
    job = Job(scheme, "plain", length=10**6)
    with job.replica.join(config) as worker:
        for batch in worker.batches(torch.arange(10**6)):
            if (folder / "trained").exists():
                die()
            job.step(worker, batch)


def restored(scheme, path):
    job = Job(scheme, "plain", length=10**6)
    return swarmfill.restore(job.replica.state, path) > 0 and job.sampler.first_open() > 0


@pytest.mark.parametrize(("scheme", "ranks"), [*((each, 1) for each in SCHEMES), ("replica", 2)])
def test_the_file_is_whole_before_the_last_workers_first_batch_alone(lab, scheme, ranks):
    layout = "fsdp" if ranks > 1 else "plain"
    first = lab.start(ranks, last_worker, lab.config("a"), scheme, layout, lab.folder)
    assert lab.ends(lab.start(1, companion, lab.config("b", "a"), scheme, lab.folder)) == [KILLED]
    assert KILLED in lab.ends(first)
    [path] = rescue_files(lab.folder)
    assert lab.run(1, restored, scheme, path) == [True]


def founder_with_a_suspect(config, scheme, folder):
    """It goes on alone from a run in which the first batch has ended a worker, and then does so."""
    os.environ["TMPDIR"] = str(folder)
    job, first = Job(scheme, "plain", length=800), Span(0, 8).noting(lost=1, strikes=1)
    job.sampler.state.update(next=8, open=0, quarantine=[spans.to_text(first)])
    fatal = job.sampler.order.samples(first)[0]
    with job.replica.found(config) as worker:
        for batch in worker.batches(torch.arange(800)):
            if fatal in batch:
                die()
            job.step(worker, batch)


def batches_left(scheme, path):
    job = Job(scheme, "plain", length=800)
    swarmfill.restore(job.replica.state, path)
    return (800 - job.sampler.state["next"]) // 8 + spans.total(job.sampler.returned())


@pytest.mark.parametrize("scheme", SCHEMES)
def test_a_worker_that_has_seen_no_death_writes_one_just_before_a_suspect(lab, scheme):
    ranks = lab.start(1, founder_with_a_suspect, lab.config("a"), scheme, lab.folder)
    assert lab.ends(ranks) == [KILLED]
    [path] = rescue_files(lab.folder)
    assert lab.run(1, batches_left, scheme, path)[0] <= 12
