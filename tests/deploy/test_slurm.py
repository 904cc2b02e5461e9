"""The shipped Slurm script, on a real Slurm that has namespaces of its own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.site import ROOT

UNSHARE = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]


def test_a_crashed_worker_joins_and_a_requeued_job_restores_on_other_nodes(tmp_path):
    if not Path("/usr/sbin/slurmd").exists() or subprocess.run([*UNSHARE, "true"]).returncode:
        pytest.skip("needs Debian's slurm-wlm, and the right to make namespaces")
    command = [*UNSHARE, sys.executable, "-m", "tests.deploy.slurm"]
    env = os.environ | {"PYTHONPATH": str(ROOT)}
    subprocess.run(command, cwd=tmp_path, env=env, check=True, timeout=280)


STAND_INS = {
    "scontrol": "echo n2",
    "sinfo": """[[ $* == *--all* ]] || exit 0
        if [[ $* == *--dead* ]]; then cat silent; else echo 127.0.0.2; fi""",
    "sleep": ": >silent",
    "srun": 'echo "started with $SWARMFILL_NEIGHBORS and $(wc -l <silent) silent"; exit 7',
}
"""The partition is hidden, and the silent node comes back while the script sleeps."""


def test_a_job_in_a_hidden_partition_waits_for_an_earlier_node_until_that_is_back(tmp_path):
    for name, script in STAND_INS.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{script}\n")
        (tmp_path / name).chmod(0o755)
    for name in "silent", "nodes-used":
        (tmp_path / name).write_text("n1\n")
    env = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_JOB_NODELIST": "n2"}
    command = ["bash", ROOT / "deploy/train.sbatch"]
    done = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True)
    assert "Waiting for n1" in done.stderr
    assert (done.stdout, done.returncode) == ("started with 127.0.0.2:7400  and 0 silent\n", 7)
