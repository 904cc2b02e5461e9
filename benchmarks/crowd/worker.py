"""One light worker: a small state, and a step that only sleeps."""

import json
import logging
import os
import time
import zlib
from pathlib import Path
from typing import NamedTuple

import numpy as np

import swarmfill

_VALUES, _NOTE_BYTES = 1024, 161
"""A gradient's values, and the size of streaming's header."""
_CHECKED_STEPS = 16


class Job(NamedTuple):
    state_bytes: int
    parts: int
    step_s: float
    overlap_steps: int


class Records:
    """A machine's records. Each line is one write, so all of its workers share the file."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)

    def add(self, kind: str, **facts: object) -> None:
        line = json.dumps({"kind": kind, "at": round(time.time(), 3), **facts})
        os.write(self._file, line.encode() + b"\n")


def children(pid: int) -> list[int]:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return [int(each) for task in tasks for each in _read(task / "children").split()]


def _read(path: Path) -> str:
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):  # The thread has ended.
        return ""


def usage(pid: int) -> tuple[float, float]:
    """The seconds for which a process has run, and for which its main thread waited for a core."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    waited_ns = Path(f"/proc/{pid}/schedstat").read_text().split()[1]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(waited_ns) / 1e9


def work(life: str, config: swarmfill.Config, job: Job, records: Records) -> None:
    """Trains until it is killed.

    As under streaming, a step is taken while the last one is summed, and the worker may run ahead
    of the group by `overlap_steps`. Only beyond that does it lose time.
    """
    logging.basicConfig(format=f"%(created).2f {life} %(message)s")
    values = max(_VALUES, job.state_bytes // job.parts // 4)
    state = {f"p{n}": np.zeros(values, np.float32) for n in range(job.parts)}
    if not config.neighbors:
        for array in state.values():
            np.random.default_rng(0).standard_normal(dtype=np.float32, out=array)

    def apply(update: swarmfill.Update) -> None:
        for name in update.scope:
            state[name][:_VALUES] += update.mean

    records.add("call", life=life, region=config.region)
    enter = swarmfill.join if config.neighbors else swarmfill.found
    with enter(state, apply, config, parts={name: [name] for name in state}) as worker:
        report, (sidecar,) = worker.report, children(os.getpid())
        facts = {"phases": report.phases, "retries": report.retries} if report else {}
        used = {"trainer": usage(os.getpid()), "sidecar": usage(sidecar)}
        records.add("entry", life=life, **facts, **used)
        gradient = np.random.default_rng().standard_normal(_VALUES, np.float32)
        due_at, lost_s = time.monotonic(), 0.0
        while True:
            commit = worker.commit(gradient, note=bytes(_NOTE_BYTES), period_s=job.step_s)
            now = time.monotonic()
            late_s = max(0.0, now - due_at - job.overlap_steps * job.step_s)
            due_at, lost_s = due_at + late_s + job.step_s, lost_s + late_s
            facts = {"step": worker.step, "size": worker.size, "used": bool(commit.used)}
            if not worker.step % _CHECKED_STEPS:
                facts["digest"] = zlib.crc32(b"".join(each[:_VALUES] for each in state.values()))
            if commit.reloaded:
                facts["reloaded"] = True
            records.add("commit", life=life, lost_s=round(lost_s, 3), **facts)
            if not commit.used:  # It has no work in hand, so it starts anew with the others.
                due_at = now
            time.sleep(max(0.0, due_at - now))
