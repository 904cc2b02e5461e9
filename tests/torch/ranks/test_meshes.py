"""Tensor and expert parallelism, and wrapped weights, against one process on the whole batch."""

import itertools

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import DataParallelMeshDims, fully_shard
from torch.distributed.tensor import DTensor, Partial, Shard, distribute_module, distribute_tensor
from torch.distributed.tensor.experimental import implicit_replication
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

import swarmfill
from swarmfill.errors import UnsupportedValue
from swarmfill.torch import Replica, StreamingDiLoCo
from swarmfill.torch.schemes.local import stopwatch
from tests.torch.nodes import hear, tell, whole

LAYOUTS = {"plain": 1, "tensor": 2, "fsdp+tensor": 4, "experts": 4, "spmd": 2, "columns": 2}


class Experts(nn.Module):
    """Every sample goes through both. Each rank of a `mesh` has one, and its own samples."""

    def __init__(self):
        super().__init__()
        self.weight, self.mesh = nn.Parameter(torch.randn(2, 6, 6) / 4), None

    def forward(self, x):
        if not self.mesh:
            return (x @ self.weight).tanh().sum(0)
        x = DTensor.from_local(x, self.mesh, [Shard(0)]).full_tensor(grad_placements=[Partial()])
        summed = DTensor.from_local((x @ self.weight.to_local()).tanh()[0], self.mesh, [Partial()])
        return summed.redistribute(placements=[Shard(0)]).to_local().clone()


class Model(nn.Module):
    def __init__(self, seed):
        super().__init__()
        torch.manual_seed(seed)
        self.embed, self.head, self.experts = nn.Embedding(11, 6), nn.Linear(6, 11), Experts()
        self.mlp = nn.Sequential(nn.Linear(6, 10), nn.Tanh(), nn.Linear(10, 6))
        self.bias = nn.Parameter(torch.rand(3, 6), requires_grad=False)
        self.register_buffer("shift", torch.rand(6))
        self.register_buffer("table", torch.rand(6) + 0.5, persistent=False)

    def forward(self, samples):
        x = self.embed(samples % 11) * self.table + self.shift + self.bias.sum(0)
        logits = self.head(x + self.mlp(x) + self.experts(x))
        logits = logits.to_local() if isinstance(logits, DTensor) else logits
        return nn.functional.cross_entropy(logits, (samples * 3 + 1) % 11)


def spread(model, layout):
    size, plan = dist.get_world_size(), {"0": ColwiseParallel(), "2": RowwiseParallel()}
    grid = dist.init_device_mesh(
        "cpu", (max(size // 2, 1), min(size, 2)), mesh_dim_names=("a", "b")
    )
    line = dist.init_device_mesh("cpu", (size,), mesh_dim_names=("data",))
    if "tensor" in layout:
        parallelize_module(model.mlp, grid["b"], plan)
    if layout == "fsdp+tensor":
        fully_shard(model, mesh=grid["a"])
    elif layout == "experts":
        experts = model.experts
        experts.weight = nn.Parameter(distribute_tensor(experts.weight, grid["b"], [Shard(0)]))
        experts.mesh = grid["b"]
        fully_shard(experts, mesh=grid["a"], shard_placement_fn=lambda _: Shard(1))
        experts.set_gradient_divide_factor(size)
        experts.set_force_sum_reduction_for_comms(True)
        fully_shard(model, mesh=line)
    elif layout == "spmd":
        dims = DataParallelMeshDims(shard="data")
        fully_shard(distribute_module(model, line), mesh=line, dp_mesh_dims=dims)
    elif layout == "columns":
        fully_shard(model, mesh=line, shard_placement_fn=lambda p: Shard(p.ndim - 1))
    return model


def build(scheme, layout, seed, length):
    with torch.device("meta" if seed is None else "cpu"):
        model = Model(seed or 0)
    optimizer = torch.optim.SGD(spread(model, layout).parameters(), 0.2, foreach=False)
    options = {"clip_norm": 0.5, "sampler": swarmfill.Sampler(length, 8)}
    if scheme is StreamingDiLoCo:
        options |= {"inner_steps": 7, "overlap": 0, "precision": torch.float32}
        options["averaged_parameters"] = ["bias"]
    return model, scheme(model, optimizer, **options)


def step(model, worker, samples):
    with implicit_replication():
        loss = model(samples)
        loss.backward()
    worker.commit(loss, len(samples))


def weights_of(model, replica):
    if isinstance(replica, StreamingDiLoCo):
        model.load_state_dict(replica.synced(), strict=False)
    return {name: whole(each) for name, each in (*model.state_dict().items(), ("", model.table))}


def alone(config, scheme, layout):
    model, replica = build(scheme, layout, 0, 8 * 9 + 1)
    weights, apply = [], replica.apply
    replica.apply = lambda update: (weights.append(update.weight), apply(update))
    with replica.found(config) as worker:
        for samples in worker.batches(range(8 * 9 + 1)):
            if scheme is StreamingDiLoCo:
                model.bias.detach().mul_(0.9)
            step(model, worker, samples)
    return weights_of(model, replica), weights


@pytest.mark.parametrize("scheme", [Replica, StreamingDiLoCo])
def test_each_layout_trains_and_clips_as_one_process_does_on_the_whole_batch(lab, scheme):
    ends = {
        layout: lab.run(size, alone, lab.config("a"), scheme, layout)
        for layout, size in LAYOUTS.items()
    }
    ((expected, _),) = ends["plain"]
    for layout, ranks in ends.items():
        for (weights, _), name in itertools.product(ranks, expected):
            np.testing.assert_allclose(weights[name], expected[name], atol=2e-3, err_msg=layout)
        assert scheme is StreamingDiLoCo or ranks[0][1] == [8] * 9 + [1], layout


def one_pass(config, layout, seed):
    stopwatch._OVERRUN_S = 1e9  # No trainer loses its batches because the machine is busy.
    (model, replica), seen = build(StreamingDiLoCo, layout, seed, 8 * 80), []
    with replica.join(config) if config.neighbors else replica.found(config, size=3) as worker:
        tell(config.credentials.name)
        hear(*"abc")
        for samples in worker.batches(range(8 * 80)):
            step(model, worker, samples)
            seen += samples.tolist()
    return weights_of(model, replica), seen


def test_workers_with_different_meshes_make_one_pass_and_end_with_equal_bits(lab):
    plans = [("a", "", "fsdp+tensor", 0), ("b", "a", "experts", None), ("c", "a", "spmd", None)]
    started = [
        lab.start(LAYOUTS[layout], one_pass, lab.config(name, neighbors), layout, seed)
        for name, neighbors, layout, seed in plans
    ]
    ranks = list(itertools.chain(*map(lab.results, started)))
    assert all(weights == ranks[0][0] for weights, _ in ranks)
    seen = [each for _, each in ranks]
    assert (seen[0], seen[2]) == (seen[1], seen[3])
    assert sorted(itertools.chain(seen[0], seen[2], *seen[4:])) == list(range(8 * 80))


def joined_from(config, seed):
    """With no FSDP2, the parameters that tensor parallelism leaves alone are plain tensors."""
    model, replica = build(StreamingDiLoCo, "tensor", seed, 8)
    if seed is None:
        with pytest.raises(swarmfill.ConfigError, match="meta device"):
            replica.found(config)
        hear("founded")
    with replica.join(config) if seed is None else replica.found(config):
        weights = {name: whole(each) for name, each in model.state_dict().items()}
        tell("joined" if seed is None else "founded")
        hear("joined")
    return weights


def test_a_model_under_tensor_parallelism_alone_joins_from_meta(lab):
    founder = lab.start(2, joined_from, lab.config("a"), 0)
    assert lab.run(2, joined_from, lab.config("b", "a"), None) == lab.results(founder)


def with_a_table_from_meta(config):
    with torch.device("meta"):
        model = Model(0)
    optimizer = torch.optim.SGD(spread(model, "spmd").parameters())
    replica = StreamingDiLoCo(model, optimizer)
    for each in model.state_dict().values():
        each.fill_(0.1)
    with pytest.raises(swarmfill.ConfigError, match=r"'model\.table' was built on the meta"):
        replica.found(config)
    model.table.zero_()
    replica.found(config).close()


def test_a_table_that_is_a_dtensor_needs_values_too(lab):
    lab.run(2, with_a_table_from_meta, lab.config("a"))


def declared(config):
    """As under context parallelism, FSDP2 spans four ranks, of which two share each sample."""
    grid = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "context"))
    model = fully_shard(Model(0), mesh=dist.init_device_mesh("cpu", (4,)))
    sampler = swarmfill.Sampler(4, 4, shuffle=False)
    optimizer = torch.optim.SGD(model.parameters())
    replica = StreamingDiLoCo(model, optimizer, sampler=sampler, data_mesh=grid["data"])
    with replica.found(config) as worker:
        return next(worker.batches(range(4))).tolist()


def test_a_data_mesh_says_which_ranks_share_samples(lab):
    assert lab.run(4, declared, lab.config("a")) == [[0, 1], [0, 1], [2, 3], [2, 3]]


def with_own_experts():
    model, grid = Model(0), dist.init_device_mesh("cpu", (2, 1), mesh_dim_names=("own", "shared"))
    fully_shard(model.experts, mesh=grid["shared"])
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)))
    with pytest.raises(UnsupportedValue, match=r"model\.experts\.weight.*its mesh lacks"):
        StreamingDiLoCo(model, torch.optim.SGD(model.parameters()))


def test_experts_that_each_rank_has_under_one_name_are_refused(lab):
    lab.run(2, with_own_experts)


def in_float8(config, seed):
    from torchao import float8

    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(16, 32), nn.Tanh(), nn.Linear(32, 16))
    settings = float8.Float8LinearConfig(enable_fsdp_float8_all_gather=True, emulate=True)
    float8.convert_to_float8_training(model, config=settings)
    if is_sharded := dist.get_world_size() > 1:
        fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)))
        float8.precompute_float8_dynamic_scale_for_fsdp(model)
    optimizer = torch.optim.AdamW(model.parameters(), 0.02)
    replica = StreamingDiLoCo(model, optimizer, inner_steps=4, sampler=swarmfill.Sampler(640, 16))
    inputs = torch.randn(640, 16, generator=torch.Generator().manual_seed(0))
    with replica.join(config) if config.neighbors else replica.found(config, size=2) as worker:
        assert not is_sharded or model[0].weight._local_tensor._precomputed_scale is None
        tell(config.credentials.name)
        hear(*"ab")
        for batch in worker.batches(inputs):
            loss = (model(batch) - batch).square().mean()
            loss.backward()
            worker.commit(loss)
    model.load_state_dict(replica.synced(), strict=False)
    rows = [each.to_local() if is_sharded else each for each in model.parameters()]
    weights = [getattr(each, "_tensor", each).tolist() for each in rows]
    return weights, (model(inputs) - inputs).square().mean().item()


def test_float8_weights_train_and_sync_with_and_without_shards(lab):
    pytest.importorskip("torchao")
    founder = lab.start(1, in_float8, lab.config("a"), 0)
    (first, _), (second, loss) = lab.run(2, in_float8, lab.config("b", "a"), 1)
    ((weights, _),) = lab.results(founder)
    assert [a + b for a, b in zip(first, second, strict=True)] == weights and loss < 0.6


def test_float8_weights_of_one_process_join_from_meta(configs):
    float8 = pytest.importorskip("torchao.float8")
    settings = float8.Float8LinearConfig(enable_fsdp_float8_all_gather=True, emulate=True)
    models = [nn.Sequential(nn.Linear(16, 16, device=each)) for each in ("cpu", "meta")]
    float8.convert_to_float8_training(models[1], config=settings)
    founder, joiner = (StreamingDiLoCo(m, torch.optim.SGD(m.parameters(), 0.1)) for m in models)
    with pytest.raises(swarmfill.ConfigError, match="meta device"):
        joiner.found(configs[1])
    with founder.found(configs[0]), joiner.join(configs[1]) as worker:
        own, theirs = models[1][0].weight._tensor, models[0][0].weight
        assert torch.equal(own, theirs)
        models[1](torch.ones(16, 16)).sum().backward()
        worker.commit()
        assert (own < theirs).all()


class Packed(torch.Tensor):
    """Like a weight of four bits, its values are not one plain tensor of its shape."""

    def __new__(cls, codes):
        return torch.Tensor._make_wrapper_subclass(cls, [2 * len(codes)], dtype=torch.float32)

    def __init__(self, codes):
        self.codes = codes

    def __tensor_flatten__(self):
        return ["codes"], None

    @classmethod
    def __torch_dispatch__(cls, operation, types, args=(), kwargs=None):
        return Packed(args[0].codes)


def test_a_packed_weight_is_refused_with_a_remedy():
    model = nn.Linear(2, 2)
    model.base = nn.Parameter(Packed(torch.zeros(4, dtype=torch.uint8)), requires_grad=False)
    with pytest.raises(UnsupportedValue, match=r"model\.base.*Keep a quantized base out"):
        StreamingDiLoCo(model, torch.optim.SGD([model.weight]))
