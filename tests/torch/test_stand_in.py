"""Runs the GPU's tests on a stand-in device, and its kernel in Triton's interpreter.

Each has a process of its own, since it changes PyTorch or Triton for good.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from swarmfill.torch.device import hashing

ROOT = Path(__file__).parents[2]
TRITON = ROOT / ".venv" / "triton"
"""`make test` puts it there, where PyTorch does not find it and so starts no slower."""


def run(*arguments, **environment):
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", *arguments]
    environment = {**os.environ, "CUDA_VISIBLE_DEVICES": "", **environment}
    done = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, (done.stdout + done.stderr)[-20_000:]


@pytest.mark.parametrize("subject", ["store", "states", "flips", "ring", "ranks"])
def test_on_a_stand_in(subject):
    run(f"tests/device/test_{subject}.py", STAND_IN="1")


@pytest.mark.parametrize(
    "tests", ["streaming", "roll and dense", "roll and not dense", "not (streaming or roll)"]
)
def test_groups_on_a_stand_in(tests):
    """In one process they would take over a minute, under the time limit of a single test."""
    run("tests/device/test_groups.py", "-k", tests, STAND_IN="1")


@pytest.mark.skipif(not TRITON.exists(), reason="needs Triton, which `make test` installs")
@pytest.mark.parametrize(("interpret", "tests"), [("1", "not compiles"), ("0", "compiles")])
def test_the_kernel(tmp_path, interpret, tests):
    path = os.pathsep.join(filter(None, [str(TRITON), os.environ.get("PYTHONPATH")]))
    settings = {"TRITON_INTERPRET": interpret, "TRITON_CACHE_DIR": str(tmp_path)}
    run("tests/device/test_kernel.py", "-k", tests, STAND_IN="1", PYTHONPATH=path, **settings)


def test_without_triton_the_host_hashes_and_says_why(monkeypatch, caplog):
    monkeypatch.setitem(sys.modules, "swarmfill.torch.device.xxh3", None)
    assert hashing.trusted_kernel(torch.device("cpu")) is None
    assert "hashed on the host" in caplog.text and "xxh3" in caplog.text
