"""Memory that `prepare` maps for a state that has yet to be built."""

import contextlib
import mmap
import os
import resource

import numpy as np
import psutil
import pytest

from swarmfill import headroom
from swarmfill.state.premapping import Reserve, Use, taken

SIZE = 96 << 20


def lasting(size_bytes):
    return taken(size_bytes, Use.STATE)


def await_mapping(reserve):
    while thread := reserve._thread:
        thread.join()


@pytest.fixture
def reserve():
    with contextlib.closing(Reserve()) as made:
        yield made


def test_writing_it_faults_no_page_in(reserve):
    reserve.fill(SIZE)
    await_mapping(reserve)
    values = np.frombuffer(lasting(SIZE), np.uint8)
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    values.fill(1)
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - before < SIZE >> 22


def test_parts_that_are_taken_while_it_is_mapped_keep_their_values(reserve):
    reserve.fill(SIZE)
    parts = [np.frombuffer(lasting(SIZE // 5 + 2), np.uint8) for _ in range(7)]  # Five fit.
    for number, part in enumerate(parts, 1):
        assert not part.any() and not part.ctypes.data % mmap.PAGESIZE
        part.fill(number)
    await_mapping(reserve)
    reserve.close()
    assert all((part == number).all() for number, part in enumerate(parts, 1))


def test_it_maps_on_behind_what_has_been_taken_and_then_the_model(reserve):
    reserve.fill(SIZE)
    state = np.frombuffer(lasting(SIZE), np.uint8)
    reserve.fill(SIZE, Use.MODEL)
    await_mapping(reserve)
    model = np.frombuffer(taken(SIZE, Use.MODEL), np.uint8)
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    state.fill(1), model.fill(2)
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - before < SIZE >> 22
    assert (state == 1).all()


def test_what_was_not_taken_is_freed(reserve):
    reserve.fill(SIZE)
    await_mapping(reserve)
    kept, before = lasting(100), psutil.Process().memory_info().rss
    reserve.close()
    assert before - psutil.Process().memory_info().rss > SIZE / 2 and not any(kept)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_sees_what_was_taken(reserve):
    reserve.fill(SIZE)
    part = lasting(5000)
    part[-1] = 7
    if not (child := os.fork()):
        os._exit(part[-1])
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 7


def test_nothing_is_mapped_if_memory_is_short_or_the_state_has_been_built(reserve, monkeypatch):
    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: SIZE)
    reserve.fill(SIZE)
    lasting(100)
    reserve.fill(SIZE // 4)
    assert not reserve._regions
