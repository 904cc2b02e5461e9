"""A holder saves whatever would be lost, and an evaluator gets a run's last weights."""

import contextlib
import itertools
import threading

import pytest
import torch

import swarmfill
from swarmfill import checkpoint
from swarmfill.outer.save_times import Rest, SaveTimes
from swarmfill.torch import StreamingDiLoCo
from tests.cli.site import eventually
from tests.outer.holding import Model, Run
from tests.torch.conftest import one_thread as one_thread


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


def test_a_save_is_due_at_the_interval_and_once_for_each_rest():
    times, saves = SaveTimes(100), []
    rests = {20: Rest(alone_at=7), 30: Rest(), 40: Rest(True), 50: Rest(True, 9)}
    rest = Rest()
    for now in range(160):
        if times.is_due(now, rest := rests.get(now, rest)):
            times.saved(now)
            saves.append(now)
    assert saves == [0, 20, 40, 50, 150]


def test_a_failed_save_is_tried_again_ever_more_slowly():
    times, tries = SaveTimes(30), []
    for now in range(100):
        if times.is_due(now, Rest(True)):
            times.failed(now)
            tries.append(now)
    assert tries == [0, 5, 15, 35, 65, 95]


def saved_in(file):
    with contextlib.suppress(swarmfill.SwarmfillError):
        return checkpoint.read(file, "read")[0]


@pytest.mark.parametrize("since", ["deleted", "damaged", "revoked"])
def test_a_holder_saves_when_the_last_trainer_goes_and_again_if_it_must(run, since):
    founder, file = run.trainer("w0"), run.folder / "run.safetensors"
    holder = run.holder("h0", "w0", "--checkpoint", file, stable=True)
    assert holder.stdout.readline() == f"Saved {file}.\n"
    founder.train()
    founder.leave()
    step = founder.worker.core.step
    eventually(lambda: saved_in(file).step >= step)
    if since == "revoked":
        assert not run.command(
            "revoke", "w2", "h0", f"--authority={run.folder}/authority", "--absent", "-y"
        ).exit_code
    elif since == "damaged":
        file.write_bytes(file.read_bytes()[:-8] + b"damaged!")
    else:
        file.unlink()
    holder.terminate()
    assert not holder.wait()
    assert saved_in(file).step >= step and len(saved_in(file).revocations) == (since == "revoked")


@contextlib.contextmanager
def short_run(run, begun):
    """Its trainer stays in the group after the data has ended."""
    model, sampler = Model(), swarmfill.Sampler(44, 2)
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 0.01)
    scheme = StreamingDiLoCo(model, optimizer, inner_steps=8, parts=4, sampler=sampler)
    is_done, may_go = threading.Event(), threading.Event()

    def train():
        with worker:
            for rows in worker.batches(range(44)):
                begun.wait()
                model(rows).backward()
                worker.commit()
            scheme.last = worker.step, scheme.synced()
            is_done.set()
            may_go.wait()

    worker = scheme.found(run.config("w0"))
    (thread := threading.Thread(target=train)).start()
    try:
        yield lambda: is_done.wait() and scheme.last
    finally:
        begun.set(), may_go.set()
        thread.join()


def test_a_holder_saves_when_the_data_ends(run):
    file, begun = run.folder / "run.safetensors", threading.Event()
    with short_run(run, begun) as finished:
        holder = run.holder("h0", "w0", "--checkpoint", file)
        assert holder.stdout.readline() == f"Saved {file}.\n"
        first = saved_in(file).step
        begun.set(), finished()
        eventually(lambda: saved_in(file).step > first)


def test_only_the_finished_weights_bear_a_runs_last_step(run):
    begun = threading.Event()
    with (
        short_run(run, begun) as finished,
        contextlib.closing(swarmfill.follow(run.config("h0", "w0"))) as following,
    ):
        next(following)
        begun.set()
        step, weights = next(itertools.dropwhile(lambda each: each[0] < 22, following))
        assert step == finished()[0] == 22
        assert torch.equal(weights["words.weight"], finished()[1]["words.weight"])


def test_the_last_weights_come_once_a_trainer_has_left_with_work_unsent(run):
    model = Model()
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 0.01)
    scheme = StreamingDiLoCo(model, optimizer, inner_steps=8, parts=4)
    with contextlib.closing(swarmfill.follow(run.config("h0", "w0"))) as following:
        with scheme.found(run.config("w0")) as worker:
            next(following)
            while worker.step < 16:
                model(torch.arange(2) + worker.step).backward()
                worker.commit()
        last = scheme.synced()["words.weight"]
        step = next(at for at, each in following if torch.equal(each["words.weight"], last))
        assert step == 16
