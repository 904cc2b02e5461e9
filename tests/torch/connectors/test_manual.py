"""The manual's programs, and the demo."""

import os
import re
import runpy
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

import swarmfill
from tests.torch.connectors import tools
from tests.torch.connectors.tools import ROOT, TITAN, TOOLS, needs_titan


def program(config, tool, text):
    tools.as_torchrun_would()
    swarmfill.Config.load = lambda: config
    if tool == "titan":
        import titan_job

        titan_job.SAMPLES[:20].numpy().astype("uint32").tofile("tokens.bin")
        sys.modules["job"] = SimpleNamespace(config=titan_job.small_moe(1))
        text = text.replace("Swarm(160", "Swarm(3")
    else:
        sys.modules["job"] = SimpleNamespace(build_model=tools.llama, dataset=tools.Labelled(16))
    Path("train.py").write_text(text)
    return runpy.run_path("train.py")["trainer"].swarm.worker.samples_used


@pytest.mark.parametrize("tool", TOOLS)
def test_each_program_trains_with_at_most_ten_changed_lines(lab, tool):
    diffs = re.findall(r"```diff\n(.*?)```", (ROOT / "docs/trainers.md").read_text(), re.S)
    (lines,) = (each.splitlines() for each in diffs if f"connectors.{tool}" in each)
    assert sum(line[:1] in ("+", "-") for line in lines) <= 10
    Path("found").write_text("new")
    text = "\n".join(line[1:] for line in lines if not line.startswith("-"))
    assert lab.run(1, program, lab.config("a"), tool, text) == [24 if tool == "titan" else 48]
    assert Path("checkpoint.safetensors").exists() and not Path("found").exists()


@needs_titan
def test_the_demo_replaces_a_killed_worker_and_loads_its_export():
    settings = os.environ | {"PYTHONPATH": f"{TITAN}:{TITAN.with_name('triton')}"}
    command = [sys.executable, ROOT / "examples/titan_demo.py", "--steps=70"]
    run = subprocess.run(command, capture_output=True, text=True, env=settings)
    assert run.returncode == 0, run.stdout + run.stderr
    assert "w2 joined" in run.stdout and "torchtitan has loaded" in run.stdout
