"""A state on a device is loaded as the group's lies, and steps as the group's does."""

import pytest
import torch

from swarmfill.torch import Quantized, Replica, optim
from swarmfill.torch.schemes.streaming.rule import Rule
from swarmfill.worker.saving.backup import Backup
from tests.device.support import DEVICE, cuda_only
from tests.torch.state.models import Rotated
from tests.torch.support import Net, bits, loss_of, optimizer_bits, replicated, send, train

STEPS = 100 if DEVICE == "cuda" else 10


def make(seed, device=DEVICE, kind=torch.optim.AdamW, options=None, **settings):
    model = Net(seed).to(device)
    optimizer = kind(model.parameters(), lr=0.01, **settings)
    return model, optimizer, Replica(model, optimizer, clip_norm=1.0, **(options or {}))


@pytest.mark.parametrize(
    ("settings", "device"),
    [
        ({}, "cpu"),
        ({"fused": True}, DEVICE),
        pytest.param({"capturable": True}, DEVICE, marks=cuda_only),
    ],
)
def test_each_tensor_lands_on_its_own_device_and_stays_bit_equal(settings, device):
    donor, joiner = make(0, **settings), make(1, **settings)
    train([donor], range(3))
    send(donor[2].state, joiner[2].state)
    assert bits(joiner[0].buffers()) == bits(donor[0].buffers())
    for state in joiner[1].state.values():
        assert (state["step"].device.type, state["exp_avg"].device.type) == (device, DEVICE)
    train([donor, joiner], range(3, 3 + STEPS))
    assert bits(joiner[0].parameters()) == bits(donor[0].parameters())
    assert optimizer_bits(joiner[1]) == optimizer_bits(donor[1])


@pytest.mark.parametrize("devices", [("cpu", DEVICE), (DEVICE, "cpu")])
@pytest.mark.parametrize("compression", [lambda: None, lambda: Quantized()])
def test_a_gpu_and_a_cpu_train_together_with_a_portable_step(devices, compression):
    donor, joiner = (
        make(seed, device, optim.AdamW, {"compression": compression()})
        for seed, device in enumerate(devices)
    )
    train([donor], range(3))
    send(donor[2].state, joiner[2].state)
    train([donor, joiner], range(3, 3 + STEPS))
    assert replicated(joiner[2].state) == replicated(donor[2].state)


@cuda_only
def test_mixed_precision_on_the_gpu():
    def member(seed):
        scaler = torch.amp.GradScaler(growth_interval=3)
        model, _, replica = make(seed, options={"scaler": scaler})
        return model, scaler, replica

    def backward(member, step, rank):
        with torch.autocast("cuda", torch.float16):
            loss = loss_of(member[0], step, rank)
        member[1].scale(loss).backward()
        return loss

    donor, joiner = member(0), member(1)
    train([donor], range(5), backward)
    send(donor[2].state, joiner[2].state)
    train([donor, joiner], range(5, 40), backward)
    assert replicated(joiner[2].state) == replicated(donor[2].state)
    assert bits(donor[0].parameters()) != bits(Net(0).parameters())


def test_nested_state_lands_on_the_device_with_its_strides():
    donor, joiner = (make(seed, kind=lambda params, lr: Rotated(params)) for seed in (0, 1))
    train([donor], range(3))
    send(donor[2].state, joiner[2].state)
    (basis,) = joiner[1].state[joiner[0].hidden.weight]["bases"]
    assert (basis.device.type, basis.stride()) == (DEVICE, (1, 8))
    train([donor, joiner], range(3, 30))
    assert replicated(joiner[2].state) == replicated(donor[2].state)


def test_a_repairs_backup_goes_back_onto_the_device():
    ours, ahead = make(0), make(1)
    train([ours], range(2)), train([ahead], range(3))
    before, backup = replicated(ours[2].state), Backup(ours[2].state)
    send(ahead[2].state, ours[2].state)
    assert replicated(ours[2].state) != before
    assert backup.put_back(ours[2].state) and replicated(ours[2].state) == before


@pytest.mark.parametrize("precision", [torch.bfloat16, torch.float32])
@pytest.mark.parametrize("width", [2, 4])
def test_the_outer_step_gives_the_cpus_bits(precision, width):
    """The values span several of either's pieces, and every scale down to subnormal ones."""
    torch.manual_seed(width)
    rule, count = Rule(width, 0.7, 0.9), (17_000_000 if DEVICE == "cuda" else 600_000) + 5
    scales = torch.logspace(-44, 3, count)
    host = (torch.randn(2, count) * scales).to(precision)
    there, moved = host.to(DEVICE), (torch.randn(count) * scales).to(DEVICE)
    for turn in range(3):
        offer = rule.offer(there[0], there[0].float() + moved)
        rule.apply(*there, offer, 3.0, turn)
        rule.apply(*host, offer.cpu(), 3.0, turn)
    assert torch.equal(there.cpu().view(torch.uint8), host.view(torch.uint8))
    assert host[1, -1000:].any()


@pytest.mark.parametrize("is_trained", [True, False])
def test_a_swap_of_one_value_is_seen(is_trained):
    model, _, replica = make(0)
    values = next(model.parameters()).requires_grad_(is_trained).data.view(-1)[:1]
    has_changed = replica.state.capture().watch()
    values.neg_()
    assert has_changed()
    values.neg_()
    assert not has_changed()
