"""Both DiLoCos average the model's floating-point buffers, so that a run ends with one model."""

import math
import threading

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.distributed.fsdp import fully_shard

import swarmfill
from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.export import export
from tests.torch.schemes.dilocos import MAKERS, each_scheme
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.support import bits, together


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm = nn.BatchNorm1d(4, momentum=0.5)
        self.register_buffer("bias", torch.zeros(3))
        self.register_buffer("same_bias", self.bias)
        self.register_buffer("count", torch.zeros(()))
        self.register_buffer("mask", torch.tensor([-math.inf, 0.1], dtype=torch.float64))
        self.register_buffer("place", torch.zeros((), dtype=torch.long))
        self.register_buffer("hidden", torch.zeros(2))

    def forward(self, lab, spread=1.0):
        """The labs' data have the means 0 and 10, and push the bias at different speeds."""
        self.bias += 1 + 2 * lab
        self.count += 1
        self.place += 1 + lab
        self.hidden = torch.full((2,), float(lab))
        return self.norm(10 * lab + spread * torch.tensor([[-1.0] * 4, [1.0] * 4])).square().sum()


def build(scheme, model=None):
    model = model or Model()
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    return model, MAKERS[scheme](model, optimizer, unsynced_buffers=["hidden"])


def final(model, replica):
    if isinstance(replica, StreamingDiLoCo):
        model.load_state_dict(replica.synced(), strict=False)
    return model


def run(configs, built, steps=24, spread=1.0, each=lambda index, worker: None):
    """The workers go in step, so that each sync holds the same steps of all."""
    barrier = threading.Barrier(len(built), timeout=60)

    def loop(index, worker):
        while worker.step < steps:
            built[index][0](index % 2, spread).backward()
            each(index, worker)
            barrier.wait()
            worker.commit()

    together(configs, [replica for _, replica in built], loop)


@pytest.fixture(autouse=True)
def patient(monkeypatch, unhurried):
    keep_in_lockstep(monkeypatch, 0)


@each_scheme
def test_a_run_ends_with_one_model(configs, scheme):
    built = [build(scheme) for _ in range(2)]
    run(configs, built)
    assert [model.count.item() for model, _ in built] == [24, 24]
    first, second = (final(*each) for each in built)
    for name in ("norm.running_mean", "norm.running_var", "bias", "count", "mask"):
        assert bits([first.get_buffer(name)]) == bits([second.get_buffer(name)]), name
    assert first.norm.running_mean.tolist() == pytest.approx([5] * 4, abs=0.1)
    assert 2 * 20 < first.bias.min() <= first.bias.max() < 2 * 24.2
    assert bits([first.mask]) == bits([Model().mask])
    assert (first.place, second.place, first.hidden[0], second.hidden[0]) == (24, 48, 0, 1)


@each_scheme
def test_a_variance_that_falls_to_nothing_is_never_negative(configs, scheme):
    built, least = [build(scheme) for _ in range(2)], []
    for model, _ in built:
        model.norm.momentum = 0.99
        model.norm.running_var = torch.tensor([0.3, 0.7, 1.1, 1.9])

    def look(index, _):
        model, replica = built[index]
        least.append(min(model.norm.running_var.min(), replica._averaged.group[-4:].min()))

    run(configs, built, spread=1e-9, each=look)
    assert min(least) >= 0


@each_scheme
def test_a_flipped_buffer_does_not_reach_the_group(configs, caplog, scheme):
    built = [build(scheme) for _ in range(3)]

    def flip(index, worker):
        if (index, worker.step) == (2, 9):
            built[2][0].bias[1] = 1e12

    run(configs, built, each=flip)
    assert all(model.bias.max() < 60 for model, _ in built)
    assert "w2 moved them far more" in caplog.text


@each_scheme
def test_a_checkpoint_and_its_export_have_the_groups_buffers(configs, tmp_path, scheme):
    built, path = [build(scheme) for _ in range(2)], tmp_path / "saved"
    group = []

    def save(index, worker):
        if (index, worker.step) == (1, 14):
            worker.save(path)
            built[1][1]._averaged.hand_out()
            group.append(built[1][1]._averaged.synced())

    run(configs, built, steps=16, each=save)
    model, replica = build(scheme)
    swarmfill.restore(replica.state, path)
    export(path, tmp_path / "out")
    exported = load_file(tmp_path / "out" / "model.safetensors")
    for name in ("norm.running_mean", "bias", "same_bias"):
        assert bits([model.get_buffer(name), exported[name]]) == bits([group[0][name]] * 2)


@each_scheme
def test_a_worker_whose_buffer_stays_wild_does_not_freeze_the_others(configs, caplog, scheme):
    built = [build(scheme) for _ in range(3)]

    def spoil(index, _):
        if index == 2:
            built[2][0].norm.running_mean += 1e9

    run(configs, built, each=spoil)
    first = final(*built[0])
    assert first.norm.running_mean.tolist() == pytest.approx([5] * 4, abs=0.2)
    assert caplog.text.count("w2 moved them far more") <= 2 * len(built)


@each_scheme
def test_a_held_workers_buffers_do_not_count(configs, scheme):
    built = [build(scheme) for _ in range(3)]

    def spoil(index, _):
        built[index][0].norm.bias.grad.fill_(1e6 if index == 2 else 1)
        built[index][0].norm.weight.grad.fill_(1e6 if index == 2 else 1)
        built[index][0].bias += 100 * (index == 2)

    run(configs, built, each=spoil)
    assert 2 * 20 < final(*built[0]).bias.max() < 2 * 24.2


@each_scheme
def test_a_running_maximum_may_begin_at_the_lowest_number(configs, scheme):
    (model := Model()).register_buffer("most", torch.tensor(torch.finfo().min))
    built = build(scheme, model)
    run(configs, [built], steps=8, each=lambda _, worker: model.most.clamp_(min=-worker.step))
    assert final(*built).most == 0


def with_table(values, **options):
    """The table comes first, so that the other buffers would have to wait for it."""
    model = Model()
    model._buffers = {"table": torch.linspace(-1, 1, values), **model._buffers}
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    return model, MAKERS["4 parts"](model, optimizer, unsynced_buffers=["hidden"], **options)


@pytest.mark.parametrize("values", [10_000, 1 << 20])
def test_a_large_constant_stays_exact_and_holds_no_other_buffer_up(configs, caplog, values):
    built = [with_table(values) for _ in range(2)]
    run(configs, built)
    assert built[0][1].update_bytes() < 4100 * 34
    assert ("'table'" in caplog.text) == (values > 10_000)
    first, second = (final(*each) for each in built)
    assert bits([first.table, first.bias]) == bits([torch.linspace(-1, 1, values), second.bias])
    assert first.norm.running_mean.tolist() == pytest.approx([5] * 4, abs=0.1)


def test_a_large_buffer_is_synced_if_the_program_names_it(configs):
    built = [with_table(300_000, large_synced_buffers=["table"]) for _ in range(2)]
    run(configs, built, steps=8, each=lambda index, _: built[index][0].table.fill_(2 * index))
    assert all((final(*each).table - 1).abs().max() < 0.03 for each in built)


def test_a_pattern_that_matches_nothing_is_refused():
    model = nn.Linear(2, 2)
    with pytest.raises(swarmfill.errors.ConfigError, match="unsynced_buffers"):
        build("diloco", model)


def ranks_count_apart(config, scheme):
    model = Model()
    fully_shard(model, mesh=torch.distributed.init_device_mesh("cpu", (2,)))
    _, replica = build(scheme, model)
    with replica.found(config) as worker:
        while worker.step < 8:
            model(torch.distributed.get_rank()).backward()
            worker.commit()
    return final(model, replica).bias.tolist()


@pytest.mark.parametrize("scheme", ["diloco", "1 part"])
def test_every_rank_ends_with_the_groups_buffers(lab, scheme):
    first, second = lab.run(2, ranks_count_apart, lab.config("a"), scheme)
    assert first == second == pytest.approx([8] * 3, rel=0.01)
