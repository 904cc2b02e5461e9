"""What a rig and its shaper process say to each other, one JSON line at a time."""

from typing import Literal

from msgspec import Struct

Shaping = Literal["packet", "relay"]


class Path(Struct, frozen=True, array_like=True):
    """One direction between two hosts, by index. A rate of 0 cuts it."""

    sender: int
    receiver: int
    gbps: float
    rtt_ms: float
    loss: float


class Uplink(Struct, frozen=True):
    """The link that these hosts share, in each direction, for their traffic with all others."""

    hosts: list[int]
    gbps: float
    queue_ms: float


class Start(Struct, tag=True):
    hosts: int
    seed: int
    shaping: Shaping
    token: int
    congestion: str | None = None
    closed: list[int] = []
    """The hosts that accept no connections."""
    uplinks: list[Uplink] = []


class Shape(Struct, tag=True):
    paths: list[Path] = []
    nic_gbps: dict[int, float] = {}


class GetStats(Struct, tag=True):
    sender: int
    receiver: int


class GetLoad(Struct, tag=True):
    reset: bool


class Seat(Struct, frozen=True):
    """Where a host's programs go: the namespaces to enter, in order, and their addresses."""

    namespaces: list[str]
    listen_address: str
    address: str


class Started(Struct):
    seats: list[Seat] = []
    refusal: str | None = None


class Stats(Struct, frozen=True):
    """Totals for one direction of a link, in packets of up to 1500 bytes."""

    bytes: int = 0  # delivered, with headers
    packets: int = 0  # delivered
    lost: int = 0  # to random loss
    link_drops: int = 0
    nic_drops: int = 0
    late: int = 0  # delivered behind time, for lack of CPU


class Load(Struct, frozen=True):
    """How well the machine kept up."""

    late_fraction: float  # of packets: delivered behind time, or dropped unread by the shaper
    saturated_fraction: float  # of time, or of bytes if that is more: no core was idle
    shaper_cpu_s: float  # includes the hosts' TCP work that deliveries set off

    @property
    def limited(self) -> bool:
        return self.late_fraction > 0.05 or self.saturated_fraction > 0.2


Request = Shape | GetStats | GetLoad
