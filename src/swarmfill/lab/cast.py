"""The processes of a run: one for each first member, and one kept ready for each coming join."""

from __future__ import annotations

import math
import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from swarmfill.errors import ConfigError
from swarmfill.lab import machine
from swarmfill.lab.history import Record, Role
from swarmfill.lab.host import Enter
from swarmfill.lab.network import Network
from swarmfill.lab.process import Process
from swarmfill.lab.run import Run
from swarmfill.lab.scenario import Join, Scenario
from swarmfill.lab.trainer import Job
from swarmfill.lab.workload import Defect, Workload
from swarmfill.net.authority import throwaway_run

PROCESS_BYTES = 50 << 20
MOST_SPARES = 200
_PLAIN_NAME = re.compile(r"\w[\w.-]*", re.ASCII)


@dataclass(frozen=True)
class Options:
    state_file: Path | None = None
    log_level: str = "WARNING"
    keep: Path | None = None
    """A folder to leave each process's history and log in."""
    watch: Callable[[str, Record], None] = lambda host, record: None
    """Sees each record as it arrives."""
    until: Callable[[Run], bool] | None = None
    """Sees the run so far, now and then, and may end it before the scenario's duration."""
    congestion: str | None = None
    """The hosts' TCP congestion control, in place of the one that the workers ask for."""
    hosts: str = "stock"
    """Which are tuned: "stock", "tuned", "mixed", or names with commas between them."""
    prepare_ms: float = 0.0
    """Joiners call `prepare` so long before their time. All events are put off by as much."""


def spare_count(scenario: Scenario) -> int:
    """How many joiners can wait in memory. Refuses a scenario that cannot fit at all."""
    each_bytes = scenario.state_bytes + scenario.update_bytes + PROCESS_BYTES
    members, free_bytes = sum(host.member for host in scenario.hosts), machine.free_memory_bytes()
    joiners = {event.host for event in scenario.events if isinstance(event, Join)}
    least = members + bool(joiners)  # A joiner has allocated before the clock starts.
    if least * each_bytes > free_bytes:
        raise ConfigError(
            f"Cannot run {scenario.name!r}: its first {least} workers need "
            f"{least * each_bytes / 1e9:.1f} GB of memory, and {free_bytes / 1e9:.1f} GB is free."
        )
    fit = (free_bytes - 3 * members * each_bytes) // (2 * each_bytes)  # Leaves room for snapshots.
    return max(min(fit, MOST_SPARES), min(len(joiners), free_bytes // each_bytes - members), 1)


class Cast:
    def __init__(
        self,
        scenario: Scenario,
        network: Network,
        folder: Path,
        options: Options,
        heard: Callable[[Process, Record], None],
    ) -> None:
        self._scenario, self._network, self._options, self._heard = (
            scenario,
            network,
            options,
            heard,
        )
        self._workload = Workload(
            seed=scenario.seed,
            state_bytes=scenario.state_bytes,
            tensors=scenario.tensor_count,
            update_bytes=scenario.update_bytes,
            streaming=scenario.workload == "streaming",
            dense=scenario.dense,
            parts=scenario.has_parts,
            reduction=scenario.reduction,
            state_file=str(options.state_file.resolve()) if options.state_file else None,
        )
        self.names = {
            host.name: host.name if _PLAIN_NAME.fullmatch(host.name) else f"host@{index}"
            for index, host in enumerate(scenario.hosts)
        }
        """What each host is called in its certificate, and in file names."""
        self._folder = folder
        self._credentials = throwaway_run(folder / "run", self.names.values())
        joins = [(i, each) for i, each in enumerate(scenario.events) if isinstance(each, Join)]
        self._coming = dict(sorted(joins, key=lambda each: each[1].at_ms or -math.inf))
        self._spare_count = spare_count(scenario)
        self._spares: dict[int, Process] = {}
        self.processes: list[Process] = []

    def start(self) -> list[Process]:
        """Starts the first members, the founder first, and the spares."""
        names = [host.name for host in self._scenario.hosts if host.member]
        members = [self._start(name, "first" if i else "found") for i, name in enumerate(names)]
        self.top_up()
        return members

    def take(self, index: int) -> Process:
        """The process for the join that is the scenario's event `index`."""
        return self._spares.pop(index, None) or self._start_joiner(index)

    def prepare(self, index: int, join: Join) -> None:
        if process := self._spares.get(index):
            entry = self.entry(process, join.neighbors, join.shards)
            process.send(msgspec.structs.replace(entry, early=True))

    def top_up(self) -> None:
        for index in list(self._coming)[: max(0, self._spare_count - len(self._spares))]:
            self._spares[index] = self._start_joiner(index)

    def entry(self, process: Process, neighbors: tuple[str, ...], shards: int | None) -> Enter:
        host = process.job.host
        return Enter(
            credentials=str(self._credentials[self.names[host]]),
            listen=self._network.listen_address(host),
            advertise=self._network.address(host),
            neighbors=tuple(map(self._network.address, neighbors)),
            region=self._scenario.host(host).region,
            snapshot_budget_bytes=self._scenario.snapshot_budget_bytes,
            shards=shards,
            stops=tuple(process.stops),
            stable=self._scenario.host(host).stable,
        )

    def _start_joiner(self, index: int) -> Process:
        join = self._coming.pop(index)
        return self._start(join.host, "standby" if join.standby else "join", join.defect)

    def _start(self, host: str, role: Role, defect: Defect | None = None) -> Process:
        job = Job(
            host=host,
            workload=self._workload,
            role=role,
            defect=defect,
            step_ms=self._scenario.step_ms,
            compute_ms=self._scenario.compute_ms(host),
            apply_ms=self._scenario.apply_ms,
            size=sum(each.member for each in self._scenario.hosts),
            aliases={alias: name for name, alias in self.names.items() if alias != name},
        )
        terms = self._folder, self._options.log_level, self._heard
        self.processes.append(Process(self._network, job, *terms))
        return self.processes[-1]
