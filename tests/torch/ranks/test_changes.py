"""A worker of several ranks trains as one process does, through what a program may change."""

import gc
import os
import time
import weakref

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import CPUOffloadPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel

import swarmfill
from swarmfill.errors import ConfigError, UnsupportedValue
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from tests.torch.nodes import Job, whole

WRAP = {"plain": lambda model: model, "fsdp": fully_shard, "ddp": DistributedDataParallel}
SAMPLES = torch.randn(12, 4, 3, generator=torch.Generator().manual_seed(0))


def changing(config, kind, change, listed, restores=False):
    """`listed` has `after_step` use parameters that were looked up beforehand."""
    torch.manual_seed(0)
    bare = nn.Sequential(nn.Linear(3, 5), nn.Tanh(), nn.Linear(5, 1))
    bare[0].requires_grad_(change != "unfreeze")
    model = WRAP[kind](bare)
    before = list(bare[0].parameters())
    optimizer = torch.optim.SGD((bare[2] if change == "add" else bare).parameters(), 0.1)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 0.9**step)

    def after_step(step):
        params = before if listed else list(bare[0].parameters())
        if step == 3 and change == "add":
            optimizer.add_param_group({"params": params, "lr": 0.2, "initial_lr": 0.2})
            scheduler.base_lrs.append(0.2)
            scheduler.lr_lambdas.append(scheduler.lr_lambdas[0])
        for param in params if step >= 3 else ():
            param.requires_grad_(True)
            if change == "clamp":
                param.data.clamp_(-0.1, 0.1)

    replica = Replica(model, optimizer, scheduler, after_step=after_step)
    step = swarmfill.restore(replica.state, "saved") if restores else 0
    with replica.found(config, step=step) as worker:
        for batch in SAMPLES[step:]:
            own = batch.chunk(dist.get_world_size())[dist.get_rank()]
            model.zero_grad()
            (model(own) - own[:, :1]).square().mean().backward()
            worker.commit()
            if worker.step == 6:
                worker.save("saved")
    rates = [group["lr"] for group in optimizer.param_groups]
    return torch.cat([torch.tensor(whole(each)).flatten() for each in bare.parameters()]), rates


@pytest.mark.parametrize("change", ["add", "unfreeze", "clamp"])
@pytest.mark.parametrize(("kind", "listed"), [("ddp", False), ("fsdp", False), ("fsdp", True)])
def test_ranks_follow_what_after_step_changes(lab, change, kind, listed):
    (alone,) = lab.run(1, changing, lab.config("a"), "plain", change, listed)
    for restores in (True, False):
        for each in lab.run(2, changing, lab.config("a"), kind, change, listed, restores):
            torch.testing.assert_close(each, alone)


def replacing(config, scheme, kind, where):
    def replace(*_):
        job.bare.block["wide"].bias = nn.Parameter(job.bare.block["wide"].bias.detach().clone())

    job = Job(scheme, kind, **{"after_step": replace} if where == "after_step" else {})
    with job.replica.found(config) as worker:
        job.step(worker)
        if where == "load":
            job.bare.load_state_dict(job.bare.state_dict(), assign=True)
        elif where == "rank 1" and dist.get_rank():
            replace()
        with pytest.raises(swarmfill.errors.NotReproducible, match=r"'model\..*' was replaced"):
            worker.commit()
        with pytest.raises(swarmfill.WorkerClosed):
            worker.commit()
    return worker.step


@pytest.mark.parametrize(
    ("scheme", "kind", "where"),
    [
        ("streaming", "fsdp", "load"),
        ("replica", "ddp", "rank 1"),
        ("replica", "fsdp", "after_step"),
    ],
)
def test_a_replaced_parameter_ends_the_worker_as_it_does_one_process(lab, scheme, kind, where):
    assert lab.run(2, replacing, lab.config("a"), scheme, kind, where) == [1, 1]


def refusals():
    model = DistributedDataParallel(nn.Linear(3, 3))
    with pytest.raises(ConfigError, match="ZeroRedundancyOptimizer"):
        Replica(model, ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW))
    for scheme in (Replica, StreamingDiLoCo):
        with pytest.raises(UnsupportedValue, match="Hand over that wrapper"):
            scheme(model.module, torch.optim.SGD(model.parameters()))


def test_a_divided_optimizer_and_a_wrapper_that_was_not_handed_over_are_refused(lab):
    lab.run(2, refusals)


def wrapped_later(config):
    model = nn.Linear(3, 3)
    replica = Replica(model, torch.optim.SGD(model.parameters()))
    _wrapper = DistributedDataParallel(model)
    with pytest.raises(UnsupportedValue, match="Hand over that wrapper"), replica.found(config):
        pass


def test_a_wrapper_that_is_made_after_the_adapter_is_refused(lab):
    lab.run(2, wrapped_later, lab.config("a"))


def wrapped_inside_the_run(config, scheme):
    model, other = nn.Linear(3, 1), nn.Linear(3, 1)
    if dist.get_rank():
        _wrappers = [DistributedDataParallel(each) for each in (other, model)]
        return
    with scheme(model, torch.optim.SGD(model.parameters()), inner_steps=4).found(config) as worker:
        _unrelated = DistributedDataParallel(other)
        model(torch.ones(3)).backward()
        assert worker.commit().used
        with (wrapper := DistributedDataParallel(model)).no_sync():
            wrapper(torch.ones(3)).backward()
        with pytest.raises(UnsupportedValue, match="Hand over that wrapper"):
            worker.commit()


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_so_is_one_that_is_made_inside_the_run(lab, scheme):
    lab.run(2, wrapped_inside_the_run, lab.config("a"), scheme)


def progress(config):
    job, seen = Job("streaming", "fsdp", length=24, overlap=3), []
    with job.replica.found(config) as worker:
        while not job.sampler.done:
            if indices := job.sampler.batch(worker.rank, worker.size):
                job.model(torch.tensor(indices)).backward()
            worker.commit()
            before = job.sampler.epoch, job.sampler.done
            time.sleep(0.1)  # The sync of this step comes meanwhile.
            assert (job.sampler.epoch, job.sampler.done) == before
            seen += indices
    return seen


def test_the_sampler_tells_every_rank_the_same_between_two_calls(lab):
    first, second = lab.run(2, progress, lab.config("a"))
    assert first == second and sorted(first) == list(range(24))


def outer_state_on_a_device():
    model = fully_shard(nn.Linear(64, 64), mesh=dist.init_device_mesh("cpu", (2,)))
    optimizer = torch.optim.SGD(model.parameters())
    from tests.device.stand_in import PLACE, Memory

    replica = StreamingDiLoCo(model, optimizer, inner_steps=4, outer_device=PLACE)
    return replica and Memory.used


def test_only_rank_0_takes_room_on_the_outer_device(lab):
    first, second = lab.run(2, outer_state_on_a_device)
    assert first and not second


def offloaded():
    from tests.device.stand_in import PLACE

    dist.broadcast = dist.all_reduce = lambda *_, **__: None  # gloo does not know the stand-in.
    model, mesh = (
        nn.Linear(8, 8, device="meta"),
        DeviceMesh.from_group(dist.group.WORLD, PLACE.type),
    )
    fully_shard(model, mesh=mesh, offload_policy=CPUOffloadPolicy(pin_memory=False))
    StreamingDiLoCo(model, torch.optim.SGD(model.parameters()))
    return model.weight.to_local().device.type


def test_shards_on_meta_that_are_offloaded_get_memory_on_the_host(lab):
    assert lab.run(1, offloaded) == ["cpu"]


def frees_in_a_child():
    from tests.device import stand_in  # noqa: F401

    gc.disable()
    cycle = [pinned := torch.empty(1)]
    cycle.append(cycle)
    alive = weakref.ref(pinned)
    del cycle, pinned
    if not (pid := os.fork()):
        gc.collect()
        os._exit(alive() is None)
    return bool(os.waitpid(pid, 0)[1])


def test_a_child_of_a_process_with_a_device_collects_none_of_its_garbage(lab):
    assert lab.run(1, frees_in_a_child) == [False]
