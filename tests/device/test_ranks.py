"""Two ranks share one device, over gloo, and each holds half of every weight."""

import functools

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Shard

from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.device import ring
from tests.device.support import DEVICE, PLACE, crossings
from tests.torch.nodes import hear, meet, tell

VALUES, PARTS, STEPS = 1 << 15, 4, 3 * ring.SLOTS


def on_the_host(collective, tensor, *arguments):
    collective(values := tensor.cpu(), *arguments)
    tensor.copy_(values)


def trainer(seed, outer):
    if DEVICE != "cuda":  # gloo does not know the stand-in.
        dist.broadcast = functools.partial(on_the_host, dist.broadcast)
        dist.all_reduce = functools.partial(on_the_host, dist.all_reduce)
    torch.manual_seed(seed)
    mesh = DeviceMesh.from_group(dist.group.WORLD, DEVICE)
    rows = (torch.rand(VALUES).chunk(mesh.size())[dist.get_rank()] for _ in range(PARTS))
    shards = (DTensor.from_local(each.to(PLACE), mesh, [Shard(0)]) for each in rows)
    model = nn.ParameterList(shards)
    optimizer = torch.optim.AdamW(model.parameters(), 0.02)
    terms = {"inner_steps": PARTS, "overlap": 0, "clip_norm": 1.0, "outer_device": outer}
    return model, StreamingDiLoCo(model, optimizer, **terms)


def rows_of(tensors):
    return torch.stack([each.to_local().detach().cpu() for each in tensors]).tolist()


def founding(config, outer):
    model, replica = trainer(0, outer)
    with replica.found(config) as worker:
        with crossings() as found:
            for _ in range(STEPS):
                sum(each.to_local().square().sum() for each in model).backward()
                worker.commit()
        synced = rows_of(replica.synced().values())
        tell("trained")
        hear("joined 0", "joined 1")
    return synced, found, replica._live.ring.pinned(0).is_pinned() if DEVICE == "cuda" else True


def joining(config, outer):
    model, replica = trainer(1, outer)
    hear("trained")
    with replica.join(config):
        rows = rows_of(model)
        meet("joined")
    return rows


@pytest.mark.parametrize("outer", ["cpu", DEVICE])
def test_each_ranks_rows_pass_through_pinned_memory_and_reach_a_joiner(lab, outer):
    founder = lab.start(2, founding, lab.config("a"), outer)
    joined = lab.run(2, joining, lab.config("b", "a"), outer)
    synced, crossed, pinned = zip(*lab.results(founder), strict=True)
    assert list(synced) == joined and torch.tensor(synced).mean() < 0.3 and all(pinned)
    if DEVICE != "cuda":
        down, up = ((is_down, VALUES * 2, True, False) for is_down in (True, False))
        assert crossed[1] == [down, up] * STEPS
        assert all(each.is_pinned for each in crossed[0] if each.size_bytes >= VALUES * 2)
