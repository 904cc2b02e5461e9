from collections.abc import Sequence
from mmap import mmap
from typing import final

from _typeshed import ReadableBuffer, WriteableBuffer

BLOCK_BYTES: int
HASH_BYTES: int
KEY_BYTES: int
"""A stream key: 16 bytes that name it in the clear, then 32 secret ones."""
OPENING_BLOCKS: int
"""So many blocks at the end of the state are frozen first."""
MAX_TICKETS: int
CLAIMED: int
"""In a sink's `sources`: the block is being copied into place."""
OPENSSL_VERSION: str
"""Of the library that encrypts the streams, such as "3.6.4". Before 3.1 its cipher is slow."""
OPENSSL_IS_STATIC: bool
"""It is linked in, so only a new build updates it. Otherwise it is the system's."""

def bind_hash(library: str, /) -> None:
    """Takes XXH3 from this shared object. Must come before any hashing."""

def bind_zstd(library: str, /) -> None:
    """Takes Zstandard from this shared object. Until then no block is packed or unpacked."""

def accept_stream(fd: int, /) -> None:
    """Takes over a socket, which joins the `Outlet` whose key it proves, or is closed."""

def set_pace(bytes_per_s: float, /) -> None:
    """Limits what all outlets of this process send together. Infinity ends the limit."""

def cede_pace(size_bytes: int, link_rate: float = 0.0, /) -> float:
    """Under a limit, holds the outlets up while so much else is sent, unless that goes over a link
    which is far faster than the limit. Returns how long what was ceded before still needs."""

def ceded_total() -> int:
    """In bytes, since the process began."""

def memory_file() -> int:
    """The descriptor of a new, empty file in memory, which no folder lists."""

def remap(mapping: mmap, fd: int, /) -> None:
    """Puts this file behind all of a mapping, or with -1 nothing. Keeps no descriptor."""

def placed_runs(index: ReadableBuffer, blocks: int, most: int, /) -> list[tuple[int, int]]: ...
def prefault(mapping: ReadableBuffer, /) -> None: ...

@final
class Memory:
    """Contiguous buffers, seen as one byte stream."""

    nbytes: int
    def __init__(self, buffers: Sequence[ReadableBuffer], writable: bool = False) -> None: ...

@final
class Freeze:
    """Hashes the blocks of `runs`, or if `whole` all, into `index`. Copies `runs` into `slot`.

    If `scattered`, every block is copied, and `runs` are the blocks of `slot` that they go to.
    """

    def __init__(
        self,
        memory: Memory,
        index: WriteableBuffer,
        slot: WriteableBuffer,
        runs: Sequence[tuple[int, int]],
        whole: bool = True,
        scattered: bool = False,
        /,
    ) -> None: ...
    def run(self, threads: int, /) -> bool:
        """Call it once. False if it was cancelled before its end."""

    def cancel(self) -> None:
        """From another thread."""

    def hurry(self, threads: int, /) -> None:
        """From another thread: raises the number at work."""

@final
class Sink:
    """Stores each block once, noting its hash and, in `sources`, who sent it (0: nobody yet)."""

    def __init__(
        self, memory: Memory, step: int, sources: WriteableBuffer, hashes: WriteableBuffer, /
    ) -> None: ...
    def mirror(self, index: WriteableBuffer, slot: WriteableBuffer, /) -> None:
        """Copies the blocks that have arrived since the last call into a snapshot."""

    def seal(self) -> None:
        """Once this returns, nothing writes to the memory again."""

@final
class Inlet:
    """The streams from one donor. Dropping it waits for their threads."""

    def __init__(self, ip: str, port: str, key: bytes, shipments: bool = False, /) -> None: ...
    def expect(self, sink: Sink, /) -> None:
        """With `shipments`: the blocks whose ticket is this sink's step go there."""

    def dial(self, more_streams: int, /) -> None: ...
    def attach(self, sink: Sink, source: int, /) -> None: ...
    def counters(self) -> tuple[int, int, int, int, int, int, int, int]:
        """The fields of `transfer.feed.Counters`."""

    def stop(self) -> None: ...

@final
class Outlet:
    """The streams to one joiner. Dropping it waits for their threads."""

    def __init__(self, key: bytes, most_streams: int, /) -> None: ...
    def bind(
        self, step: int, state_bytes: int, index: ReadableBuffer, slot: ReadableBuffer, /
    ) -> None: ...
    def order(
        self,
        want: Sequence[tuple[int, int]],
        recall: Sequence[tuple[int, int]],
        width: int,
        pack: bool,
        /,
    ) -> None:
        """Raises `ValueError` for a run outside the state, or too many."""

    def ship(
        self, ticket: int, size_bytes: int, index: ReadableBuffer, slot: ReadableBuffer, /
    ) -> None:
        """Queues all of these blocks. `order` sets the width.

        Their freeze may still be under way, if the index was zeroed before it began.
        """

    def progress(self) -> list[tuple[int, int]]:
        """For each ticket that has moved, how many of its first blocks are done with."""

    def defer(self, seconds: float, /) -> None:
        """Under a limit on the rate, each of its blocks lets other outlets' pass for so long."""
    def allow(self, total_bytes: int, /) -> None:
        """Sends no more than this of all its shipments together. At first there is no limit."""

    def recall(self, ticket: int, /) -> None:
        """Drops what is unsent, even if its freeze was cancelled. It is then `shipped` soon."""

    def shipped(self) -> list[int]:
        """The tickets whose memory no stream will read again, each once. After `stop`, all."""

    def counters(self) -> tuple[int, int]:
        """Streams, and bytes sent."""

    def path(self) -> tuple[int, int, float, float]:
        """The fields of `transfer.pacing.Path`."""

    def stop(self) -> None: ...
