"""Records a streaming run of spot workers that start from one secret, and judges it.

    python -m tests.faults.fleet FOLDER [WORKERS]

They are killed and replaced again and again, beside three holders and an observer. Then all are
replaced by the next release's, through the holders, and one instance and the pool are revoked. An
epoch ends before the handover, and another after the revocations. With the default of 40 workers
it takes about five minutes on ten cores.
"""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

import swarmfill
from swarmfill.net.authority import Authority
from swarmfill.net.signatures import Subject
from tests.cli.releases import copy_as_next
from tests.faults import recording
from tests.faults.fleet import judge, lives
from tests.ports import free_address

HOLDERS = "h0", "h1", "h2"
PATIENCE_S, CHURN_S, GAP_S = 180, 60, 2


class Fleet:
    def __init__(self, folder, size):
        self.folder, self.run, self.dice = folder, 0, random.Random(0)
        self.slots, self.processes = [f"w{n}" for n in range(size)], {}
        self.addresses = {name: free_address() for name in (*HOLDERS, "founder")}
        self.record, self._serials = recording.recorder(folder), itertools.count()
        root = Authority.create(folder / "run")
        for name in "operator", "oslo/", *HOLDERS:
            root.issue(folder / name.rstrip("/"), name)
        for name in "spot", "spare", "eye":
            subject = Subject.parse(name, name != "eye", name == "eye")
            Authority.load(folder / "oslo").issue(folder / name, subject)
        paths = Path(swarmfill.__file__).parents[1], copy_as_next(folder / "next")
        (tmp := folder / "tmp").mkdir()
        self._releases = [os.environ | {"PYTHONPATH": f"{x}", "TMPDIR": f"{tmp}"} for x in paths]
        self._forkers = [
            subprocess.Popen(
                [sys.executable, "-m", lives.__name__, folder, str(run)],
                env=env,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            for run, env in enumerate(self._releases)
        ]

    def start(self, *slots, kind="join", credentials="spot"):
        for slot in slots:
            serial, is_holder = next(self._serials), kind == "hold"
            known = self.addresses.get("founder" if kind == "found" else slot)
            settings = {
                "credentials": slot if is_holder else credentials,
                "listen": known or free_address(),
                "neighbors": [*self.addresses.values()],
                "region": f"r{serial % 4}",
                "stable": is_holder,
            } | ({"handover_folder": "kept"} if is_holder else {})
            path = self.folder / f"{slot}-{serial}.toml"
            path.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
            print(kind, path, file=self._forkers[self.run].stdin, flush=True)
            self.processes[slot] = psutil.Process(int(self._forkers[self.run].stdout.readline()))

    def start_all(self, slots):
        self.start(*HOLDERS, kind="hold")
        if not self.run:
            self.wait("The holders hold", lambda: all(self.rows(x, "step") for x in HOLDERS))
        self.start(*slots)
        self.start("eye", kind="follow", credentials="eye")
        self.await_training(self.slots)

    def kill(self, *slots):
        for process in map(self.processes.pop, slots):
            with contextlib.suppress(psutil.NoSuchProcess):
                for each in process, *process.children():
                    each.kill()

    def rows(self, slot, kind):
        return judge.of(recording.read(self.folder, self.processes[slot].pid), kind)

    def last_step(self):
        return self.rows("h0", "step")[-1]

    def wait(self, what, is_met):
        began = time.monotonic()
        while not is_met():
            assert time.monotonic() < began + PATIENCE_S, f"It never came: {what}."
            time.sleep(0.3)
        print(f"{what} after {time.monotonic() - began:.1f} s.", flush=True)

    def await_training(self, slots):
        self.wait(f"{len(slots)} train", lambda: all(self.rows(x, "batch") for x in slots))

    def await_exits(self, slots):
        ending = [self.processes.pop(slot) for slot in slots]
        self.wait(f"{len(ending)} have ended", lambda: not any(x.is_running() for x in ending))

    def await_epoch(self, epoch):
        """A few workers would take too long at the usual pace."""
        if sum(each.is_running() for each in self.processes.values()) < 30:
            (self.folder / "hurry").touch()
        self.wait(f"Epoch {epoch} has ended", lambda: self.last_step()["epoch"] >= epoch)
        (self.folder / "hurry").unlink(missing_ok=True)

    def churn(self, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            (way,) = self.dice.choices(["kill", "notice", "crowd"], [6, 2, 0.7])
            slots = self.dice.sample(self.slots, len(self.slots) // 4 if way == "crowd" else 1)
            if way == "notice":
                self.processes[f"gone{next(self._serials)}"] = leaver = self.processes[slots[0]]
                leaver.send_signal(signal.SIGTERM)
            else:
                self.kill(*slots)
            self.start(*slots)
            time.sleep(self.dice.expovariate(1 / GAP_S))
        self.await_training(self.slots)

    def command(self, *words):
        words = *words, self.addresses["h0"], "--yes", f"--credentials={self.folder}/operator"
        terms = {"env": self._releases[self.run], "text": True}
        return subprocess.check_output([sys.executable, "-m", "swarmfill", *words], **terms)

    def revoke(self, name, slots):
        self.command("revoke", name, f"--authority={self.folder}/oslo")
        self.record("revoked", name=name, step=self.last_step()["step"])
        self.await_exits(slots)

    def play(self):
        self.start("w0", kind="found")
        self.start_all(self.slots[1:])
        self.churn(CHURN_S)
        self.await_epoch(1)
        ended = re.search(r"ended at step (\d+)", self.command("handover"))
        self.record("handover", step=int(ended[1]))
        self.await_exits([*self.processes])
        self.run = 1
        self.start_all(self.slots)
        self.churn(CHURN_S / 2)
        self.revoke(self.rows("w1", "enters")[0]["name"], ["w1"])
        self.start("w1")
        self.start(*(spares := [f"s{n}" for n in range(4)]), credentials="spare")
        self.await_training(self.slots + spares)
        self.revoke("oslo/spot", self.slots)
        self.start("w0")
        self.await_exits(["w0"])
        batches = judge.of(recording.read(self.folder), "batch")
        self.await_epoch(max(each["epoch"] for each in batches) + 1)

    def close(self):
        self.kill(*self.processes)
        for forker in self._forkers:
            forker.communicate()

    def note_checkpoints(self):
        for path in (*self.folder.glob("*.safetensors"), *self.folder.glob("kept/*/*.safetensors")):
            _, replica = lives.build(1)
            if step := swarmfill.restore(replica.state, path):
                weights = recording.digest(*(part[0] for part in replica._synced.arrays))
                self.record("saved", step=step, weights=weights)


def main(folder, size=40):
    folder.mkdir(parents=True)
    with contextlib.closing(Fleet(folder, size)) as fleet:
        fleet.play()
    fleet.note_checkpoints()
    print("Every promise was kept:", judge.judge(rows := recording.read(folder)))
    recording.require_refused(judge.judge, judge.forgeries(rows))


main(Path(sys.argv[1]).resolve(), *map(int, sys.argv[2:]))
