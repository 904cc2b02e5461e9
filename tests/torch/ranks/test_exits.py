"""A rank's exit status says whether the others may be stuck in a collective with it."""

import subprocess
import sys

import pytest

from swarmfill.net.authority import throwaway_run
from tests.cli.site import ROOT

PROGRAM = """
import os, sys, threading, time, torch.distributed as dist, swarmfill
from swarmfill.torch.ranks import links
from tests.torch.nodes import Job, meet

rank, keys, folder, end = int(sys.argv[1]), *sys.argv[2:]
os.chdir(folder)
os.environ["GLOO_SOCKET_IFNAME"], links.GRACE_S = "lo", 0.1
dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=2)
job = Job("replica", "ddp")
worker = job.replica.found(swarmfill.Config(credentials=keys, listen="127.0.0.1:0"))
meet("ready")
if rank:
    exec(end)
next(each for each in threading.enumerate() if each.name == "swarmfill-ranks").join()
if worker._team.node.links.cause:
    time.sleep(600)  # As in a collective that does not notice a death, which NCCL's do not.
os._exit(0)
"""


@pytest.mark.parametrize(
    ("end", "status"),
    [("sys.exit(0)", 0), ("sys.exit(1)", 1), ("try: 1 / 0\nfinally: worker.close()", 1)],
)
def test_the_others_are_ended_only_after_a_bad_one(tmp_path, end, status):
    given = throwaway_run(tmp_path / "keys", "a")["a"], tmp_path, end
    lines = ([sys.executable, "-c", PROGRAM, rank, *given] for rank in "01")
    ranks = [subprocess.Popen(line, cwd=ROOT) for line in lines]
    try:
        assert [each.wait(200) for each in ranks] == [status, status]
    finally:
        for each in ranks:
            each.kill()
