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
