"""A passing shortage ends no DiLoCo worker. The limits are real."""

import os
import subprocess
import sys

import pytest

from swarmfill.net.authority import throwaway_run
from tests.worker.test_shortage import unprivileged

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


@pytest.mark.timeout(180)
@pytest.mark.parametrize("kind", ["DiLoCo", "StreamingDiLoCo"])
def test_syncs_need_no_new_thread(tmp_path, kind):
    """OpenMP ends the process if it cannot start the threads that an operation wants."""
    keys = throwaway_run(tmp_path, ["a"])["a"]
    line = [*unprivileged(0), sys.executable, "-B", "-c", PROGRAM, keys, kind]
    settings = os.environ | {"USER": "trainer", "TMPDIR": str(tmp_path)}
    ended = subprocess.run(line, env=settings, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr
