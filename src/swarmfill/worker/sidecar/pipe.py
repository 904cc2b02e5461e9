"""What a trainer and its sidecar say to each other, besides the group's commands and notices."""

from __future__ import annotations

import contextlib
import functools
import io
import logging
import socket
import struct
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import msgspec

from swarmfill import shortage
from swarmfill.group import events
from swarmfill.net import forks, frames, tcp
from swarmfill.net.instances import Instance
from swarmfill.net.revocation import Revocation
from swarmfill.net.roles import Role
from swarmfill.ops.report import Join, Meters

if TYPE_CHECKING:
    from swarmfill.group.log.records import Payload
    from swarmfill.worker.sidecar.loans import MemoryBorrower, MemoryLender


class Prepare(events.Event, frozen=True):
    """Has the sidecar dial its neighbors early. It may come once, before `Start`."""

    credentials: str
    neighbors: tuple[str, ...]
    instance: Instance | None


class Start(events.Event, frozen=True):
    config: dict[str, Any]
    name: str
    role: Role
    instance: Instance | None
    unit: str
    address: str
    log_levels: dict[str, int]
    revocations: tuple[Revocation, ...]
    """Unverified, from the checkpoints that the trainer has restored."""
    patience_s: float
    """How long to wait out a shortage."""
    is_early: bool = False
    """Until it is `Called`, the worker may never come to be, and so stores nothing."""


class Called(events.Event, frozen=True):
    log_levels: dict[str, int]


class Figures(events.Event, frozen=True):
    """The trainer's numbers, for status and metrics."""

    values: dict[str, float]
    meters: Meters | None = None
    join: Join | None = None
    """The join's figures, which are sent only when they are new."""


class Saved(events.Event, frozen=True):
    """The program has saved a checkpoint. No `Figures` follow while steps have stopped."""

    at_s: float


class Kept(events.Event, frozen=True):
    """What has become of this worker's copy, now that the run has ended for a handover."""

    file: str = ""
    """In its handover folder."""
    trouble: str = ""
    is_rescued: bool = False
    """It has no such folder, and has written a rescue file."""


class Votes(events.Event, frozen=True):
    """The holders have elected this worker to found a run at `step`. The rest is as in a start."""

    step: int
    run: str
    start: int
    holders: tuple[str, ...]


class Leaving(events.Event, frozen=True):
    """The program has been told to stop, or else has outlived that notice."""

    is_leaving: bool


class Trainers(events.Event, frozen=True):
    """What the group cannot see under DiLoCo, where threads take its steps for the trainers."""

    overdue: tuple[str, ...] = ()
    """The members whose trainers hang."""
    trained_step: int | None = None
    """The last step that applied an offer."""
    stalled: str = ""
    held_back: tuple[str, ...] = ()


class AskAddresses(events.Event, frozen=True):
    learners: bool = False


class Addresses(events.Event, frozen=True):
    members: tuple[str, ...]


class WayBack(events.Event, frozen=True):
    """Asks how a pull can reach a member that it cannot dial. It comes back filled in."""

    member: str
    way: str = ""
    """An address on loopback, if that member can call back."""
    rtt_s: float = 0.0


class AskCopies(events.Event, frozen=True):
    pass


class Copies(events.Event, frozen=True):
    """What the sidecar knows of the run's other copies."""

    step: int
    """The last that it has received."""
    members: int
    """How many other members of a working group hold the state, and keep up."""
    trainers: int
    """How many of those have a rank."""
    is_parting: bool = False
    """It comes unasked, as the worker leaves. Of several that leave at once, the last counts 0."""
    idlers: int = 0
    """How many other workers follow the run, and have no rank or are no proven members."""


class Fingerprints(events.Event, frozen=True):
    """The hash of each tensor and plain value, at a step whose roots differed. Sent both ways."""

    step: int
    digests: bytes
    peers: tuple[str, ...]
    """Whom it is for, or none for any. On the way back, whom it is from."""


class Revoked(events.Event, frozen=True):
    """A revocation that the sidecar has verified. The trainer's checkpoints must carry it."""

    entry: Revocation


class Following(events.Event, frozen=True):
    """Every notice after this one answers the latest `Follow`."""


class Logged(events.Event, frozen=True):
    logger: str
    level: int
    text: str


class Lent(events.Event, frozen=True):
    """The next message's payload is in memory that the sender shares."""

    loan: tuple[int, int, tuple[int, ...]]


class Long(events.Event, frozen=True):
    """The next message's payload is too long for a frame. This one has the next piece of it."""

    size_bytes: int


_BothWays = WayBack | Fingerprints | Lent | Long
ToSidecar = (
    events.Command
    | Called
    | Figures
    | Saved
    | Kept
    | Votes
    | Leaving
    | Trainers
    | AskAddresses
    | AskCopies
    | _BothWays
)
ToTrainer = events.Notice | Addresses | Copies | Following | Revoked | Logged | _BothWays

_LARGE_BYTES, _PIECE_BYTES = 1 << 20, 1 << 30


def pair(kind: socket.SocketKind = socket.SOCK_STREAM) -> tuple[socket.socket, socket.socket]:
    ends = forks.socket_pair(kind)
    for end in ends:
        end.setblocking(True)  # Whatever the program has given to `socket.setdefaulttimeout`.
        tcp.prefer(end, socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * _LARGE_BYTES)
    return ends


def split(message: events.Event, lender: MemoryLender) -> Iterator[tuple[events.Event, Payload]]:
    """The frames of a message. An update is taken out of it, so that it travels uncopied."""
    payload: Payload = b""
    if isinstance(message, events.Giving | events.Stepped):
        message, payload = msgspec.structs.replace(message, payload=b""), message.payload
    if payload and (loan := lender.lend(payload)):
        yield Lent(loan), b""
    elif len(payload) > _PIECE_BYTES:
        for start in range(0, len(payload), _PIECE_BYTES):
            yield Long(len(payload)), memoryview(payload)[start : start + _PIECE_BYTES]
    else:
        yield message, payload
        return
    yield message, b""


def read(
    stream: io.BufferedReader,
    decoder: msgspec.msgpack.Decoder[Any],
    borrower: MemoryBorrower | None = None,
) -> Any:
    """Blocks for the next message. None once the other process is gone."""
    payload: Payload = b""
    filled = 0
    with contextlib.suppress(ConnectionError, struct.error):
        while True:
            message_bytes, payload_bytes = frames.HEADER.unpack(stream.read(frames.HEADER.size))
            if len(encoded := _read(stream, message_bytes)) != message_bytes:
                break
            message = shortage.patiently(functools.partial(decoder.decode, encoded))
            if isinstance(message, Lent) and borrower:
                payload = borrower.borrow(*message.loan)
                continue
            if isinstance(message, Long) or payload_bytes >= _LARGE_BYTES:
                size = message.size_bytes if isinstance(message, Long) else payload_bytes
                payload = payload or frames.allocate(size)
                got = stream.readinto(memoryview(payload)[filled : filled + payload_bytes])
            else:
                got = len(small := _read(stream, payload_bytes))
                payload = payload or small
            if got != payload_bytes:
                break
            if not isinstance(message, Long):
                return msgspec.structs.replace(message, payload=payload) if payload else message
            filled += got
    return None


def _read(stream: io.BufferedReader, size_bytes: int) -> bytes:
    """`read` allocates its result before it takes any byte, so it can be tried again."""
    return shortage.patiently(lambda: stream.read(size_bytes))


def set_log_levels(levels: dict[str, int]) -> None:
    """In the sidecar: takes over the levels of the trainer's loggers."""
    for name, level in levels.items():
        logging.getLogger(name).setLevel(level)
