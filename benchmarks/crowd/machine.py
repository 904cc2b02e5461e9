"""Runs one machine's workers, replaces some of them, and records the machine's load."""

import argparse
import contextlib
import gc
import ipaddress
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

import swarmfill
from benchmarks.crowd.worker import Job, Records, children, usage, work

_SAMPLE_S = 0.5
_SILENT_S = 10.0
OPERATOR = "operator"


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options, self._records = options, Records(options.records)
        sizes = int(options.state_mb * 1e6), options.parts
        self._job = Job(*sizes, options.step_s, options.overlap_steps)
        self._pids: dict[int, int] = {}
        self._lives: dict[int, str] = {}
        self._silenced: dict[int, float] = {}
        """The processes that were stopped in place of a kill, and when to end them."""
        self._serials, self._chance = itertools.count(), random.Random(options.first)
        self._status: tuple[subprocess.Popen[bytes], float] | None = None

    def _address(self, serial: int) -> str:
        """On loopback each life gets a host of its own, as if it had its own machine."""
        host, port = ipaddress.ip_address(self._options.host), self._options.port
        return f"{host + serial}:{port}" if host.is_loopback else f"{host}:{port + serial}"

    def _start(self, number: int, neighbors: list[str]) -> None:
        options, serial = self._options, next(self._serials)
        self._lives[number] = life = f"w{number}.{serial}"
        if pid := os.fork():
            with contextlib.suppress(ProcessLookupError):
                os.setpgid(pid, pid)
            self._pids[number] = pid
            return
        try:
            os.setpgid(0, 0)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            config = swarmfill.Config(
                credentials=options.credentials / f"workers/w{number}",
                listen=self._address(serial),
                neighbors=neighbors,
                region=options.regions[number % len(options.regions)],
            )
            work(life, config, self._job, self._records)
        except Exception as error:
            self._records.add("error", life=life, error=repr(error)[:500])
            traceback.print_exc()
        finally:
            os._exit(1)

    def _replace(self, neighbors: list[str]) -> None:
        """Every second victim falls silent, as a machine does that is taken away."""
        number = self._chance.choice([n for n in self._pids if n])
        self._records.add("kill", life=self._lives[number])
        if self._chance.random() < 0.5:
            self._silenced[self._pids[number]] = time.time() + _SILENT_S
            os.killpg(self._pids[number], signal.SIGSTOP)
        else:
            _end(self._pids[number])
        self._start(number, neighbors)

    def _sample(self) -> None:
        rows = [row.split() for row in Path("/proc/stat").read_text().splitlines()]
        cores = {f"cpu{each}" for each in os.sched_getaffinity(0)}
        ticks = [[*map(int, row[1:9])] for row in rows if row[0] in cores]
        total, idle = sum(map(sum, ticks)), sum(each[3] + each[4] for each in ticks)
        facts = {"cores": len(cores), "ticks": total, "idle_ticks": idle}
        if 0 in self._pids:
            facts["founder_s"] = sum(usage(each)[0] for each in children(self._pids[0]))
        self._records.add("load", **facts)

    def _ask_status(self, address: str) -> None:
        credentials = self._options.credentials / "workers" / OPERATOR
        command = "-m", "swarmfill", "status", "--json", "--credentials", credentials, address
        with self._options.records.with_suffix(".status").open("w") as out:
            self._status = subprocess.Popen([sys.executable, *command], stdout=out), time.time()

    def _note_status(self) -> None:
        if self._status and self._status[0].poll() is not None:
            took_s, self._status = time.time() - self._status[1], None
            said = json.loads(self._options.records.with_suffix(".status").read_text() or "{}")
            reports = sum(map(bool, said.get("workers", {}).values()))
            self._records.add("status", took_s=took_s, reports=reports)

    def run(self) -> None:
        options, numbers = self._options, [*range(self._options.count)]
        neighbors = options.neighbors or [self._address(0)]
        assert swarmfill.found and swarmfill.join  # Loads the library once, for all the forks.
        gc.freeze()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        try:
            if not options.neighbors:
                self._start(options.first + numbers.pop(0), [])
            began = options.start_at or time.time() + 2
            time.sleep(max(0.0, began - time.time()))
            self._records.add("start", step_s=options.step_s)
            self._sample()
            for number in numbers:
                self._start(options.first + number, neighbors)
            self._watch(began, neighbors)
        finally:
            for pid in (*self._pids.values(), *self._silenced):
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(pid, signal.SIGSTOP)  # So that none outlives the rest and complains.
            for pid in (*self._pids.values(), *self._silenced):
                _end(pid)
            if self._status:
                self._status[0].kill()

    def _watch(self, began: float, neighbors: list[str]) -> None:
        options, settled_at = self._options, began + self._options.settle_s
        per_s = options.replace_percent / 100 * options.count / 60
        owed, sample_at, status_at = self._chance.random(), began, settled_at
        last, burst = settled_at, options.burst
        while (now := time.time()) < began + options.seconds:
            if now > settled_at:
                owed, last, burst = owed + per_s * (now - last) + burst, now, 0
            while owed >= 1:
                owed -= 1
                self._replace(neighbors)
            for pid in [pid for pid, at in self._silenced.items() if now > at]:
                del self._silenced[pid]
                _end(pid)
            if options.status_s and now > status_at and not self._status:
                status_at = now + options.status_s
                self._ask_status(neighbors[0])
            self._note_status()
            if now > sample_at:
                sample_at = now + _SAMPLE_S
                self._sample()
            time.sleep(0.02)
        self._records.add("end")


def _end(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
