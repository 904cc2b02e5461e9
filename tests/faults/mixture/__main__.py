"""Records a streaming run of real processes on a mixture, and judges it.

    python -m tests.faults.mixture FOLDER

It has joins, kills, the loss of the lab that owns a source, a change of weights, a handover that
adds one source and appends to another, and a restore that skips. It takes about two minutes.
"""

import contextlib
import ctypes
import json
import multiprocessing
import random
import subprocess
import sys
import time
from pathlib import Path

import psutil

from swarmfill.net.authority import throwaway_run
from tests.faults import recording
from tests.faults.mixture import judge, life
from tests.ports import free_address

TRAINERS = "lima/a", "lima/b", "oslo/a", "pune/a", "oslo/b"
NAMES = *TRAINERS, "graz/holder"
SKIP, PATIENCE_S = 200, 180
FORK = multiprocessing.get_context("fork")


class Orders(ctypes.Structure):
    """The trainers slow down at `slow_from` samples, so that the data outlasts each event."""

    _fields_ = ("used", ctypes.c_long), ("slow_from", ctypes.c_long), ("saves", ctypes.c_bool)


class Run:
    def __init__(self, folder):
        self.folder, self.number, self.processes = folder, 0, {}
        self.keys = throwaway_run(folder / "keys", [*NAMES, "operator"])
        self.addresses = {name: free_address() for name in NAMES}
        self.orders = FORK.RawValue(Orders)

    def start(self, *names, skip=None):
        """With a `skip`, the worker founds."""
        for name in names:
            own = self.folder / name.replace("/", "-")
            settings = {
                "credentials": str(self.keys[name]),
                "listen": self.addresses[name],
                "neighbors": [*self.addresses.values()],
                "stable": not name.startswith("oslo/") and name != "lima/b",
                "handover_folder": f"{own}-{self.number // 2}",
            }
            path = own.with_suffix(".toml")
            path.write_text(
                "".join(f"{key} = {json.dumps(each)}\n" for key, each in settings.items())
            )
            terms = self.folder, name, path, self.number, self.orders, skip
            self.processes[name] = FORK.Process(target=life.live, args=terms)
            self.processes[name].start()

    def kill(self, *names):
        for process in map(self.processes.pop, names):
            with contextlib.suppress(psutil.NoSuchProcess):
                for each in (own := psutil.Process(process.pid)), *own.children(recursive=True):
                    each.kill()
            process.join()

    def train_to(self, samples):
        self.orders.slow_from = samples = samples + random.randrange(40)
        self.wait(lambda: self.orders.used >= samples)

    def wait(self, is_met):
        give_up_at = time.monotonic() + PATIENCE_S
        while not is_met():
            assert time.monotonic() < give_up_at, "the run has stopped"
            time.sleep(0.05)

    def command(self, *words):
        words = *words, self.addresses["lima/a"], "--credentials", self.keys["operator"]
        command = [sys.executable, "-m", "swarmfill", *words]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def have_ended(self, names):
        return not any(self.processes[name].is_alive() for name in names)

    def play(self):
        self.start("lima/a", skip=0)
        self.start("lima/b", "oslo/a", "graz/holder")
        self.train_to(300)
        self.start("pune/a", "oslo/b")
        self.train_to(800)
        self.kill("lima/b")
        self.start("lima/b")
        self.train_to(1100)
        self.kill("oslo/a", "oslo/b")
        self.train_to(1600)
        print(status := self.command("status"))
        assert "clinical (in oslo)" in status
        self.start("oslo/a", "oslo/b")
        self.train_to(2500)
        self.command("handover", "--yes")
        self.wait(lambda: self.have_ended(NAMES))
        self.number = 1
        self.start(*NAMES)
        self.train_to(3200)
        self.kill("oslo/b")
        self.orders.saves = True
        self.wait(lambda: not self.orders.saves)
        self.train_to(self.orders.used + 3 * SKIP)
        self.kill(*self.processes)
        self.number, self.orders.used = 2, 0
        self.start("lima/a", skip=SKIP)
        self.start(*NAMES[1:])
        self.train_to(4700)
        self.kill("pune/a")
        self.orders.slow_from = 2 * life.SAMPLES
        self.wait(lambda: self.have_ended(["lima/a", "lima/b", "oslo/a", "oslo/b"]))


def main(folder):
    folder.mkdir(parents=True)
    life.build(False)  # PyTorch imports much at its first optimizer. The forks then start at once.
    run = Run(folder)
    try:
        run.play()
    finally:
        run.kill(*run.processes)
    print("Each sample reached each part once:", judge.judge(rows := recording.read(folder), SKIP))
    recording.require_refused(lambda forged: judge.judge(forged, SKIP), judge.forgeries(rows))


main(Path(sys.argv[1]).resolve())
