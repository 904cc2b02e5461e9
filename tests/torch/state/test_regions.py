"""A rank's region, against the same cuts of a tensor that holds its own places."""

import math

import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmfill.torch.state.regions import Region, Split


def chunk(tensor, dim, ways, at):
    length = -(-tensor.shape[dim] // ways)
    return tensor.movedim(dim, 0)[at * length : (at + 1) * length].movedim(0, dim)


@st.composite
def shards(draw):
    """A shape, its splits, and the places that they leave."""
    shape = draw(st.lists(st.integers(0, 7), max_size=4))
    held, splits = torch.arange(math.prod(shape)).view(shape), []
    for dim in draw(st.permutations(range(len(shape)))):
        ways, others = draw(st.integers(1, 3)), draw(st.integers(2, 3))
        at, other = draw(st.integers(0, ways - 1)), draw(st.integers(0, others - 1))
        match draw(st.sampled_from(["whole", "once", "twice", "fsdp last", "packed"])):
            case "once":
                held, new = chunk(held, dim, ways, at), [Split(dim, ways, at)]
            case "twice":
                held = chunk(chunk(held, dim, ways, at), dim, others, other)
                new = [Split(dim, ways, at), Split(dim, others, other)]
            case "fsdp last":
                held = chunk(chunk(held, dim, others, other), dim, ways, at)
                new = [Split(dim, ways, at, others), Split(dim, others, other)]
            case "packed":
                pieces = [chunk(held, dim, others, each) for each in range(others)]
                held = torch.cat([chunk(each, dim, ways, at) for each in pieces], dim)
                new = [Split(dim, ways, at, others)]
            case _:
                new = []
        splits += new
    return shape, splits, held


@settings(derandomize=True, deadline=None, max_examples=500)
@given(shards(), st.data())
def test_any_range_of_the_whole_gives_and_takes_exactly_the_ranks_values(shard, data):
    shape, splits, held = shard
    region, places = Region(shape, splits), held.flatten()
    start = data.draw(st.integers(-3, math.prod(shape) + 3))
    stop = data.draw(st.integers(start, math.prod(shape) + 6))
    due = places[(start <= places) & (places < stop)]
    assert region.shape == held.shape
    assert places[region.own(start, stop)].equal(due)
    window = torch.arange(start, stop)
    assert region.take(window, start).equal(due)
    region.put(window, start, torch.full_like(due, -9))
    assert ((window == -9).nonzero().flatten() + start).equal(due)


def test_rows_that_lie_side_by_side_are_taken_without_a_copy():
    whole = torch.arange(60)
    assert Region([5, 3, 4], [Split(0, 2, 1)]).take(whole).data_ptr() == whole[36:].data_ptr()
