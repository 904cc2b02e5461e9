"""Between two syncs, a connector takes the steps that its tool takes alone."""

from pathlib import Path

import numpy as np
import pytest
import torch

from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import BATCH, JOBS, HuggingFace, needs_titan, weights_of

STEPS = 6


def trained(config, tool, length, options):
    """With a `config`, also what the group was told, and the weights before any sync."""
    terms = {"inner_steps": 50, "parts": 1, "precision": torch.float32, "shuffle": False}
    swarm = config and Swarm(1, "checkpoint", config=config, **terms)
    job, told, weights = JOBS[tool](swarm, STEPS, length, **options), [], []

    def batches(*arguments, **loading):
        for batch in Swarm.batches(swarm, *arguments, **loading):
            yield batch
            if not torch.distributed.get_rank():
                told.append(swarm.worker.core.controls.meter._learning)
            weights.append(weights_of(job.model))

    if swarm:
        swarm.batches = batches
    job.trainer.train()
    return job.logs, weights[-1] if swarm else weights_of(job.model), told


def assert_same(lab, ranks, tool, length=BATCH * STEPS, doubles=False, **options):
    Path("found").write_text("new")
    plain = lab.start(ranks, trained, None, tool, length, options)
    logs, weights, told = lab.run(ranks, trained, lab.config("a"), tool, length, options)[0]
    due_logs, due_weights, _ = lab.results(plain)[0]
    assert len(logs) == STEPS and max(norm for _, _, norm, _ in logs) > 0.8
    np.testing.assert_allclose(logs, due_logs, rtol=2e-4)
    for name, due in due_weights.items():
        np.testing.assert_allclose(weights[name], due, atol=2e-4, err_msg=name)
    figures = [(x.loss * (1 + doubles), x.gradient_norm, x.rate) for x in told]
    np.testing.assert_allclose(figures, np.array(due_logs)[:, 1:], rtol=2e-3)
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
    assert_same(lab, ranks, "transformers", **options)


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
