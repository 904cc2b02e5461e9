"""A model of 16 bits neither offers its own rounding as progress, nor loses an offer's."""

import pytest
import torch

from swarmfill.torch import StreamingDiLoCo
from tests.torch.schemes.dilocos import MAKERS, each_scheme
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.support import together

each_type = pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16], ids=str)


@each_scheme
@each_type
def test_a_mean_move_of_under_half_a_level_adds_up(configs, monkeypatch, unhurried, scheme, dtype):
    keep_in_lockstep(monkeypatch, 0)
    level = torch.finfo(dtype).eps / 2
    models = [torch.nn.ParameterList([torch.ones(4, 3, 64, dtype=dtype)]) for _ in range(3)]
    for model in models:
        model.register_buffer("bias", torch.ones(3, dtype=dtype))
    replicas = [MAKERS[scheme](m, torch.optim.SGD(m.parameters(), level)) for m in models]

    def loop(index, worker):
        while worker.step < 4 * 37:
            moves = worker.step % 4 == 0 and worker.step < 4 * 36
            (models[index][0][:, index].sum() * moves).backward()
            models[index].bias[index] -= level * moves
            worker.commit()

    together(configs, replicas, loop)
    ends = models[0].state_dict() if scheme == "diloco" else replicas[0].synced()
    due = 6 if scheme == "diloco" else 12  # By the outer rate.
    assert ((1 - ends["0"].float()) / level - due).abs().max() <= 2
    assert ((1 - ends["bias"].float()) / level - 12).abs().max() <= 2


@each_type
@pytest.mark.parametrize("bits", [2, 4])
def test_untrained_weights_do_not_drift_beside_one_that_moves_by_a_level(configs, bits, dtype):
    model = torch.nn.ParameterList([torch.full((64, 64), 0.75, dtype=dtype).fill_diagonal_(1)])
    optimizer = torch.optim.SGD(model.parameters(), level := torch.finfo(dtype).eps / 2)
    precision = torch.bfloat16 if dtype is torch.bfloat16 else torch.float32
    options = {"inner_steps": 1, "bits": bits, "outer_momentum": 0, "precision": precision}
    with (replica := StreamingDiLoCo(model, optimizer, **options)).found(configs[0]) as worker:
        while worker.step < 100:
            model[0].diagonal().sum().backward()
            worker.commit()
    drift = (replica.synced()["0"].float() - 0.75).fill_diagonal_(0).abs().mean() / level
    assert drift < 0.3 * 100 / (2**bits - 1)


@pytest.mark.parametrize("bits", [2, 4])
def test_weights_come_to_rest_once_they_get_no_gradient(configs, bits):
    torch.manual_seed(0)
    model = torch.nn.ParameterList([torch.randn(64, 64).div(50).bfloat16()])
    optimizer = torch.optim.SGD(model.parameters(), 3e-4)
    replica, seen = StreamingDiLoCo(model, optimizer, inner_steps=1, bits=bits), []
    with replica.found(configs[0]) as worker:
        while worker.step < 100:
            rows = model[0][: 64 if worker.step < 3 else 1]
            (rows * torch.randn_like(rows)).sum().backward()
            worker.commit()
            seen.append(replica.synced()["0"][1:].float())
    assert (seen[-1] - seen[40]).norm() < 1e-3 * seen[40].norm()


@pytest.mark.parametrize(("bits", "large"), [(2, 2), (2, 4), (4, 14)])
def test_a_steady_small_move_keeps_its_size_beside_a_larger_one(configs, bits, large):
    model = torch.nn.ParameterList([torch.full((64, 64), 0.75, dtype=torch.bfloat16)])
    optimizer = torch.optim.SGD(model.parameters(), 1 / 256)
    options = {"inner_steps": 1, "overlap": 0, "bits": bits, "outer_momentum": 0}
    with (replica := StreamingDiLoCo(model, optimizer, **options)).found(configs[0]) as worker:
        while worker.step < 40:
            (model[0][:, 1:].sum() + large * (-1) ** worker.step * model[0][:, 0].sum()).backward()
            worker.commit()
    moved = (0.75 - replica.synced()["0"][:, 1:].float()) * 256
    assert moved.mean() == pytest.approx(40, abs=1)
