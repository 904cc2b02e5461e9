"""The majority's offers set the usual size, even if its rate is the wrong one."""

import pytest
import torch

from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.schemes.dilocos import MAKERS, each_scheme
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.support import together


@each_scheme
@pytest.mark.xfail(
    reason="journal/bugs/low-majority-holds-back-the-sound.md", raises=AssertionError, strict=True
)
def test_a_sound_worker_trains_on_where_most_have_a_far_too_low_rate(configs, monkeypatch, scheme):
    def loop(index, worker):
        while worker.step < 32:
            models[index].weight.grad = torch.ones(1, 64)
            worker.commit()
        return (before - models[index].weight).abs().max().item() / worker.step

    keep_in_lockstep(monkeypatch, 0)
    models = [torch.nn.Linear(64, 1) for _ in range(3)]
    replicas = [
        MAKERS[scheme](model, torch.optim.SGD(model.parameters(), rate))
        for model, rate in zip(models, (1e-5, 1e-5, 1e-3), strict=True)
    ]
    before = models[0].weight.detach().clone()
    assert together(configs, replicas, loop)[0] > 1e-4
