"""What a keeper and its donor say to each other, over a socket pair that also carries memory."""

from __future__ import annotations

import contextlib
import io
import mmap
import os
import socket
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import Future

import msgspec

from swarmfill import _native
from swarmfill.net import forks
from swarmfill.transfer.blocks import Run
from swarmfill.transfer.wire import Item, Stripe

_MAX_MESSAGE_BYTES = 1 << 17
_CHUNK_BYTES = 8 << 20
_mappings: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()
_prefaults: weakref.WeakKeyDictionary[object, threading.Event] = weakref.WeakKeyDictionary()


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Take(Message, frozen=True):
    """Freeze a step into a slot, or with None only hash it."""

    serial: int
    step: int
    slot: int | None
    join: bytes
    stripe: Stripe | None = None
    """None for a whole copy."""
    slot_bytes: int = 0
    rooted: bool = True
    """Otherwise only the stripe is hashed."""


class Provide(Message, frozen=True):
    """Have so much of a slot's memory mapped, and give the rest back."""

    slot: int
    size_bytes: int
    most_bytes: int
    pool_limit_bytes: int | None
    """First give back the pool's memory beyond this."""
    pool_ready_bytes: int
    """Then map so much of the pool again."""


class Provided(Message, frozen=True):
    slot: int
    failure: str | None = None


class Cancel(Message, frozen=True):
    serial: int


class Needed(Message, frozen=True):
    """A joiner has come for the copy, or the slot, that is being made."""


class Published(Message, frozen=True):
    step: int


class Expecting(Message, frozen=True):
    pass


class Changing(Message, frozen=True):
    pass


class Withdrawn(Message, frozen=True):
    pass


class Slots(Message, frozen=True):
    """What the state's size and the budget allow."""

    state_bytes: int
    count: int
    usual_bytes: int
    most_bytes: int
    """For each slot. It has more than the usual only if a pull has too few donors."""
    on_demand: bool
    """A slot has memory only while a pull needs it."""
    budget_bytes: int | None


class SlotMade(Message, frozen=True):
    """Comes with the slot's memory. None is the one from which a joiner relays."""

    slot: int | None


class Relaying(Message, frozen=True):
    """Comes with an index, which fills as the pull goes on."""

    run: bytes
    step: int
    state_bytes: int


class Started(Message, frozen=True):
    """Comes with the snapshot's record: its index, and then its description."""

    serial: int
    state_bytes: int
    held: tuple[Run, ...]


class Hashed(Message, frozen=True):
    serial: int
    root: bytes
    description_digest: bytes


class Missed(Message, frozen=True):
    serial: int
    failure: str | None = None


class Copy(Message, frozen=True):
    """Freeze an item into the pool. Like an `Outline`, it is answered once."""

    serial: int
    join: bytes
    layout: bytes
    item: Item
    index: tuple[int, int] = (0, 0)
    runs: tuple[tuple[int, int], ...] = ()
    """The pool's blocks that the item's go to."""

    @property
    def step(self) -> int:
        return self.item.step


class Outline(Message, frozen=True):
    serial: int
    join: bytes
    step: int
    """The earliest that will do."""


class Drop(Message, frozen=True):
    serial: int


class Watch(Message, frozen=True):
    """The bundles to hash at every step."""

    join: bytes
    bundles: tuple[int, ...]


class Parted(Message, frozen=True):
    """The state has parts."""


class PoolMade(Message, frozen=True):
    """Comes with the pool's memory, for each new layout."""

    layout: bytes
    usual_bytes: int
    most_bytes: int
    ready: bool
    """Joiners are expected to roll, so its pages are to be mapped ahead."""
    obstacle: str


class Copied(Message, frozen=True):
    serial: int
    step: int
    same: bool


class Uncopied(Message, frozen=True):
    serial: int


class Outlined(Message, frozen=True):
    """Comes with the payload of a `wire.Outlined`."""

    serial: int
    step: int
    layout: bytes
    description_bytes: int


class Rooted(Message, frozen=True):
    step: int
    layout: bytes
    roots: dict[int, bytes]


class Unreadable(Message, frozen=True):
    reason: str


ToReader = Copy | Outline | Drop | Watch
FromReader = Parted | PoolMade | Copied | Uncopied | Outlined | Rooted | Unreadable
ToKeeper = Take | Provide | Cancel | Needed | ToReader
Position = Published | Expecting | Changing | Withdrawn
ToDonor = Position | Slots | SlotMade | Provided | Relaying | Started | Hashed | Missed | FromReader
_DECODER: msgspec.msgpack.Decoder[ToKeeper | ToDonor] = msgspec.msgpack.Decoder(ToKeeper | ToDonor)


def send(channel: socket.socket, message: ToKeeper | ToDonor, fds: Sequence[int] = ()) -> None:
    """If the other end has gone, its reader is the one to notice."""
    with contextlib.suppress(OSError):
        socket.send_fds(channel, [msgspec.msgpack.encode(message)], fds)


def receive(channel: socket.socket) -> tuple[ToKeeper | ToDonor, mmap.mmap | None]:
    """The next message, and the memory that came with it. Raises `ConnectionError` at the end."""
    if not channel.recv(1, socket.MSG_PEEK):  # Waits here, where it holds up no fork.
        raise ConnectionResetError("the channel was closed")
    with forks.gate:
        data, fds, _, _ = socket.recv_fds(channel, _MAX_MESSAGE_BYTES, 1)
        try:
            return _DECODER.decode(data), _map(fds[0], mmap.ACCESS_READ) if fds else None
        finally:
            for fd in fds:
                os.close(fd)


def share(
    channel: socket.socket, message: ToDonor, size_bytes: int, tail: bytes = b""
) -> mmap.mmap:
    """Sends a message with new memory: so many zeros, and then the tail.

    The memory has no name, so it ends with the last process that holds it.
    """
    with forks.gate:
        file = forks.private(io.FileIO(_native.memory_file(), "r+"))
    with file:
        file.truncate(max(size_bytes + len(tail), 1))
        memory = _map(file.fileno(), mmap.ACCESS_WRITE)
        memory[size_bytes : size_bytes + len(tail)] = tail
        send(channel, message, [file.fileno()])
    return memory


def _map(fd: int, access: int) -> mmap.mmap:
    """Not `mmap.mmap(fd)`, which keeps a hidden descriptor that would pass to forked children."""
    with forks.gate:
        memory = mmap.mmap(-1, os.fstat(fd).st_size, access=access)
        _native.remap(memory, fd)
        _mappings.add(memory)
    return memory


def _disown() -> None:
    """A child gives up the memory and keeps the addresses.

    With MADV_DONTFORK it would use them again, and freeing its copy of a mapping's object would
    then unmap its own data.
    """
    for memory in _mappings:
        if not memory.closed:
            _native.remap(memory, -1)
    _mappings.clear()


os.register_at_fork(after_in_child=_disown)


def prefault(memory: memoryview, stopped: Callable[[], bool]) -> None:
    for at in range(0, len(memory), _CHUNK_BYTES):
        if stopped():
            return
        _native.prefault(memory[at : at + _CHUNK_BYTES])


def prefault_later(memory: mmap.mmap | memoryview) -> Future[None]:
    """Fresh pages cost several times as much as the copy into them, so map them ahead of need."""
    view, done = memoryview(memory), Future[None]()
    stop = _prefaults.setdefault(view.obj, threading.Event())

    def run() -> None:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
        prefault(view, stop.is_set)
        done.set_result(None)

    threading.Thread(target=run, name="swarmfill-prefault", daemon=True).start()
    return done


def stop_prefault(memory: mmap.mmap) -> None:
    """Ends what `prefault_later` is doing to this memory, in this process."""
    if stop := _prefaults.pop(memory, None):
        stop.set()


def discard(memory: mmap.mmap, start: int, stop: int) -> None:
    """Gives these pages back to the system, whoever has mapped them."""
    stop_prefault(memory)
    for at in range(start, stop, _CHUNK_BYTES):
        memory.madvise(mmap.MADV_REMOVE, at, min(_CHUNK_BYTES, stop - at))
        time.sleep(0)  # `madvise` keeps the GIL, which the trainer may be waiting for.
