"""A step through the adapter is the step that an ordinary loop would take, on every worker."""

import math

import numpy as np
import pytest
import torch
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

from swarmfill.errors import ConfigError, ProtocolError
from swarmfill.torch import Quantized, Replica, optim
from tests.torch.support import (
    Net,
    adamw,
    bits,
    loss_of,
    optimizer_bits,
    replicated,
    send,
    train,
    update_from,
)


def with_muon(module):
    def make(params):
        matrices, rest = ([p for p in params if (p.ndim == 2) is flat] for flat in (True, False))
        return [module.Muon(matrices, lr=0.02), module.AdamW(rest, lr=0.01)]

    return make


OPTIMIZERS = {
    "adamw": lambda params: [torch.optim.AdamW(params, lr=0.02)],
    "fused": lambda params: [torch.optim.AdamW(params, lr=0.02, fused=True)],
    "sgd": lambda params: [torch.optim.SGD(params, lr=0.05, momentum=0.9)],
    "muon": with_muon(torch.optim),
    "portable": with_muon(optim),
}


@pytest.mark.parametrize(
    ("kind", "precision"),
    [(kind, precision) for kind in ("adamw", "sgd", "muon") for precision in ("32", "16", "mixed")]
    + [("fused", "mixed"), ("portable", "16")],
)
def test_a_fresh_joiner_replays_and_is_bit_equal_100_steps_later(kind, precision):
    def make(seed):
        model = Net(seed).to(torch.bfloat16 if precision == "16" else torch.float32)
        optimizers = OPTIMIZERS[kind](list(model.parameters()))
        schedulers = [torch.optim.lr_scheduler.CosineAnnealingLR(o, 150) for o in optimizers]
        scaler = torch.amp.GradScaler("cpu", growth_interval=9, enabled=precision == "mixed")
        return (
            model,
            optimizers,
            scaler,
            Replica(model, optimizers, schedulers, scaler, clip_norm=1),
        )

    def backward(member, step, rank):
        with torch.autocast("cpu", torch.float16, enabled=precision == "mixed"):
            loss = loss_of(member[0], step, rank)
        member[2].scale(loss).backward()
        return loss

    donor, joiner = make(0), make(1)
    train([donor], range(8), backward)
    first_loss = donor[-1].loss
    send(donor[-1].state, joiner[-1].state)
    for update in train([donor], range(8, 11), backward):
        joiner[-1].apply(update)
    train([donor, joiner], range(11, 111), backward)
    assert bits(joiner[0].parameters()) == bits(donor[0].parameters())
    assert list(map(optimizer_bits, joiner[1])) == list(map(optimizer_bits, donor[1]))
    assert joiner[2].state_dict() == donor[2].state_dict()
    assert replicated(joiner[-1].state) == replicated(donor[-1].state)
    assert donor[-1].loss < first_loss / 2


def test_one_worker_takes_exactly_the_steps_of_an_ordinary_loop_with_a_scaler():
    def make():
        model = Net(0)
        optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 4)
        return model, optimizer, scheduler, torch.amp.GradScaler("cpu", growth_interval=3)

    ours, (model, optimizer, scheduler, scaler) = make(), make()
    replica = Replica(*ours)
    for step in range(12):
        for each, its_scaler in ((ours[0], ours[3]), (model, scaler)):
            its_scaler.scale(loss_of(each, step, 0) * (math.inf if step == 5 else 1)).backward()
        if step % 2:  # As a loop that logs its gradient's norm does.
            ours[3].unscale_(ours[1])
        replica.apply(update_from(step + 1, [replica.contribution()]))
        scaler.step(optimizer)
        scaler.update()
        scheduler.step()
        optimizer.zero_grad()
    assert bits(ours[0].parameters()) == bits(model.parameters())
    assert optimizer_bits(ours[1]) == optimizer_bits(optimizer)
    assert ours[3].state_dict() == scaler.state_dict()


def test_accumulated_and_weighted_gradients_are_clipped_after_the_mean():
    def make():
        model = Net(0)
        return model, torch.optim.SGD(model.parameters(), lr=1.0)

    members = [(model, Replica(model, o, clip_norm=0.1)) for model, o in (make(), make())]
    model, optimizer = make()
    contributions = []
    for rank, (own, replica) in enumerate(members):
        for part in range(2):
            (loss_of(own, part, rank) / 2).backward()
            (loss_of(model, part, rank) / 2 * (0.25, 0.75)[rank]).backward()
        contributions.append(replica.contribution(float(rank)))
    members[0][1].apply(update_from(1, contributions, [1.0, 3.0]))
    assert torch.nn.utils.clip_grad_norm_(model.parameters(), 0.1) > 0.5
    optimizer.step()
    torch.testing.assert_close(list(members[0][0].parameters()), list(model.parameters()))
    assert members[0][1].loss == 0.75


@pytest.mark.parametrize(
    "compression", [lambda: None, lambda: Quantized()], ids=["dense", "quantized"]
)
def test_one_workers_overflow_makes_every_worker_skip_the_step(compression):
    def make():
        model, scaler = Net(0), torch.amp.GradScaler("cpu", init_scale=8.0)
        optimizer = torch.optim.AdamW(model.parameters())
        return model, scaler, Replica(model, optimizer, scaler=scaler, compression=compression())

    def backward(member, step, rank):
        loss = loss_of(member[0], step, rank)
        member[1].scale(loss).backward()
        member[0].hidden.bias.grad[3] += math.nan if rank else 0
        return loss

    members = [make(), make()]
    train(members, [0], backward)
    for model, scaler, _ in members:
        assert bits(model.parameters()) == bits(Net(0).parameters())
        assert scaler.get_scale() == 4.0


def test_a_parameter_that_one_worker_used_is_stepped_by_all():
    def backward(member, step, rank):
        loss = loss_of(member[0], step, rank) + (member[0].unused.bias.sum() if rank else 0)
        loss.backward()
        return loss

    members = [adamw(0), adamw(0)]
    train(members, [0], backward)
    for model, optimizer, _ in members:
        assert model.unused.bias in optimizer.state
        assert model.unused.weight not in optimizer.state
    assert replicated(members[0][2].state) == replicated(members[1][2].state)


def test_an_average_of_the_weights_follows_replayed_steps():
    def make(seed):
        model = torch.nn.Sequential()
        model.embed = torch.nn.Embedding(11, 11)
        torch.nn.init.constant_(model.embed.weight, seed)
        ema = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.9))
        options = {"extra": {"ema": ema}, "after_step": lambda _: ema.update_parameters(model)}
        return model, ema, adamw(seed, model, **options)[2]

    donor, joiner = make(0), make(1)
    train([donor], range(3))
    send(donor[2].state, joiner[2].state)
    for update in train([donor], range(3, 6)):
        joiner[2].apply(update)
    assert joiner[1].n_averaged == 6
    assert bits(joiner[1].parameters()) == bits(donor[1].parameters())


def error_of_repeats(bits, applied):
    """How far off the sum of what arrives is, when one gradient is offered 30 times."""
    torch.manual_seed(0)
    model, compression = torch.nn.Linear(331, 211), Quantized(bits)
    replica = Replica(model, torch.optim.SGD(model.parameters(), lr=1.0), compression=compression)
    gradients = [torch.randn_like(param) for param in model.parameters()]
    gradients[0][:9] = 0
    torch.nn.init.zeros_(model.weight)
    for step in range(30):
        model.weight.grad, model.bias.grad = gradients
        sent = replica.contribution()
        replica.apply(update_from(step + 1, [sent, sent], [2.0, 2.0]))
        compression.settle(applied)
    assert sent.nbytes * 8 < (bits + 0.26) * 332 * 211
    assert not model.weight[:8].any()
    return (model.weight / 30 + gradients[0]).norm() / gradients[0].norm()


@pytest.mark.parametrize("bits", [2, 4])
def test_error_feedback_makes_up_for_rounding_but_only_for_gradients_that_were_used(bits):
    assert error_of_repeats(bits, True) * 20 < error_of_repeats(bits, False) < 0.7


@pytest.mark.parametrize("compression", [None, Quantized()])
def test_an_update_of_another_size_changes_nothing(compression):
    replica = adamw(0, compression=compression)[2]
    before = replicated(replica.state)
    with pytest.raises(ProtocolError):
        replica.apply(update_from(1, [np.ones((3, 34), np.uint8 if compression else np.float32)]))
    assert replicated(replica.state) == before


@pytest.mark.parametrize(
    ("make", "match"),
    [
        (lambda m, o: Replica(o, m), "optimizer must be"),
        (lambda m, o: Replica(m, o, torch.amp.GradScaler("cpu")), "scheduler must be"),
        (lambda m, o: Replica(m, o, clip_norm=math.nan), "clip_norm"),
        (lambda m, o: Replica(m, o, extra={"n": 3}), r"'n' \(int\) needs state_dict"),
        (lambda m, o: Replica(m, o, extra={"optimizer": m}), "taken"),
        (lambda m, o: Replica(m.requires_grad_(False), o), "no parameter"),
        (lambda m, o: Quantized(3), "2 or 4"),
    ],
)
def test_a_wrong_argument_is_named(make, match):
    model = Net(0)
    with pytest.raises(ConfigError, match=match):
        make(model, torch.optim.SGD(model.parameters()))
