"""Runs one contender once, on the links of a scenario's first join."""

from __future__ import annotations

import contextlib
import dataclasses
import json
import os
import random
import select
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from threading import Barrier, BrokenBarrierError
from typing import Any

import msgspec

from benchmarks.comparison.field import PATH
from benchmarks.contenders.part import Part
from benchmarks.join.joins import RunFailed
from swarmfill.lab.model import Model
from swarmfill.lab.network import Network, open_network
from swarmfill.lab.scenario import Event, Join, Scenario
from swarmfill.lab.workload import Workload
from swarmfill.net.authority import throwaway_run

ROOT = Path(__file__).parents[2]
MEMORY_FOLDER = "/dev/shm"
PATIENCE_S, SETTLE_S = 300, 1.0
GOODPUT = 1448 / 1500


@dataclass(frozen=True)
class Course:
    """A scenario, and its state as a file in memory."""

    scenario: Scenario
    state_path: Path
    tensor_bytes: list[int]
    hosts: str

    @classmethod
    @contextlib.contextmanager
    def open(cls, scenario: Scenario, hosts: str = "stock") -> Iterator[Course]:
        with tempfile.TemporaryDirectory(dir=MEMORY_FOLDER) as folder:
            path = Path(folder, "state")
            yield cls(scenario, path, _write_state(scenario, path), hosts)

    @property
    def join(self) -> Join:
        return next(event for event in self.scenario.events if isinstance(event, Join))

    @property
    def events(self) -> list[Event]:
        """Those that the join's progress sets off."""
        return [x for x in self.scenario.events if x.when and x.when.host == self.join.host]


@dataclass(frozen=True)
class Outcome:
    ms: float
    machine_limited: bool


def run(
    course: Course, argv: list[str], setting: dict[str, Any], one_donor: bool, start: Barrier
) -> Outcome:
    """Trials that run together share `start`, so that none is timed while another sets up."""
    scenario, joiner = course.scenario, course.join.host
    with contextlib.ExitStack() as stack:
        stack.callback(start.abort)  # If this one fails, the rest go ahead.
        scratch = stack.enter_context(tempfile.TemporaryDirectory(dir=MEMORY_FOLDER))
        net = stack.enter_context(open_network(scenario, "packet", hosts=course.hosts))
        donors = sorted(course.join.neighbors, key=lambda name: _merit(net, joiner, name))
        donors = donors[:1] if one_donor else donors
        ips = {name: net.address(name).partition(":")[0] for name in [*donors, joiner]}
        folders = throwaway_run(Path(scratch, "run"), ips)
        shared = Part(
            name="",
            ip="",
            port=int(net.address(joiner).partition(":")[2]),
            donors=[ips[name] for name in donors],
            credentials="",
            setting=setting,
            state_path=str(course.state_path),
            tensor_bytes=course.tensor_bytes,
            scratch=scratch,
            step_ms=scenario.step_ms,
            update_bytes=scenario.update_bytes,
        )
        parts = [
            dataclasses.replace(shared, name=name, ip=ip, credentials=str(folders[name]))
            for name, ip in ips.items()
        ]
        *serving, joining = (_Program(stack, net, argv, part) for part in parts)
        contacts = [program.hear() for program in serving]
        joining.hear()
        with contextlib.suppress(BrokenBarrierError):
            start.wait()
        time.sleep(SETTLE_S + random.random() * scenario.step_ms / 1000)  # at any point of a step
        net.load(reset=True)
        joining.tell(contacts)
        result = joining.hear(meanwhile=_Events(course, net).fire_due)
        if not result["same"]:
            raise RunFailed("the joiner's bytes differ from the donors'")
        return Outcome(1000 * result["seconds"], net.machine_limited())


def _merit(net: Network, joiner: str, donor: str) -> tuple[float, float]:
    link = net.link(joiner, donor)
    return -link.gbps, link.rtt_ms


def _write_state(scenario: Scenario, path: Path) -> list[int]:
    workload = msgspec.convert(scenario, Workload, from_attributes=True)
    tensors = Model(workload, blank=False).state["tensors"].values()
    with path.open("wb") as file:
        return [file.write(tensor.data) for tensor in tensors]


class _Events:
    """The tools do not report progress alike, so it is read off the links."""

    def __init__(self, course: Course, net: Network) -> None:
        self._course, self._net, self._pending = course, net, course.events

    def fire_due(self) -> None:
        if not self._pending:
            return
        join = self._course.join
        carried = sum(self._net.stats(name, join.host).bytes for name in join.neighbors)
        progress = carried * GOODPUT / self._course.scenario.state_bytes
        for event in [x for x in self._pending if x.when and x.when.progress <= progress]:
            self._net.apply(event)
            self._pending.remove(event)


class _Program:
    def __init__(
        self, stack: contextlib.ExitStack, net: Network, argv: list[str], part: Part
    ) -> None:
        self._log = Path(part.scratch, f"{part.ip}.log")
        ours, theirs = os.pipe()
        self._answers = stack.enter_context(os.fdopen(ours))
        # A bare environment: no proxy, and nothing that turns telemetry on.
        environment = {"PATH": PATH, "HOME": part.scratch, "TMPDIR": part.scratch}
        environment |= {"GLOO_SOCKET_IFNAME": "eth0", "OMP_NUM_THREADS": "4"}
        with self._log.open("w") as log, os.fdopen(theirs, "w"):
            self._process = net.popen(
                part.name,
                [*argv, json.dumps(dataclasses.asdict(part)), str(theirs)],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                pass_fds=[theirs],
                cwd=ROOT,
                env=environment,
                text=True,
            )

    def tell(self, value: object) -> None:
        print(json.dumps(value), file=self._process.stdin, flush=True)

    def hear(self, meanwhile: Callable[[], None] = lambda: None) -> Any:
        deadline_s = time.monotonic() + PATIENCE_S
        while self._process.poll() is None and time.monotonic() < deadline_s:
            if select.select([self._answers], [], [], 0.01)[0] and (
                line := self._answers.readline()
            ):
                return json.loads(line)
            meanwhile()
        raise RunFailed(f"no answer. Its log ends: {self._log.read_text()[-1500:].strip()}")
