"""A passing shortage ends no DiLoCo worker. The limits are real."""

import os
import subprocess
import sys

import pytest
import torch

from swarmfill import shortage
from swarmfill.net.authority import throwaway_run
from tests.worker.users import unprivileged

PROGRAM = """
import resource, sys
import torch
import swarmfill, swarmfill.torch

def learn():
    model(torch.ones(2, 512)).square().mean().backward()

torch.set_num_threads(2)
model = torch.nn.Linear(512, 512)
optimizer = torch.optim.SGD(model.parameters(), 1e-3)
learn()
optimizer.step()  # The program's own threads are there before the shortage.
sampler = swarmfill.Sampler(12, 1, inner_steps=4)
replica = getattr(swarmfill.torch, sys.argv[2])(model, optimizer, inner_steps=4, sampler=sampler)
with replica.found(swarmfill.Config(credentials=sys.argv[1], listen="127.0.0.1:0")) as worker:
    usual = resource.getrlimit(resource.RLIMIT_NPROC)
    resource.setrlimit(resource.RLIMIT_NPROC, (0, usual[1]))
    for _ in worker.batches(range(12)):
        learn()
        worker.commit()
    resource.setrlimit(resource.RLIMIT_NPROC, usual)
"""

LARGE_SYNCS = """
import mmap, resource, sys, threading
import torch
import swarmfill, swarmfill.torch

def train(steps):
    for _ in range(steps):
        model.weight.grad = gradient
        worker.commit()

def lift():
    limited.wait()
    done.wait(3)
    resource.setrlimit(resource.RLIMIT_AS, usual)

torch.set_num_threads(1)
model, gradient = torch.nn.Linear(5000, 5000, bias=False), torch.full((5000, 5000), 0.1)
optimizer = torch.optim.SGD(model.parameters(), 1e-3)  # Its step allocates nothing.
replica = swarmfill.torch.StreamingDiLoCo(model, optimizer, inner_steps=2, overlap=0)
with replica.found(swarmfill.Config(credentials=sys.argv[1], listen="127.0.0.1:0")) as worker:
    train(2)
    usual = resource.getrlimit(resource.RLIMIT_AS)
    # An alarm could go to another thread than the main one, and wait for it to wake.
    limited, done = threading.Event(), threading.Event()
    threading.Thread(target=lift, daemon=True).start()
    used = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
    resource.setrlimit(resource.RLIMIT_AS, (used + (4 << 20), usual[1]))
    limited.set()
    train(2)
    done.set()
    resource.setrlimit(resource.RLIMIT_AS, usual)
"""

SHORT_STEP = """
import functools, logging, mmap, resource, sys
import torch
import swarmfill, swarmfill.torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

class Lift(logging.Handler):
    def emit(self, record):
        resource.setrlimit(resource.RLIMIT_AS, usual)
        waits.append(record)

def squeeze(optimizer, *_):
    if isinstance(optimizer, torch.optim.AdamW) and optimizer.state:
        used = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
        resource.setrlimit(resource.RLIMIT_AS, (used + (32 << 20), usual[1]))

def train():
    model = torch.nn.ParameterList([torch.ones(64), torch.ones(1 << 24)])
    options = {} if sys.argv[2] == "Replica" else {"inner_steps": 1}
    kind = functools.partial(torch.optim.AdamW, lr=0.1)
    if sys.argv[2] == "DiLoCo":
        kind, options["outer"] = torch.optim.SGD, kind
    replica = getattr(swarmfill.torch, sys.argv[2])(model, kind(model.parameters()), **options)
    with replica.found(swarmfill.Config(credentials=sys.argv[1], listen="127.0.0.1:0")) as worker:
        while worker.step < 3:
            for param in model:
                param.grad = torch.ones_like(param)
            worker.commit()
    return torch.cat(list(model))

torch.set_num_threads(1)
waits, usual = [], (1 << 40, resource.getrlimit(resource.RLIMIT_AS)[1])
expected = train()
resource.setrlimit(resource.RLIMIT_AS, usual)
logging.getLogger("swarmfill.shortage").addHandler(Lift())
register_optimizer_step_pre_hook(squeeze)
assert torch.equal(train(), expected) and waits
"""


@pytest.mark.timeout(180)
@pytest.mark.parametrize("kind", ["DiLoCo", "StreamingDiLoCo"])
def test_syncs_need_no_new_thread(tmp_path, kind):
    """OpenMP ends the process if it cannot start the threads that an operation wants."""
    keys = throwaway_run(tmp_path, ["a"])["a"]
    line = [*unprivileged(0), sys.executable, "-B", "-c", PROGRAM, keys, kind]
    settings = os.environ | {"USER": "trainer", "TMPDIR": str(tmp_path)}
    ended = subprocess.run(line, env=settings, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


@pytest.mark.timeout(180)
def test_a_streaming_sync_waits_for_memory(tmp_path):
    """glibc maps every buffer anew here, as it does those of a large model."""
    line = [sys.executable, "-c", LARGE_SYNCS, throwaway_run(tmp_path, ["a"])["a"]]
    settings = os.environ | {"MALLOC_ARENA_MAX": "1", "MALLOC_MMAP_THRESHOLD_": str(1 << 20)}
    ended = subprocess.run(line, env=settings, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


@pytest.mark.timeout(180)
@pytest.mark.parametrize("kind", ["Replica", "DiLoCo", "StreamingDiLoCo"])
def test_an_optimizer_waits_for_memory_in_the_middle_of_its_step(tmp_path, kind):
    """By then it has stepped one parameter, and decayed the other."""
    line = [sys.executable, "-c", SHORT_STEP, throwaway_run(tmp_path, ["a"])["a"], kind]
    settings = os.environ | {"MALLOC_ARENA_MAX": "1", "MALLOC_MMAP_THRESHOLD_": str(1 << 20)}
    ended = subprocess.run(line, env=settings, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def test_pytorchs_refusal_of_memory_counts_as_a_shortage():
    with pytest.raises(RuntimeError) as raised:
        torch.empty(1 << 60, dtype=torch.uint8)
    assert shortage.is_shortage(raised.value)
