"""Training may move or resize a tensor's memory while another thread reads or fills it."""

import ctypes
import gc
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import torch
from torch import nn

from swarmfill.errors import UnsupportedValue
from swarmfill.torch import TorchState
from swarmfill.torch.state.stream import TensorLoad
from swarmfill.transfer import root_of
from tests.torch.support import Net, bits, send

MOVES = {
    "share": lambda tensor: tensor.share_memory_(),
    "free": lambda tensor: tensor.untyped_storage().resize_(0),
    "grow the storage": lambda tensor: tensor.untyped_storage().resize_(2 * tensor.nbytes),
    "grow the tensor": lambda tensor: tensor.detach().resize_(2 * tensor.numel()),
    "replace": lambda tensor: setattr(tensor, "data", tensor.data.clone()),
}


def large(fill):
    """Too large for the C library to keep, so that a read after its release is a crash."""
    return nn.ParameterList([torch.full((10 << 20,), float(fill))])


def resident_bytes():
    ctypes.CDLL(None).malloc_trim(0)  # After some other tests, malloc keeps what is freed.
    return psutil.Process().memory_info().rss


@pytest.mark.parametrize("move", MOVES.values(), ids=MOVES)
def test_a_read_outlives_a_move_and_then_gives_the_old_memory_back(move):
    model = large(3)
    (buffer,) = TorchState(model).capture().buffers()
    move(model[0])
    assert torch.frombuffer(buffer, dtype=torch.float32).eq(3).all()
    before = resident_bytes()
    del buffer
    assert before - resident_bytes() > 30 << 20


@pytest.mark.parametrize("move", ["share", "grow the storage", "replace"])
def test_a_load_follows_a_tensor_that_moves_meanwhile(move):
    model, capture = large(0), TorchState(large(3)).capture()
    load = TensorLoad([model[0]], bool)
    (into,) = load.buffers()
    MOVES[move](model[0])
    into[:] = capture.buffers()[0]
    load.finish(capture.describe())
    assert model[0].eq(3).all()


def test_shared_memory_stays_shared_and_cannot_be_freed_under_a_read():
    model = large(3).share_memory()
    address = model[0].data_ptr()
    (buffer,) = TorchState(model).capture().buffers()
    assert model[0].is_shared()
    assert model.share_memory()[0].data_ptr() == address
    with pytest.raises(RuntimeError, match="not resizable"):
        MOVES["free"](model[0])
    assert torch.frombuffer(buffer, dtype=torch.float32).eq(3).all()


@pytest.mark.parametrize("turned", [False, True])
def test_a_tensor_whose_memory_is_gone_is_an_error(turned):
    model = nn.ParameterList([torch.ones(30, 20).T if turned else torch.ones(20, 30)])
    capture = TorchState(model).capture()
    MOVES["free"](model[0])
    with pytest.raises(UnsupportedValue, match=r"\[20, 30\].*freed"):
        capture.buffers()


def test_audits_that_race_with_moves_all_give_the_same_root(request):
    interval_s = sys.getswitchinterval()
    request.addfinalizer(lambda: sys.setswitchinterval(interval_s))
    sys.setswitchinterval(1e-5)
    with ThreadPoolExecutor(1) as pool:
        for _ in range(10):
            model = Net(0, width=400)
            state = TorchState(model)
            expected, before = root_of(state.capture()), bits([model.conv.weight])
            roots = pool.map(root_of, [state.capture() for _ in range(4)])
            for param in model.parameters():
                MOVES["grow the storage"](param)
            model.share_memory()
            assert set(roots) == {expected}
            assert all(param.is_shared() for param in model.parameters())
            assert bits([model.conv.weight]) == before


SHARED_AGAIN = """
import resource, sys, torch, swarmfill.torch
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
path, kind = sys.argv[1:]
torch.save(ones := torch.ones(1 << 18).share_memory_(), path)
model = torch.nn.ParameterList([torch.from_file(path, False, 1 << 18) if kind == "file" else ones])
(buffer,) = swarmfill.torch.TorchState(model).capture().buffers()
before = bytes(buffer)
torch.multiprocessing.set_sharing_strategy("file_system")
torch.multiprocessing.reductions.reduce_storage(model[0].untyped_storage())
assert bytes(buffer) == before
"""


@pytest.mark.parametrize("kind", ["shared", "file"])
def test_a_read_outlives_a_tensor_that_is_shared_under_another_strategy(tmp_path, kind):
    line = [sys.executable, "-c", SHARED_AGAIN, tmp_path / "saved", kind]
    subprocess.run(line, check=True, timeout=120)


def test_a_load_reaches_shared_memory_and_leaves_no_mapping_behind():
    def mappings():
        gc.collect()
        return Path("/proc/self/maps").read_text().count(f"/torch_{os.getpid()}_")

    model = large(0).share_memory()
    before = mappings()
    send(TorchState(large(3)), TorchState(model))
    assert model[0].is_shared() and model[0].eq(3).all() and 0 < mappings() <= before
