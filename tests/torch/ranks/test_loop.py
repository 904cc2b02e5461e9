"""What a training loop may do on each rank of a worker, and what is refused at the start."""

import copy

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor, Partial
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

import swarmfill
from swarmfill.errors import ConfigError, LayoutMismatch, NotReproducible, UnsupportedValue
from swarmfill.torch import Quantized, Replica, StreamingDiLoCo
from tests.torch.nodes import Job, Model, hear, tell, told, whole


def refusals():
    def linear():
        return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))

    line = dist.init_device_mesh("cpu", (4,))
    grid = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "tensor"))
    both = parallelize_module(linear(), grid["tensor"], {"0": ColwiseParallel()})
    both[0].bias = nn.Parameter(DTensor.from_local(torch.ones(4), grid))
    fully_shard(both[1], mesh=grid["data"])
    summed = linear()
    summed[1].weight = nn.Parameter(DTensor.from_local(torch.ones(4, 4), line, [Partial()]))
    fully_shard((partly := linear())[0], mesh=line)
    models = [
        both,
        partly,
        summed,
    ]
    found = []
    for model in models:
        for scheme in (Replica, StreamingDiLoCo):
            with pytest.raises(UnsupportedValue) as refusal:
                scheme(model, torch.optim.SGD(model.parameters()))
        found.append((refusal.value.path, refusal.value.reason))
    early = torch.optim.SGD((late := linear()).parameters())
    with pytest.raises(ConfigError, match="after fully_shard"):
        Replica(fully_shard(late, mesh=line), early)
    table = fully_shard(nn.Embedding(4, 4, max_norm=1.0), mesh=line)
    with pytest.raises(UnsupportedValue, match="max_norm"):
        Replica(table, torch.optim.SGD(table.parameters()))
    switching = torch.optim.SGD(late.parameters())
    switching.train = switching.eval = bool
    with pytest.raises(ConfigError, match="schedule-free"):
        Replica(late, switching)
    uneven = fully_shard(nn.Linear(4, 4 + 100 * dist.get_rank()), mesh=line)
    with pytest.raises(ConfigError, match="different models"):
        Replica(uneven, torch.optim.SGD(uneven.parameters()))
    return found


def test_what_cannot_be_supported_is_refused_on_every_rank_with_its_cause(lab):
    first, *others = lab.run(4, refusals)
    assert all(each == first for each in others)
    causes = ["outside fully_shard", "outside fully_shard", "which values this rank holds"]
    assert all(cause in reason for cause, (_, reason) in zip(causes, first, strict=True))
    assert [path for path, _ in first] == [f"model.{layer}.weight" for layer in "011"]


class Counter:
    steps = 0

    def state_dict(self):
        return {"steps": self.steps}

    def load_state_dict(self, state):
        self.steps = state["steps"]


def everything(config, kind, seed):
    """With each option of `Replica` that the ranks have to follow."""
    counter, loads, scaler = Counter(), [], torch.amp.GradScaler("cpu", 4.0, growth_interval=3)

    def after_step(step):
        counter.steps += 1
        job.bare.frozen.bias.data.add_(1)
        job.bare.shift.add_(1)
        job.bare.embed.weight.detach().clamp_(-0.5, 0.5)

    job = Job(
        *("replica", kind, seed),
        scaler=scaler,
        compression=Quantized(),
        ema_decay=0.5,
        extra={"counter": counter},
        constant_buffers=["shift"],
        after_step=after_step,
        optimizer=torch.optim.Adagrad,
        after_load=lambda: loads.append(whole(job.bare.frozen.weight)),
    )
    enter = job.replica.join if config.neighbors else job.replica.found
    with enter(config) if config.neighbors else enter(config, size=2) as worker:
        while worker.step < 7:
            scaler.scale(job.model(torch.arange(4) + dist.get_rank())).backward()
            tell(f"{config.credentials.name} began")  # Neither may be left behind at the start.
            hear("a began", "b began")
            worker.commit()
            with torch.no_grad():  # The root then holds weights that the next step outdates.
                job.model(torch.arange(4))
    with torch.no_grad():
        loss = job.model(torch.arange(4)).item()
    average = {name: whole(each) for name, each in job.replica.ema().items()}
    rate = job.scheduler.get_last_lr(), job.optimizer.param_groups[0]["lr"]
    return (job.weights(), average, loss, rate, scaler.get_scale(), counter.steps), loads


@pytest.mark.parametrize("kind", ["fsdp", "ddp"])
def test_every_rank_follows_the_scale_the_rate_the_average_and_the_hooks(lab, kind):
    founder = lab.start(1, everything, lab.config("a"), "plain", 0)
    ranks = lab.run(2, everything, lab.config("b", "a"), kind, 1)
    ((expected, _),) = lab.results(founder)
    assert [end for end, _ in ranks] == [expected] * 2
    assert expected[-2:] == (16.0, 7) and torch.tensor(expected[0]["embed.weight"]).max() == 0.5
    assert [loads for _, loads in ranks] == [[expected[0]["frozen.weight"]]] * 2


def stale(config, scheme):
    """Gives the loss after a step that follows a forward pass, and that of the gathered weights."""
    model, samples = Model(0), torch.arange(4)
    plain, policy = copy.deepcopy(model), MixedPrecisionPolicy(reduce_dtype=torch.float64)
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)), mp_policy=policy)
    compiled = torch.compile(model, backend="eager")
    with scheme(compiled, torch.optim.SGD(model.parameters(), 1.0)).found(config) as worker:
        model(samples).backward()
        with torch.no_grad():
            before = model(samples).item()
            worker.commit()
            after = model(samples).item()
    plain.load_state_dict({name: torch.tensor(whole(t)) for name, t in model.state_dict().items()})
    return before, after, plain(samples).item()


@pytest.mark.parametrize("scheme", [Replica, StreamingDiLoCo])
def test_a_forward_pass_before_commit_leaves_no_old_weights_behind(lab, scheme):
    for before, after, expected in lab.run(2, stale, lab.config("a"), scheme):
        assert before != after == expected


def misusing(config):
    blank = Job("replica", "fsdp", None)
    with pytest.raises(ConfigError, match="meta device"):
        blank.replica.found(config)
    job = Job("replica", "fsdp", length=80)
    with torch.no_grad():
        job.model.frozen.bias.fill_(3)
    with job.replica.found(config) as worker:
        job.step(worker)
        assert job.weights()["frozen.bias"] == [3] * 7
        with torch.no_grad():
            job.model.embed.weight.mul_(2)
        with pytest.raises(NotReproducible, match=r"'model\.embed\.weight' changed outside"):
            job.step(worker)


def test_shards_may_be_written_before_found_and_not_between_commits(lab):
    lab.run(2, misusing, lab.config("a"))


def weighing(config):
    """Each sample's gradient is 1 in its own place, and the ranks' mean is over their samples."""
    model = nn.Embedding(10, 1, _weight=torch.zeros(10, 1))
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (4,)))
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    replica = Replica(model, optimizer, sampler=swarmfill.Sampler(10, 8))
    apply, weights, losses = replica.apply, [], []
    replica.apply = lambda update: (weights.append(update.weight), apply(update))
    with replica.found(config) as worker:
        for samples in worker.batches(range(10)):
            model(samples).sum().backward()
            optimizer.zero_grad()
            model(samples).mean().backward()
            worker.commit(float(dist.get_rank()), weight=len(samples))
            losses.append(worker.loss)
    return sorted(torch.tensor(whole(model.weight)).flatten().tolist()), weights, losses


def test_weights_add_up_and_a_batch_with_fewer_samples_than_ranks_counts_once(lab):
    ends = lab.run(4, weighing, lab.config("a"))
    assert ends[0] == ([-1 / 2] * 2 + [-1 / 8] * 8, [8, 2], [1.5, 1.5])
    assert [end[2] for end in ends] == [[1.5, 1.5]] * 4


def mixing(config):
    model, seen = nn.Embedding(60, 4), []
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)))
    sources = {"a": swarmfill.Source(36, weight={0: 1, 12: 3}), "b": swarmfill.Source(24, weight=1)}
    sampler = swarmfill.Sampler(sources, {0: 2, 8: 4})
    replica = Replica(model, torch.optim.SGD(model.parameters()), sampler=sampler)
    with replica.found(config) as worker:
        for samples in worker.batches({"a": range(36), "b": range(36, 60)}):
            model(samples).sum().backward()
            worker.commit()
            seen += samples.tolist()
    return seen


def test_ranks_divide_a_mixtures_batches(lab):
    first, second = lab.run(2, mixing, lab.config("a"))
    assert {*first, *second} == set(range(60)) and len({*first} & {*second}) <= 2


def steady(config, scheme):
    job = Job(scheme, "plain")
    with job.replica.found(config) as worker:
        while not told("stands by"):
            job.step(worker)
            tell("founded")
            if scheme == "replica":  # It would outrun the replay of a joiner on a busy core.
                hear("stands by")
        while not told("counted"):
            job.step(worker)
            tell("stepped past it")
    return job.weights()["frozen.weight"]


def standing_by(config, scheme, other):
    hear("founded")
    with pytest.raises(LayoutMismatch, match=min(other)):
        Job(scheme, "fsdp", **other).replica.join(config)
    job = Job(scheme, "fsdp", None)
    with job.replica.standby(config) as standby:
        tell("stands by")
        hear("stepped past it")
        if dist.get_rank():
            standby.promote()
        worker = standby.wait()
        worker.ready()
        while "b" not in job.step(worker).contributors:
            pass
        tell("counted")
        assert worker.report.state_bytes and worker.address == config.listen
    return job.weights()["frozen.weight"]


@pytest.mark.parametrize(
    ("scheme", "other"),
    [("replica", {"clip_norm": 2.0}), ("streaming", {"bits": 2}), ("diloco", {"inner_steps": 3})],
    ids=str,
)
def test_a_refusal_reaches_every_rank_and_any_rank_promotes_a_standby(lab, scheme, other):
    founder = lab.start(1, steady, lab.config("a"), scheme)
    assert lab.run(2, standing_by, lab.config("b", "a"), scheme, other) == lab.results(founder) * 2


def with_sparse_rows(config):
    """Row 0 has gradients that cancel between the ranks, and row 1 is never looked up."""
    table = torch.nn.Embedding.from_pretrained(torch.ones(3, 2), False, sparse=True)
    model = torch.nn.parallel.DistributedDataParallel(table)
    optimizer = torch.optim.SparseAdam(table.parameters(), 0.1)
    moves = []
    with Replica(model, optimizer).found(config) as worker:
        for factors in (1.0, 1.0), (1.0, -1.0), (0.0, 0.0):
            before = table.weight.detach().clone()
            (model(torch.tensor([0])).sum() * factors[dist.get_rank()]).backward()
            worker.commit()
            moves.append((table.weight != before).any(1).tolist())
    return moves


def test_sparse_adam_steps_a_row_whose_gradient_is_zero_among_ranks(lab):
    assert lab.run(2, with_sparse_rows, lab.config("a")) == [[[True, False, False]] * 3] * 2
