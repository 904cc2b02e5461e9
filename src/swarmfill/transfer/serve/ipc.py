"""What a state reader and its donor say to each other. shared.py carries it."""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Iterator
from typing import TypeVar

import msgspec

from swarmfill.transfer.versions import UNVERSIONED, Versions

T = TypeVar("T")
Runs = tuple[tuple[int, int], ...]
"""Shards, as starts and stops."""


def batches(items: Iterable[T], sizes_bytes: Iterable[int]) -> Iterator[tuple[T, ...]]:
    """Splits items into batches that each fit one message."""
    ends = zip(itertools.accumulate(sizes_bytes), items, strict=True)
    for _, batch in itertools.groupby(ends, lambda pair: pair[0] >> 16):
        yield tuple(item for _, item in batch)


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


class Read(Message, frozen=True):
    """A read at any step from `step` on, or that `exact` one. It may end with `Missed`."""

    serial: int
    join: bytes
    step: int
    exact: bool


class Copy(Read, frozen=True):
    """Copy these shards into these slots, all at one step."""

    pool: int
    layout: bytes
    shards: tuple[int, ...]
    slots: tuple[int, ...]
    yields: bool = False
    """Whether the copy is cancelled if the step ends first, so that the trainer never waits."""
    part_group: int = 0


class Describe(Read, frozen=True):
    whole: bool
    piece: int | None = None


class Hash(Read, frozen=True):
    """The roots of the state taken whole."""


class Watch(Read, frozen=True):
    """Hash these part groups at every step, until the read is dropped or replaced."""

    layout: bytes
    part_groups: tuple[int, ...]


class Reads(Message, frozen=True):
    reads: tuple[Copy | Describe | Hash | Watch, ...]


class Drop(Message, frozen=True):
    serial: int


class Stay(Message, frozen=True):
    """The steps that the trainer is not to leave."""

    steps: tuple[int, ...]
    wanted: dict[int, Runs] = {}
    """By step: the trainer may leave it after all, if a snapshot keeps these shards."""


class Resize(Message, frozen=True):
    """Have the pages of so many slots ready, and give the rest back."""

    pool: int
    slots: int


class Published(Message, frozen=True):
    step: int
    lacking: tuple[tuple[int, int], ...] | None = None
    """If it is still joining, or is damaged: the shards that it cannot give."""
    at: float | None = None
    """When it was published, which may be well before this message is read."""
    apply_s: float = 0.0
    versions: Versions = UNVERSIONED
    snapshots: dict[int, Runs] | None = None
    """By earlier step: the shards of which it holds copies. None if it can make no snapshot."""


class Claimed(Message, frozen=True):
    """The part groups that this joiner is fetching from the members for its peers."""

    part_groups: tuple[int, ...]


class Withdrawn(Message, frozen=True):
    pass


class Rewritten(Message, frozen=True):
    """A part is being replaced under its old version, so no copy may be used again."""


class PoolMade(Message, frozen=True):
    """Comes with the pool's memory, for each new layout."""

    pool: int
    layout: bytes
    state_bytes: int
    slot_bytes: int
    usual: int
    spare: int
    """The most slots for a checkpoint, which can do without."""
    most: int
    obstacle: str
    part_bytes: int = 0
    """The size of the largest part group. 0 if the state is pulled whole."""
    own_bytes: int = 0
    """The size of the parts that the library allocates, wherever this worker keeps them."""
    is_lazy: bool = False
    """Its usual slots can be used at once, and get their pages as they are written."""
    stocked: int = 0
    """How many slots follow the `most`, for parts that are kept packed."""
    parted_layout: bytes = b""
    part_shards: tuple[int, ...] = ()
    """If there are such slots: the layout in parts, and how many shards each part group has."""


class Resized(Message, frozen=True):
    pool: int
    slots: int


class Copied(Message, frozen=True):
    """For each shard: the serial of its read, its number, its size and its blocks' hashes.

    If the blocks were packed, their sizes follow the hashes.
    """

    step: int
    """The version of their part groups."""
    shards: tuple[tuple[int, int, int, bytes], ...]


class Described(Message, frozen=True):
    """Comes with the payload of a `wire.Described`."""

    serial: int
    step: int
    layout: bytes
    description_bytes: int
    versions: Versions = UNVERSIONED


class Rooted(Message, frozen=True):
    """The roots that were asked for. They are empty if the state has another layout."""

    serial: int
    step: int
    layout: bytes
    roots: dict[int, bytes]
    arrangement: bytes = b""
    sealed: bytes = b""
    changed: bool = False


class Missed(Message, frozen=True):
    """Nothing more comes of this read, and nothing writes to its slots."""

    serial: int
    other_layout: bool = False


class Unreadable(Message, frozen=True):
    reason: str
    damaged: tuple[tuple[int, int], ...] | None = None
    """If a read has found damage: the shards that it cannot give. It can give the rest."""


ToReader = Reads | Drop | Stay | Resize
ToDonor = (
    Published
    | Claimed
    | Withdrawn
    | Rewritten
    | PoolMade
    | Resized
    | Copied
    | Described
    | Rooted
    | Missed
    | Unreadable
)
