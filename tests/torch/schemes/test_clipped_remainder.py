"""What becomes of a quantized gradient's rounding error."""

import pytest
import torch

from swarmfill.torch import Quantized, Replica


def trained(config, gradients, bits=2):
    """The sum of what was applied. A gradient of None is a step that the worker sits out."""
    model = torch.nn.ParameterList([torch.zeros(2, 64)])
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    replica = Replica(model, optimizer, clip_norm=1, compression=Quantized(bits))
    with replica.found(config) as worker:
        for each in gradients:
            if each is None:
                replica.sit_out(worker.core)
            else:
                (model[0] * each).sum().backward()
                worker.commit()
    return -model[0].detach()


def of_norm(norm):
    values = torch.randn(2, 64, generator=torch.Generator().manual_seed(0))
    return values * (norm / values.norm())


@pytest.mark.parametrize("bits", [2, 4])
def test_clipping_confines_a_spike_to_its_step(configs, bits):
    first, second = torch.eye(2)[:, :, None]
    applied = trained(configs[0], [of_norm(1e6) * first, *[0.0625 * second] * 4], bits)
    assert applied[1].mean() == pytest.approx(0.25, rel=0.05)


def test_a_run_that_is_always_clipped_keeps_its_error_feedback(configs):
    applied = trained(configs[0], [of_norm(100)] * 40)
    assert torch.cosine_similarity(applied.flatten(), of_norm(1).flatten(), 0) > 0.995


def test_a_step_that_is_sat_out_keeps_the_remainder(configs):
    applied = trained(configs[0], [of_norm(0.1), None] * 20)
    assert (applied - of_norm(2)).norm() < 0.1
