"""The outer settings of both DiLoCos, and what a few bits a value must leave alone."""

import threading

import pytest
import torch
from torch import nn

import swarmfill
from swarmfill.outer.momentum import for_group
from swarmfill.torch import DiLoCo, Quantized, Replica, StreamingDiLoCo, optim
from tests.torch import programs
from tests.torch.runs import DATA, Run
from tests.torch.support import send, together


def test_the_default_momentum_grows_with_the_group():
    assert [for_group(size) for size in (0, 1, 4, 8, 20, 160)] == [0.5, 0.5, 0.5, 0.75, 0.9, 0.9]


def momentum_of(replica, model, config, step=0):
    """Read from how a part coasts, in two rounds with no gradient."""
    with replica.found(config, step=step) as worker:
        places = []
        for factor in (1, 0, 0, 0):
            for _ in range(4):
                (sum(each.sum() for each in model.parameters()) * factor).backward()
                worker.commit()
            weights = replica.synced() if isinstance(replica, StreamingDiLoCo) else None
            places.append(
                next(iter(weights.values() if weights else model.parameters())).sum().item()
            )
    return (places[3] - places[2]) / (places[2] - places[1])


def build(scheme, **options):
    model = nn.Linear(64, 1, bias=False)
    if scheme is StreamingDiLoCo:
        options |= {"parts": 1, "overlap": 0, "precision": torch.float32}
    return scheme(model, torch.optim.SGD(model.parameters(), 0.1), inner_steps=4, **options), model


def named(scheme, momentum):
    if scheme is StreamingDiLoCo:
        return {"outer_momentum": momentum}
    return {"outer": lambda params: optim.SGD(params, 0.7, momentum=momentum, nesterov=True)}


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_a_small_group_gets_a_small_momentum_unless_the_program_names_one(configs, scheme):
    assert momentum_of(*build(scheme), configs[0]) == pytest.approx(0.5, abs=0.02)
    replica, model = build(scheme, **named(scheme, 0.9))
    assert momentum_of(replica, model, configs[0]) == pytest.approx(0.9, abs=0.02)


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
@pytest.mark.parametrize(("now", "wanted"), [(None, 0.5), (0.6, 0.6), (0.8, 0.8)])
def test_a_restore_takes_the_programs_momentum_or_else_the_default(
    configs, tmp_path, scheme, now, wanted
):
    with build(scheme, **named(scheme, 0.8))[0].found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
    options = named(scheme, now) if now else {}
    (restored, _), (joiner, model) = (build(scheme, **options) for _ in "ab")
    swarmfill.restore(restored.state, path)
    send(restored.state, joiner.state)
    assert momentum_of(joiner, model, configs[0]) == pytest.approx(wanted, abs=0.02)


def test_a_run_of_028297a_goes_on_with_its_momentum():
    streaming, rounds = Run(programs.sampled_streaming), Run(programs.sampled_rounds)
    swarmfill.restore(streaming.state, DATA / "028297a/sampled_streaming.safetensors")
    swarmfill.restore(rounds.state, DATA / "028297a/sampled_rounds.safetensors")
    assert streaming.training._synced.outer == {"outer_rate": 1.0, "outer_momentum": 0.9}
    with rounds.training._sized_momentum(1):
        assert rounds.training._outer.param_groups[0]["momentum"] == 0.9


def quantizing(model, optimizer, streams, parts, bits=2):
    """At 2 bits no level is zero, so only the notes can keep a row for padding still."""
    if streams:
        return StreamingDiLoCo(model, optimizer, inner_steps=4, parts=parts, bits=bits)
    return Replica(model, optimizer, compression=Quantized(bits))


@pytest.mark.parametrize("streams", [False, True], ids=["quantized", "streaming"])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("width", [2, 4])
def test_masked_weights_stay_as_they_are_in_a_group(configs, streams, dtype, width):
    chance = torch.Generator().manual_seed(0)
    mask, start = torch.rand(1000, generator=chance) < 0.5, torch.arange(1000.0) % 2 / 64

    def train(index, worker):
        both, steps = 0, 8 if width == 4 else 32  # Three levels take longer to move every weight.
        while both < steps and not ended.is_set():
            models[index][0].grad = (torch.randn(1000) * mask).to(dtype)
            both += len(worker.commit().contributors) == 2
        ended.set()

    models, ended = (
        [nn.ParameterList([start.to(dtype, copy=True)]) for _ in "ab"],
        threading.Event(),
    )
    replicas = [
        quantizing(m, torch.optim.SGD(m.parameters(), 0.01), streams, 1, width) for m in models
    ]
    assert len(together(configs, replicas, train)) == 2
    for model, replica in zip(models, replicas, strict=True):
        for weights in (model[0].float(), (replica.synced()["0"] if streams else model[0]).float()):
            assert torch.equal(weights[~mask], start[~mask])
            assert (weights[mask] != start[mask]).float().mean() > 0.9


@pytest.mark.parametrize("streams", [False, True], ids=["quantized", "streaming"])
@pytest.mark.parametrize("tied", [False, True], ids=["alone", "tied"])
def test_the_row_for_padding_moves_only_if_it_is_trained(configs, streams, tied):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(3, 1), nn.Embedding(9, 48, padding_idx=4))
    optimizer, table = torch.optim.AdamW(model.parameters(), 0.01), model[1].weight
    replica = quantizing(model, optimizer, streams, parts=2)
    with replica.found(configs[0]) as worker:
        while worker.step < 20:
            (model[1](torch.arange(9)).sin().sum() + tied * table.sum()).backward()
            worker.commit()
    for weights in (table, replica.synced()["1.weight"] if streams else table):
        assert weights[4].max() < -0.1 if tied else not weights[4].any()


@pytest.mark.parametrize("streams", [False, True], ids=["quantized", "streaming"])
def test_one_tables_trained_row_for_padding_does_not_move_anothers(configs, streams):
    model = nn.Sequential(*(nn.Embedding(9, 48, padding_idx=4) for _ in "ab"))
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    replica = quantizing(model, optimizer, streams, parts=1)
    with replica.found(configs[0]) as worker:
        while worker.step < 20:
            (model[0].weight.sum() + model[1](torch.arange(9)).sin().sum()).backward()
            worker.commit()
    for weights in (model.state_dict(), replica.synced() if streams else model.state_dict()):
        assert weights["0.weight"][4].max() < -0.1 and not weights["1.weight"][4].any()


def test_a_run_of_028297a_keeps_its_momentum_through_a_second_restore(configs, tmp_path):
    path = DATA / "028297a/sampled_streaming.safetensors"
    for name in "ab":
        step = swarmfill.restore((run := Run(programs.sampled_streaming)).state, path)
        assert run.training._synced.outer == {"outer_rate": 1.0, "outer_momentum": 0.9}
        with run.training.found(configs[0], step=step) as worker:
            path = worker.save(tmp_path / name)
