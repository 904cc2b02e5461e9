"""What crosses the bus in a sync and in a join, when the outer state is on the host."""

import gc

import pytest
import torch
from torch import nn

from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.device import devices, ring
from tests.device.support import DEVICE, PLACE, crossings, cuda_only

stand_in_only = pytest.mark.skipif(DEVICE == "cuda", reason="only the stand-in counts its copies")
VALUES, PARTS = 1 << 15, 4


def trainer(*dtypes):
    model = nn.ParameterList(torch.rand(VALUES).to(each) for each in dtypes).to(DEVICE)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    return model, StreamingDiLoCo(model, optimizer, inner_steps=PARTS, overlap=0)


def steps(model, worker, count):
    for _ in range(count):
        sum(each.float().square().sum() for each in model).backward()
        worker.commit()


@stand_in_only
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32], ids=str)
def test_a_sync_is_one_pinned_copy_each_way(configs, dtype):
    model, replica = trainer(*[dtype] * PARTS)
    with replica.found(configs[0]) as worker, crossings() as found:
        steps(model, worker, 3 * ring.SLOTS)
    down, up = (True, VALUES * dtype.itemsize, True, False), (False, VALUES * 4, True, False)
    assert found == [down, up] * 3 * ring.SLOTS


@stand_in_only
def test_values_change_their_type_only_on_the_device(configs):
    (model, founder), (_, joiner) = (trainer(*[torch.float32, torch.bfloat16] * 3) for _ in "ab")
    with founder.found(configs[0]) as worker:
        with crossings() as syncs:
            steps(model, worker, PARTS)
        with crossings() as join, joiner.join(configs[1]):
            pass
    assert not any(each.converts for each in syncs + join)
    assert sum(each.size_bytes for each in join if not each.is_down) == 6 * VALUES * 2


def test_a_slot_is_free_only_once_no_view_of_it_is_left():
    slots = ring.Ring(ring.shared_pages(ring.ring_bytes(1000)), [devices.at(PLACE)])
    views = [slots.take().view(torch.bfloat16)[:10] for _ in range(ring.SLOTS)]
    assert list(map(slots.number_of, views)) == list(range(ring.SLOTS)) and slots.take() is None
    del views[5], views[2]
    assert slots.number_of(slots.take()) == 2 and slots.number_of(torch.zeros(4)) is None


@cuda_only
def test_cuda_pins_a_slot_until_its_ring_is_gone():
    slots = ring.Ring(pages := ring.shared_pages(ring.ring_bytes(1000)), [devices.at(PLACE)])
    assert slots.pinned(0).is_pinned()
    del slots
    gc.collect()
    assert not pages.is_pinned()
