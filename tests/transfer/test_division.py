"""How a state is divided and hashed, and how large a pool it gets."""

import random

import pytest

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.state.layout import Tensor
from swarmfill.state.parts import Parts
from swarmfill.transfer import wire
from swarmfill.transfer.division import COMMON, Division, Hashing, Shape, shard_bytes
from swarmfill.transfer.serve import pool
from swarmfill.transfer.store import HostStore


def draw(seed):
    dice = random.Random(seed)
    names = [f"p{n}" for n in range(dice.randint(1, 30))]
    sizes = (0, 1, 7, 5000, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 200_000)
    tensors = tuple(
        Tensor(f"{dice.choice([*names, 'common'])}.{n}", "uint8", (size,), size)
        for n, size in enumerate(dice.choices(sizes, k=dice.randint(1, 50)))
    )
    buffers = [memoryview(bytearray(dice.randbytes(each.nbytes))) for each in tensors]
    parts = Parts({name: name for name in names})
    return dice, Division(tensors, parts), parts, buffers


@pytest.mark.parametrize("seed", range(30))
def test_every_tensor_and_part_is_in_one_part_group_and_shards_tile_it(seed):
    _, division, parts, buffers = draw(seed)
    part_groups = division.part_groups
    assert sorted(at for each in part_groups for at in each.tensors) == list(range(len(buffers)))
    assert sorted(name for each in part_groups for name in each.parts) == sorted(parts.names)
    for number, part_group in enumerate(part_groups):
        owners = {parts.of(division.tensors[at].name) for at in part_group.tensors}
        assert owners <= {*part_group.parts, *[None] * (number == COMMON)}
        whole = b"".join(buffers[at] for at in part_group.tensors)
        assert len(whole) == part_group.nbytes and (whole or number == COMMON)
        if number != COMMON:
            spans = list(map(division.shard, division.shape.shards[number]))
            copies = [memoryview(bytearray(size)) for *_, size in spans]
            HostStore(buffers).scan(spans, copies).run(1)
            assert b"".join(copies) == whole


@pytest.mark.parametrize("seed", range(30))
def test_a_root_depends_on_all_of_its_part_group_and_on_nothing_else(seed):
    dice, division, _, buffers = draw(seed)
    every = range(len(division.part_groups))

    def changed(values=b""):
        now = Hashing(division, HostStore(buffers), values, every).run()
        return {part_group for part_group in every if now[part_group] != roots[part_group]}

    roots = Hashing(division, HostStore(buffers), b"", every).run()
    some = dice.sample(every, dice.randint(1, len(every)))
    assert Hashing(division, HostStore(buffers), b"", some).run() == {
        each: roots[each] for each in some
    }
    assert changed(b"other values") == {COMMON}
    for number, part_group in enumerate(division.part_groups):
        if own := [buffers[at] for at in part_group.tensors if buffers[at]]:
            buffer, at = dice.choice(own), dice.choice((0, -1))
            buffer[at] ^= 1
            assert changed() == {number}
            buffer[at] ^= 1


@pytest.mark.parametrize("size", [1, 1 << 20, 1 << 24])
def test_many_parts_make_few_enough_part_groups(size):
    tensors = tuple(Tensor(str(n), "uint8", (size,), size) for n in range(10_000))
    division = Division(tensors, Parts({each.name: each.name for each in tensors}))
    assert len(division.part_groups) <= len(division.shape.sizes) + 1 <= wire.MAX_SHARDS
    assert size == 1 or len(division.part_groups) >= 64


def pool_of(state_bytes, parted, budget_bytes):
    """The bytes that it usually has, and can have for a checkpoint and for a join."""
    shards = len(Shape(b"", (0, state_bytes)).sizes)
    each, *counts = pool.sizes(state_bytes, shards, parted, budget_bytes)
    return [each * count for count in counts]


@pytest.mark.parametrize("state_bytes", [1, 128 << 20, 10**9, 3 * 10**9 + 1, 240 * 10**9])
def test_without_a_budget_one_donor_holds_any_state_and_a_checkpoint_costs_no_more(state_bytes):
    usual, spare, most = pool_of(state_bytes, True, None)
    assert usual == spare < 0.1 * state_bytes + 150e6 and most >= state_bytes
    assert 16 * spare >= state_bytes  # A donor names 16 others.
    assert pool_of(state_bytes, False, None)[0] >= state_bytes


def test_a_devices_pool_is_half_as_large_but_for_a_checkpoint():
    host, device = (pool.sizes(24 * 10**9, 3500, True, None, each) for each in (False, True))
    assert device == host._replace(usual=host.usual // 2)


def test_a_pool_keeps_to_the_budget_within_one_shard():
    dice = random.Random(1)
    for _ in range(200):
        state_bytes = dice.randint(1, 4 * 10**9)
        budget_bytes = int(state_bytes * dice.uniform(0.05, 2.5)) + 1
        usual, spare, most = pool_of(state_bytes, dice.random() < 0.7, budget_bytes)
        assert 0 < usual <= spare <= most < budget_bytes + shard_bytes(state_bytes)
