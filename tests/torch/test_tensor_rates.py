"""A rate that is a tensor follows its schedule as a float does."""

import pytest
import torch

from swarmfill.torch.compat.stepping import step_scheduler


def test_a_tensor_rate_holds_its_last_value_when_the_schedule_runs_out():
    optimizer = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=torch.tensor(1.0))
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 4.5)
    rate = optimizer.param_groups[0]["lr"]
    for _ in range(8):
        step_scheduler(scheduler, 0.0)
    assert optimizer.param_groups[0]["lr"] is rate
    assert float(rate) == pytest.approx(1 - 4 / 4.5)
