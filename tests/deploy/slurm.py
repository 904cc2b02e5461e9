"""Runs deploy/train.sbatch on a Slurm of three nodes. It must be process 1 of new namespaces."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil

from swarmfill.net.authority import Authority
from tests.cli.site import ROOT, eventually
from tests.deploy.recipe import SMALL, TEXT, starts

SETTINGS = """
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=root
AuthInfo=socket={home}/munge.socket,cred_expire=10
StateSaveLocation={home}/state
SlurmctldPidFile={home}/control.pid
SlurmdSpoolDir={home}/%n
SlurmdPidFile={home}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SlurmdParameters=config_overrides
KillWait=60
NodeName=n[1-3] NodeHostname=localhost NodeAddr=127.0.0.[1-3] Port=[7001-7003] CPUs=4
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
PartitionName=all Nodes=ALL Default=YES
"""


def shell(script):
    return subprocess.run(script, shell=True, stdout=subprocess.PIPE, text=True).stdout


def start_cluster():
    home = Path("/run/slurm")
    script = "ip link set lo up && hostname localhost && mount -t tmpfs none /run"
    # Slurm resolves with AI_ADDRCONFIG, which needs some other address than 127.0.0.1.
    subprocess.run(f"{script} && ip address add 127.0.0.2/8 dev lo", shell=True, check=True)
    home.mkdir()
    (home / "slurm.conf").write_text(SETTINGS.format(home=home))
    os.environ["SLURM_CONF"] = f"{home}/slurm.conf"
    (home / "munge.key").write_bytes(os.urandom(128))
    files = " ".join(f"--{each}-file={home}/munge.{each}" for each in ("key", "log", "pid", "seed"))
    shell(f"munged --force --socket={home}/munge.socket {files}")
    subprocess.Popen(["slurmctld", "-D"])
    nodes = [subprocess.Popen(["slurmd", "-D", "-N", f"n{at}"]) for at in (1, 2, 3)]
    eventually(lambda: shell("sinfo -h -N -o %t").split() == ["idle"] * len(nodes))


def main():
    assert os.getpid() == 1
    os.environ["PATH"] = f"{Path(sys.executable).parent}:/usr/sbin:{os.environ['PATH']}"
    os.environ["OMP_NUM_THREADS"] = "1"
    start_cluster()
    authority, log = Authority.create(Path("run")), Path("slurm-1.out")
    for name in ("worker0", "worker1"):
        authority.issue(Path(name), name)
    for name in ("train.py", "model.py", "train.sbatch"):
        shutil.copy(ROOT / "deploy" / name, ".")
    shutil.copy(TEXT, "text.txt")
    Path("worker0/found").write_text("new")
    shell(
        f"sbatch --export=PATH,SLURM_CONF,OMP_NUM_THREADS --nodes=2 train.sbatch {' '.join(SMALL)}"
    )
    starts(log, 1)
    assert sorted(how for _, how in starts(log, 2)) == ["join", "new"]
    assert shell("squeue -h -o %C").strip() == "8", "the workers lack their nodes' processors"

    eventually(lambda: "2 workers" in log.read_text() and Path("checkpoint.safetensors").exists())
    for each in psutil.process_iter(["cmdline", "cwd"]):
        if "../train.py" in (each.info["cmdline"] or ()) and each.info["cwd"].endswith("worker1"):
            each.send_signal(signal.SIGKILL)
    rejoined_at, how = starts(log, 3)[2]
    assert how == "join"

    eventually(lambda: "INFO train: step" in log.read_text().rpartition("a member")[2])
    shell("scontrol update nodename=n1 state=drain reason=test && scontrol requeue 1")
    eventually(lambda: shell("squeue -h -o %T").strip() == "PENDING")
    assert log.read_text().count("Saved step") == 2
    eventually(
        lambda: shell("scontrol update job=1 starttime=now; squeue -h -o %N").strip() == "n[2-3]"
    )
    starts(log, 4)
    again = {how: step for step, how in starts(log, 5)[3:]}
    assert again.keys() == {"join", "restore"} and again["restore"] >= rejoined_at > 0

    shell("scancel --full --signal=TERM 1")
    eventually(lambda: not shell("squeue -h").strip())
    assert log.read_text().count("Saved step") == 4


if __name__ == "__main__":
    try:
        main()
    finally:
        print(shell("cat slurm-1.out"))
