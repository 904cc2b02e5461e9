"""Under both DiLoCos, a frozen Parameter that the loop moves is averaged, and none is unfrozen."""

import threading

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.distributed.tensor import DTensor, distribute_tensor

import swarmfill
from swarmfill.errors import ConfigError, LayoutMismatch
from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.export import export
from tests.torch import nodes
from tests.torch.schemes.dilocos import MAKERS, each_scheme
from tests.torch.schemes.jobs import Job, both_dilocos
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.support import bits, replicated, together

EXPERTS = 5


def frozen(values):
    return nn.Parameter(values, requires_grad=False)


class Mixture(nn.Module):
    """`scale` never moves, and has more digits than a sync carries."""

    def __init__(self):
        super().__init__()
        self.base = nn.Linear(4, 4).requires_grad_(False)
        self.block = nn.ModuleDict({"router": nn.Linear(4, EXPERTS, bias=False)})
        self.block.router.balance = frozen(torch.full((EXPERTS,), 0.5))
        self.block.router.scale = frozen(torch.rand(1, dtype=torch.float64))
        self.register_buffer("count", torch.zeros(()))

    def forward(self):
        self.count += 1
        return self.block.router(self.base(torch.ones(4))).sum()

    @property
    def balance(self):
        return self.block.router.balance

    def nudge(self, times):
        move = times * torch.arange(1.0, EXPERTS + 1)
        if isinstance(balance := self.balance, DTensor):
            move = distribute_tensor(move, balance.device_mesh, balance.placements)
        balance.data.add_(move)


def build(scheme, device="cpu", kind="plain", **options):
    with torch.device(device):
        model = Mixture()
    wrapped = nodes.spread(model, kind)
    return model, MAKERS[scheme](wrapped, torch.optim.SGD(model.parameters(), 1e-3), **options)


def final(model, replica):
    if isinstance(replica, StreamingDiLoCo):
        model.load_state_dict(replica.synced(), strict=False)
    return model


def train(model, worker, steps, times=1, each=lambda: None):
    while worker.step < steps:
        model().backward()
        model.nudge(times)
        each()
        worker.commit()


def moves(values):
    """For each expert, how many single nudges these values stand for."""
    return ((torch.tensor(nodes.whole(values)) - 0.5) / torch.arange(1, EXPERTS + 1)).tolist()


def about(count):
    return pytest.approx([count] * EXPERTS, rel=0.01)


@pytest.fixture(autouse=True)
def patient(monkeypatch, unhurried):
    keep_in_lockstep(monkeypatch, 0)


@each_scheme
def test_a_routers_bias_is_averaged_with_no_argument(configs, scheme):
    built, barrier = [build(scheme), build(scheme, "meta")], threading.Barrier(2, timeout=60)
    scale = built[0][0].block.router.scale.clone()

    def loop(index, worker):
        train(built[index][0], worker, 24, 1 + 2 * index, barrier.wait)

    together(configs, [replica for _, replica in built], loop)
    first, second = (final(*each) for each in built)
    assert bits(first.parameters()) == bits(second.parameters())
    assert 2 * 20 < min(moves(first.balance)) <= max(moves(first.balance)) < 2 * 24.2
    assert bits([second.block.router.scale]) == bits([scale])


@pytest.mark.parametrize("scheme", ["diloco", "1 part"])
@pytest.mark.parametrize(
    ("before", "after"), [(None, None), (None, []), (None, ["*.balance", "base.*"]), ([], None)]
)
def test_a_restore_and_an_export_have_the_groups_values_whatever_is_averaged(
    configs, tmp_path, scheme, before, after
):
    (model, replica), times = build(scheme, averaged_parameters=before), before is None
    with replica.found(configs[0]) as worker:
        train(model, worker, 8, times)
        model.count += 100  # No sync has carried this, or the next.
        model.nudge(100 * times)
        path = worker.save(tmp_path / "saved")
    export(path, tmp_path / "out")
    exported = load_file(tmp_path / "out" / "model.safetensors")
    assert moves(exported["block.router.balance"]) == about(8 * times)
    model, replica = build(scheme, "meta", averaged_parameters=after)
    step = swarmfill.restore(replica.state, path)
    assert bits(model.state_dict().values()) == bits(map(exported.get, model.state_dict()))
    with replica.found(configs[0], step=step) as worker:
        train(model, worker, 16, after != [])
    assert moves(final(model, replica).balance) == about(8 * times + 8 * (after != []))


def test_a_frozen_base_stays_replicated_and_unsent():
    def layer():
        attention = nn.ModuleDict({"base": nn.Linear(8, 8), "norm": nn.RMSNorm(8)})
        attention.requires_grad_(False)["lora"] = nn.Linear(8, 2)
        return nn.ModuleDict({"attention": attention, "norm": nn.RMSNorm(8).requires_grad_(False)})

    model = nn.Sequential(layer(), layer(), nn.LayerNorm(8).requires_grad_(False))
    replica = MAKERS["4 parts"](model, torch.optim.SGD(model.parameters(), 1))
    assert not replica._averaged.size
    assert replica.state.tensors["model.0.norm.weight"] is model[0].norm.weight


@each_scheme
def test_a_named_matrix_is_averaged_and_a_joiner_must_name_it_too(configs, scheme):
    model, replica = build(scheme, averaged_parameters=["base.weight"])
    before = model.base.weight.clone()
    with replica.found(configs[0]) as worker:
        train(model, worker, 8, 0, lambda: model.base.weight.fill_(2))
        with pytest.raises(LayoutMismatch, match=r"frozen model\.|synced buffers"):
            build(scheme)[1].join(configs[1])
    assert (final(model, replica).base.weight - 2).abs().max() < 0.03 < (before - 2).abs().min()


def test_a_tied_matrix_counts_as_trained_under_each_of_its_names():
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4).requires_grad_(False), nn.Linear(4, 4))
    model[2].weight, model[2].bias = model[0].weight, frozen(torch.zeros(4))
    assert MAKERS["diloco"](model, torch.optim.SGD(model.parameters(), 1))._averaged.size == 4


@each_scheme
def test_the_error_for_one_that_moves_unnamed_tells_how_to_average_it(configs, scheme):
    model, replica = build(scheme, averaged_parameters=[])
    with (
        pytest.raises(swarmfill.NotReproducible, match=r"router\.balance.*averaged_parameters"),
        replica.found(configs[0]) as worker,
    ):
        train(model, worker, 10_000)


@pytest.mark.parametrize("patterns", [["block.router.weight"], ["count"], "base.weight"], ids=str)
def test_only_frozen_parameters_can_be_named(patterns):
    with pytest.raises(ConfigError, match="averaged_parameters"):
        build("diloco", averaged_parameters=patterns)


def ranks_nudge(config, scheme, kind, source, path):
    """A rank of four has no row of the bias."""
    model, replica = build(scheme, "meta" if source and kind != "ddp" else "cpu", kind)
    step = swarmfill.restore(replica.state, source) if source else 0
    began = moves(model.balance)
    with replica.found(config, step=step) as worker:
        while worker.step < (16 if source else 8):
            replica._model().backward()
            model.nudge(1)
            worker.commit()
        worker.save(path)
    return began, moves(final(model, replica).balance)


@pytest.mark.parametrize("scheme", ["diloco", "1 part"])
@pytest.mark.parametrize(("kind", "size"), [("fsdp", 4), ("hsdp", 4), ("ddp", 2)])
def test_ranks_share_the_bias_through_a_restore(lab, scheme, kind, size):
    for _, ended in lab.run(size, ranks_nudge, lab.config("a"), scheme, kind, None, "first"):
        assert ended == about(8)
    for began, ended in lab.run(2, ranks_nudge, lab.config("b"), scheme, "fsdp", "first", "second"):
        assert began == about(8) and ended == about(16)


def ranks_meet(config, scheme, founds):
    model, replica = build(scheme, "cpu" if founds else "meta", "fsdp")
    with replica.found(config) if founds else replica.join(config) as worker:
        if founds:
            train(model, worker, 8)
            nodes.tell("moved")
            while not nodes.told("joined"):
                train(model, worker, worker.step + 1, 0)
        seen = moves(model.balance)
        nodes.tell("joined")
    return seen


@pytest.mark.parametrize("scheme", ["diloco", "1 part"])
def test_a_joiner_of_other_ranks_gets_the_groups_bias(lab, scheme):
    founder = lab.start(2, ranks_meet, lab.config("a"), scheme, True)
    nodes.hear(lab.folder / "moved")
    assert lab.run(3, ranks_meet, lab.config("b", "a"), scheme, False) == [about(8)] * 3
    assert lab.results(founder) == [about(8)] * 2


@each_scheme
@pytest.mark.parametrize("dtype", ["float4_e2m1fn_x2", "float8_e4m3fn"])
def test_a_buffer_of_single_bytes_is_copied_and_not_averaged(configs, scheme, dtype):
    if not hasattr(torch, dtype):
        pytest.skip("This PyTorch has no such type.")
    models = [nn.Linear(4, 4) for _ in "ab"]
    for model, value in zip(models, (0x23, 0), strict=True):
        model.register_buffer("packed", torch.full((6,), value).byte().view(getattr(torch, dtype)))

    def loop(index, worker):
        while worker.step < 8:
            models[index](torch.ones(4)).sum().backward()
            worker.commit()

    replicas = [MAKERS[scheme](m, torch.optim.SGD(m.parameters(), 0.01)) for m in models]
    together(configs, replicas, loop)
    assert not replicas[0]._averaged.size
    assert models[1].packed.view(torch.uint8).tolist() == [0x23] * 6


@each_scheme
@pytest.mark.parametrize("how", ["unfrozen", "added"])
def test_a_layer_that_was_not_trained_is_refused_before_anything_changes(configs, scheme, how):
    model = Mixture()
    optimizer = torch.optim.SGD((model if how == "unfrozen" else model.block).parameters(), 0.1)
    replica = MAKERS[scheme](model, optimizer)
    with replica.found(configs[0]) as worker:
        before, state = bits(model.parameters()), replicated(replica.state)
        model.base.requires_grad_(True)
        if how == "added":
            optimizer.add_param_group({"params": model.base.parameters()})
        model().backward()
        with pytest.raises(ConfigError, match=r"'model\.base\.weight'.*freeze it after"):
            worker.commit()
        assert bits(model.parameters()) == before and replicated(replica.state) == state


def thaws(config, scheme, kind, founds):
    job = Job(scheme, kind=kind)
    job.bare.bias.requires_grad_(False)
    before = nodes.whole(job.bare.bias)
    with job.replica.found(config, size=2) if founds else job.replica.join(config) as worker:
        stayed = not job.bare.bias.requires_grad and job.run(worker, 8)
        stayed = stayed and nodes.whole(job.bare.bias) == pytest.approx(before, abs=0.01)
        job.bare.bias.requires_grad_(True)
        job.run(worker, 24)
    return stayed, nodes.whole(job.bare.bias) != pytest.approx(before, abs=0.03)


@both_dilocos
@pytest.mark.parametrize("kind", ["plain", "fsdp"])
def test_a_layer_that_was_frozen_after_the_adapter_was_made_can_be_unfrozen(lab, scheme, kind):
    size = 1 if kind == "plain" else 2
    founder = lab.start(size, thaws, lab.config("a"), scheme, kind, True)
    joiner = lab.start(size, thaws, lab.config("b", "a"), scheme, kind, False)
    assert lab.results(founder) == lab.results(joiner) == [(True, True)] * size
