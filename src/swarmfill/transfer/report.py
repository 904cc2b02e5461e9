"""What a pull tells its caller, while it runs and afterwards."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass

from swarmfill.descent import UNKNOWN, Descent
from swarmfill.transfer.versions import UNVERSIONED, Versions


@dataclass(frozen=True)
class Progress:
    """A pull's progress. `verified_bytes` reaches `total_bytes` once, when the root is verified."""

    step: int
    verified_bytes: int
    total_bytes: int
    bytes_by_source: Mapping[str, int]
    wasted_bytes: int
    wire_bytes: int
    retries: int
    peers: tuple[str, ...] = ()
    """The addresses of the joiners nearby, with which this one shares its pull."""
    far_peers: tuple[str, ...] = ()
    """Those of them that are in other regions."""


@dataclass(frozen=True)
class Source:
    """One donor's part. Times are seconds since the pull began, and None if it sent nothing."""

    address: str
    rtt_s: float
    streams: int
    first_byte_s: float | None
    last_byte_s: float | None
    bytes: int


@dataclass(frozen=True)
class Pulled:
    run: bytes
    step: int
    root: bytes
    retries: int
    """Attempts that were given up after a step was pinned."""
    wasted_bytes: int
    """Received and not used: duplicates, failed checksums and abandoned attempts."""
    wire_bytes: int
    state_bytes: int
    bytes_by_source: Mapping[str, int]
    sources: Mapping[str, Source]
    pinned_s: float
    outvoted: tuple[str, ...] = ()
    """The members whose root differed from the majority's."""
    witnesses: tuple[str, ...] = ()
    """Those who vouched for this root, without any whose state is a mere copy of another's."""
    versions: Versions = UNVERSIONED
    """The versions of the donors' part groups at `step`."""
    descent: Descent = UNKNOWN
    """The run's, as the donors of a whole state have told it."""
