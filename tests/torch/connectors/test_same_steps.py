"""Between two syncs, a connector takes the steps that its tool takes alone."""

from pathlib import Path

import numpy as np
import pytest
import torch

from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import BATCH, JOBS, needs_titan, weights_of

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


@pytest.mark.parametrize(("ranks", "options"), [(1, {}), (2, {}), (2, {"fsdp": True})], ids=str)
def test_hugging_face(lab, ranks, options):
    assert_same(lab, ranks, "transformers", **options)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
def test_hugging_face_on_a_gpu(lab):
    assert_same(lab, 1, "transformers", use_cpu=False)
