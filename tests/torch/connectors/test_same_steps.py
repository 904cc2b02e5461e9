"""Between two syncs, a connector takes the steps that its tool takes alone."""

import contextlib
import os
import signal
from pathlib import Path

import numpy as np
import pytest
import torch

from swarmfill import Source
from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import (
    BATCH,
    JOBS,
    HuggingFace,
    Labelled,
    Samples,
    needs_titan,
    weights_of,
)

STEPS = 6
LENGTH = BATCH * STEPS - 3
"""The last batch is short, and leaves one of two ranks with fewer microbatches."""


def job_of(config, tool, options, on_read=id, **terms):
    """Either way it has one epoch, and an evaluation just before its last step."""
    sources = {"sources": {"data": Source(LENGTH, epochs=1)}, "shuffle": False, "parts": 1}
    swarm = config and Swarm(1, "checkpoint", config=config, **sources, **terms)
    data = {"data": (Samples if tool == "titan" else Labelled)(LENGTH, on_read)}
    return JOBS[tool](swarm, STEPS, data if swarm else LENGTH, evaluate_every=STEPS - 1, **options)


def plain(tool, options):
    (job := job_of(None, tool, options)).trainer.train()
    return job.logs, weights_of(job.model), job.validations


def trained(config, tool, options):
    """Also what the group was told, and the weights before any sync."""
    read, told, weights = [], [], []
    job = job_of(config, tool, options, read.append, inner_steps=50, precision=torch.float32)
    read.clear()

    def batches(*arguments, **loading):
        for batch in Swarm.batches(swarm, *arguments, **loading):
            yield batch
            if not torch.distributed.get_rank():
                told.append(swarm.worker.core.controls.meter._learning)
            weights.append(weights_of(job.model))

    (swarm := job.trainer.swarm).batches = batches
    job.trainer.train()
    return job.logs, weights[-1], job.validations, told, read


def interrupted(config, tool, options, order):
    """The rate of each batch, by its number. The first life ends on a notice."""

    def on_read(index):
        read.append(index // BATCH)
        if order and read[-1] == STEPS // 2 and not torch.distributed.get_rank():
            signal.raise_signal(signal.SIGTERM)

    os.chdir("interrupted")
    read = []
    job = job_of(config, tool, options, on_read, inner_steps=1)
    read.clear()
    with pytest.raises(SystemExit) if order else contextlib.nullcontext():
        job.trainer.train()
    return dict(zip(dict.fromkeys(read), (rate for *_, rate in job.logs), strict=True))


def assert_same(lab, ranks, tool, doubles=False, alone=None, **options):
    """`alone` are the options for a plain run in one process, in the place of one like this."""
    Path("found").write_text("new")
    due = (
        lab.start(ranks, plain, tool, options)
        if alone is None
        else lab.start(1, plain, tool, alone)
    )
    whole, rates = lab.start(ranks, trained, lab.config("a"), tool, options), []
    Path("interrupted").mkdir()
    for order in ("new", ""):
        Path("interrupted/found").write_text(order)
        rates.append(lab.run(ranks, interrupted, lab.config("b"), tool, options, order)[0])
    (before, after), results = rates, lab.results(whole)
    logs, weights, validations, told, _ = results[0]
    due_logs, due_weights, due_validations = lab.results(due)[0]
    assert len(logs) == STEPS and max(norm for _, _, norm, _ in logs) > 0.8
    np.testing.assert_allclose(logs, due_logs, rtol=2e-4)
    np.testing.assert_allclose(validations[0], due_validations[0], rtol=2e-4)
    for name, due in due_weights.items():
        np.testing.assert_allclose(weights[name], due, atol=2e-4, err_msg=name)
    figures = [(x.loss * (1 + doubles), x.gradient_norm, x.rate) for x in told]
    np.testing.assert_allclose(figures, np.array(due_logs)[:, 1:], rtol=2e-3)
    read = sorted(index for each in results for index in each[4])
    assert read == sorted([*range(LENGTH)] * options.get("tensor", 1))
    due_rates = dict(enumerate(rate for *_, rate in due_logs))
    assert before | after == after | before == pytest.approx(due_rates) and STEPS - 1 not in before
    return weights


@needs_titan
@pytest.mark.parametrize(
    ("ranks", "layout"),
    [(1, {}), (2, {"backend": "full_dtensor"}), (4, {"tensor": 2, "expert": 2})],
    ids=str,
)
def test_torchtitan(lab, ranks, layout):
    """With `full_dtensor`, torchtitan itself logs each rank's copy of the loss, added up."""
    weights = assert_same(lab, ranks, "titan", doubles="backend" in layout, **layout)
    assert any(weights["layers.1.moe.expert_bias_E"])


@pytest.mark.parametrize(
    ("ranks", "options"), [(1, {}), (2, {}), (2, {"fsdp": True}), (2, {"tensor": 2})], ids=str
)
def test_hugging_face(lab, ranks, options):
    """On several ranks, the plain tool would fill the last batch with samples of the first."""
    assert_same(lab, ranks, "transformers", alone={}, **options)


def by_epochs(config):
    """No sync is due before the end, so the group hears of no sample until then."""
    swarm = config and Swarm(1, "checkpoint", config=config, inner_steps=50, parts=1)
    options = {"num_train_epochs": 3, "eval_strategy": "epoch", "logging_strategy": "epoch"}
    (job := HuggingFace(swarm, -1, 2 * BATCH, **options)).trainer.train()
    return job.evaluations, [step for step, *_ in job.logs]


def test_hugging_face_ends_each_epoch_at_its_last_step(lab):
    Path("found").write_text("new")
    due = [([2, 4, 6], [2, 4, 6])]
    assert lab.run(1, by_epochs, lab.config("a")) == lab.run(1, by_epochs, None) == due


def reducing(config, at_each):
    """Whether DDP was to reduce each microbatch's gradient."""
    options = {"gradient_accumulation_kwargs": {"sync_each_batch": at_each}}
    swarm = Swarm(1, "checkpoint", config=config)
    trainer, said = (job := HuggingFace(swarm, 2, 16, accelerator_config=options)).trainer, []
    job.model.register_forward_pre_hook(
        lambda *_: said.append(trainer.model_wrapped.require_backward_grad_sync)
    )
    trainer.train()
    return said


@pytest.mark.parametrize(("at_each", "due"), [(False, [False, True] * 2), (True, [True] * 4)])
def test_hugging_face_reduces_the_microbatches_that_it_is_told_to(lab, at_each, due):
    Path("found").write_text("new")
    assert lab.run(2, reducing, lab.config("a"), at_each) == [due, due]


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
def test_hugging_face_on_a_gpu(lab):
    assert_same(lab, 1, "transformers", use_cpu=False)
