"""All that the checker may know of the workers and their world, besides the events it is told."""

from __future__ import annotations

from collections.abc import Mapping, Sequence, Sized
from typing import Protocol

from swarmfill.group.events import Deposit
from swarmfill.group.node.machine import Node
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.network import Network
from swarmfill.lab.simulator.timeline import Lane, Timeline
from swarmfill.roots import Lineage, Seals
from swarmfill.transfer.report import Pulled
from swarmfill.worker.life import Life


class Holder(Protocol):
    """Whatever a pull writes to: a worker, a checkpoint, or a spare copy."""

    name: str
    state: model.Blocks
    step: int


class Process(Holder, Protocol):
    """One worker. `Worker` says what each fact means. The checker sets `corrupt` and `wild`."""

    serial: int
    host: model.Host
    lane: Lane
    life: Life
    seals: Seals
    standby: bool
    deposits: dict[int, Deposit]

    # The faults that were played.
    defect: model.Defect
    flips: int
    erred: bool
    erred_in_pull: bool
    corrupt: bool
    wild: bool

    # When things happened.
    began_at: float
    join_s: float | None
    verified_at: float
    last_root: tuple[int, float]

    @property
    def node(self) -> Node: ...
    @property
    def verified_step(self) -> int | None: ...
    @property
    def lost_at(self) -> float: ...
    @property
    def pulled(self) -> Pulled | None: ...
    @property
    def rolling(self) -> bool: ...
    @property
    def proven(self) -> bool: ...
    @property
    def lineage(self) -> Lineage: ...
    @property
    def misbuilt(self) -> bool: ...


class Scene(Protocol):
    """The world, without the means to play faults on it. `World` says what each fact means."""

    job: model.Job
    timeline: Timeline
    network: Network
    departed: set[str]
    opened_at: dict[str, float]

    @property
    def workers(self) -> Mapping[str, Process]: ...
    @property
    def checkpoints(self) -> Sized: ...
    def live(self) -> Sequence[Process]: ...
    def troubled(self, name: str) -> bool: ...
    def silenced(self, name: str) -> bool: ...
    def trace(self, who: str, what: object) -> None: ...
    def rebuild(self) -> None: ...
