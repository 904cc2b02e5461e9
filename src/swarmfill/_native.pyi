from array import array
from collections.abc import Iterator, Sequence
from mmap import mmap
from typing import Any, TypeAlias, final, type_check_only

from _typeshed import ReadableBuffer

BLOCK_BYTES: int
HASH_BYTES: int
KEY_BYTES: int
"""A stream key: 16 bytes that name it in the clear, then 32 secret ones."""
OPENSSL_VERSION: str
"""Of the library that encrypts the streams, such as "3.6.4". Before 3.1 its cipher is slow."""
OPENSSL_IS_STATIC: bool
"""It is linked in, so only a new build updates it. Otherwise it is the system's."""

def bind_hash(library: str, /) -> None:
    """Takes XXH3 from this shared object. Must come before any hashing."""

def variants() -> tuple[str, ...]:
    """The builds of the vector code that this processor can run, the fastest first."""

def pack(variant: str, block: bytes, /) -> bytes | None:
    """A block as the streams send it, or None if packing would not make it shorter."""

def unpack(variant: str, packed: bytes, size_bytes: int, /) -> bytes | None:
    """None if that is no packed block of this size."""

def add_up(
    out: memoryview,
    terms: list[tuple[memoryview, float]],
    top: int,
    step: int,
    variant: str = ...,
    /,
) -> None:
    """The sum of the terms, each times its weight. `top` is from `events.TOP_CODES`.

    Rows are quantized again. That rounds at random, with no bias. The same terms and `step` give
    the same bits everywhere.
    """

def copy_floats(to: memoryview, source: memoryview, /) -> float:
    """Returns the largest magnitude among them, or NaN if one is."""

def mark(data: ReadableBuffer, start: int, weight: float, /) -> int:
    """A 64-bit hash of bytes, their place in an update, and their weight as a float32.

    Modulo 2**64, it is the sum of its blocks' marks.
    """

def sync_offer(
    variant: str,
    threads: int,
    part: memoryview,
    width: int,
    live: memoryview,
    rows: memoryview,
    top: int,
    flipped: bool = False,
    /,
) -> tuple[bytes, float]:
    """Writes `rows`. Returns the hashes of the blocks that hold the part's weights, and the norm of
    the scales, which is infinite if they must not be sent. A value has `width` bytes."""

def sync_step(
    variant: str,
    threads: int,
    part: memoryview,
    width: int,
    total: ReadableBuffer,
    top: int,
    share: float,
    momentum: float,
    rate: float,
    turn: int,
    still: array[int],
    own: memoryview = ...,
    own_still: array[int] = ...,
    shift: memoryview = ...,
    epsilons: memoryview = ...,
    /,
) -> tuple[bytes, bytes]:
    """Steps the part in place, and returns its blocks' hashes before and after. Each `still` holds
    starts and stops as int64. With this worker's `own` offer, it also writes the `shift`."""

def sync_add(variant: str, threads: int, live: memoryview, shift: memoryview, turn: int, /) -> None:
    """Adds float32 values to bfloat16 ones, with that turn's dither."""

def accept_stream(fd: int, /) -> None:
    """Takes over a socket, which joins the inlet or outlet whose key it proves, or is closed."""

def set_pace(bytes_per_s: float, /) -> None:
    """Limits what all outlets of this process send together. Infinity ends the limit."""

def cede_pace(size_bytes: int, link_rate: float = 0.0, /) -> float:
    """Under a limit, holds the outlets up while so much else is sent, unless that goes over a link
    which is far faster than the limit. Returns how long what was ceded before still needs."""

def steps_backlog() -> int:
    """The blocks that are queued in all outlets that `precede`."""

def give_way(most_backlog: int | None, /) -> None:
    """Other outlets send only a sign of life while that backlog is larger. None ends this."""

def ceded_total() -> int:
    """In bytes, since the process began."""

def require_addresses(size_bytes: int, /) -> None:
    """Raises `OSError` unless so much more fits under `ulimit -v`."""

def wait_for_memory(patience_s: float, trainer_pid: int, /) -> None:
    """From now on an allocation that fails waits so long, while that process is the parent."""

def memory_file() -> int:
    """The descriptor of a new, empty file in memory, which no folder lists."""

def remap(mapping: mmap, fd: int, /) -> None:
    """Puts this file behind all of a mapping, or with -1 nothing. Keeps no descriptor."""

def advise_huge_pages(memory: ReadableBuffer, /) -> None:
    """Asks for huge pages, in which a first write is much faster, where those have 2 MiB."""

def copy_values(to: memoryview, source: ReadableBuffer, threads: int, /) -> None:
    """If `to` is twice as long, bfloat16 values are widened to float32. They must not overlap."""

def copy_strided(to: object, source: object, threads: int, /) -> None:
    """Copies the bytes in C order between two buffers, of which one may have any strides."""

def forms(ndarray: type, arrays: list[Any], /) -> bytes:
    """The address, shape and strides of each numpy array, and the identity of its dtype."""

def oddities(ndarray: type, arrays: list[Any], /) -> tuple[list[int], list[int], bool]:
    """The fields of `state.arrays.Oddities`."""

def walk_tree(root: Any, outline: Any, grammar: tuple[Any, ...], found: tuple[Any, ...], /) -> Any:
    """The walk of `state.outline.Outline`, which has the arguments' meaning."""

def are_same(items: Iterator[Any], others: list[Any], /) -> bool:
    """Whether both have the very same objects, in the same order."""

def advise(pages: memoryview, advice: int, /) -> None:
    """`madvise` on a view that begins on a page. Advice that the kernel refuses is dropped."""

def map_pages(pages: memoryview, stop: bytearray, threads: int, /) -> None:
    """Maps fresh pages by writing zeros. It ends early once `stop[0]` is set."""

def delete_if_exit_succeeds(file: bytes, /) -> None:
    """The file and its folder go if this process exits with 0. Without glibc they stay."""

def send_if_exit_succeeds(socket: int, data: bytes, /) -> None:
    """Sends it if this process exits with 0. Without glibc, it sends it now."""

def let_parent_terminate() -> None:
    """A SIGTERM from the parent ends this process. Any other still goes to Python's handler."""

def prefault(mapping: ReadableBuffer, /) -> None: ...

@final
class Memory:
    """Buffers, seen as one byte stream in C order. Writable ones must be contiguous."""

    nbytes: int
    def __init__(self, buffers: Sequence[ReadableBuffer], writable: bool = False) -> None: ...
    def add_to(self, own: ReadableBuffer, weight: float, piece_bytes: int, /) -> None:
        """Makes it a sum of float32 values, which starts from `own` times its weight, if any.

        A sink then adds each block to it. Spans start at multiples of `piece_bytes`, which is at
        most a block.
        """

    def marks(self) -> int:
        """The `mark` of all that those additions have made, less that of all they have used."""

    def mirror(self, mirrors: list[tuple[int, memoryview, bool]], /) -> None:
        """Before a sink has it. Each is a start in its bytes, and a buffer that gets a second copy
        of what lands there, in the same pass. They are in order, and do not overlap. With the flag,
        bfloat16 values are widened to float32."""

_Span: TypeAlias = tuple[Memory, int, int]
"""A start and a size in bytes. Its blocks count from that start, and the last may be short."""

@final
class Scan:
    """Hashes every block of the spans, and copies each span into its buffer if those are given.

    If it `packs`, each block is packed at its usual place in the copy. A span's hashes are then
    followed by two bytes for each block: its packed size, or 0 if it was left as it is.
    """

    def __init__(
        self, spans: list[_Span], copies: list[memoryview] = ..., packs: bool = False, /
    ) -> None: ...
    def run(self, threads: int, /) -> list[bytes] | None:
        """Call it once. Each span's hashes end to end, or None if it was cancelled."""

    def cancel(self) -> None:
        """From another thread."""

@final
class Stage:
    """Memory in which a sink's blocks wait for one thread to move them on."""

    def __init__(self, memory: memoryview, shard_bytes: int, /) -> None: ...
    def take(self) -> list[tuple[int, int, int, int]] | None:
        """Frees what was taken last, and waits for more. None once the sink has gone or is sealed.

        Each is a shard, a start and a size in it, and where in the memory those bytes are.
        """

    def flush(self) -> None:
        """Waits until all that has arrived has been taken and freed."""

@final
class Sink:
    """Shards that take each of their blocks once. `left` counts the bytes that each lacks.

    A shard that is given only as a size goes to the `stage`.
    """

    def __init__(
        self, number: int, shards: Sequence[_Span | int], left: array[int], stage: Stage = ..., /
    ) -> None: ...
    def expect(self, start: int, stop: int, version: int, /) -> None:
        """Empties these shards. They then take blocks of this version only, or with 0 none."""

    def release(self, start: int, stop: int, /) -> None:
        """Lets go of these shards' memory. They take no block ever again."""

    def ring(self, socket: int, /) -> None:
        """Before `expect`. Until `seal`, this gets a byte whenever a shard lands."""

    def arrived(self, shard: int, /) -> bytes:
        """For each of its blocks, whether that has come."""

    def hashes(self, start: int, stop: int, /) -> bytes | None:
        """Of these shards' blocks as they were verified, end to end. None until all have landed."""

    def landed(self) -> list[tuple[int, int, list[tuple[int, int]]]]:
        """The shards that have become whole: each with its step, and the bytes of each source.

        Source 0 stands for blocks that were there already.
        """

    def seal(self) -> None:
        """Once this returns, nothing writes to the memory again, and the sink lets go of it."""

@type_check_only
class _End:
    """The streams between two workers that share a key. Dropping it waits for their threads."""

    def __init__(self, key: bytes, /) -> None: ...
    def dial(self, ip: str, port: str, more_streams: int, ahead: int = 0, /) -> None:
        """It only connects `ahead` more. The next call uses those it wants, and ends the rest."""

    def accept(self, most_streams: int, /) -> None: ...
    def hasten(self) -> None:
        """For steps, at both ends. Blocks then have no hashes, and ignore `set_pace`."""

    def trim(self) -> None:
        """Closes all streams but one."""

    def stop(self) -> None: ...

@final
class Inlet(_End):
    def expect(self, sink: Sink, source: int, /) -> None:
        """In the order of their numbers. A block for a later sink waits until that is told."""

    def forget(self, first_kept: int = ..., /) -> None:
        """Lets go of all sinks but the last, and but those from this number on."""

    def counters(self) -> tuple[int, int, int, int, int, int, int, int, int, float, float, float]:
        """The fields of `bulk.streams.Counters`."""

    def ring_at(self, bell: int, whole_bytes: int, /) -> None:
        """Sends that socket a byte once so many have come in all, or a stream breaks. 0 is never.

        The socket may be closed after `stop`.
        """

@final
class Outlet(_End):
    def ship(
        self,
        serial: int,
        label: tuple[int, int, int, int],
        data: ReadableBuffer,
        hashes: ReadableBuffer,
        theirs: ReadableBuffer,
        /,
    ) -> None:
        """Queues one shard, labelled with its sink, number, version and step.

        Of a block whose hash is the same in `theirs`, only the header is sent. The `data` and its
        `hashes` may be those of a `Scan` that packs.
        """

    def steer(self, window_bytes: int, width: int, rate: float, /) -> None:
        """The fields of `bulk.flow.Steering`. Nothing is sent before the first call."""

    def precede(self) -> None:
        """Its blocks count in `steps_backlog`. Call it before the first shipment."""

    def pad(self, for_s: float, /) -> None:
        """For so long, idle streams send a few bytes now and then, unless they have BBR."""

    def recall(self, serial: int, /) -> None:
        """Drops what is unsent. It is then `shipped` soon."""

    def shipped(self) -> list[int]:
        """The serials whose memory no stream will read again, each once. After `stop`, all."""

    def counters(self) -> tuple[int, int]:
        """Streams, and bytes sent."""

    def revive(self) -> None:
        """Starts BBR anew on far streams that it holds far below the rate that they have shown."""

    def unacknowledged(self) -> int:
        """Of the bytes sent, those that are still in this host's sockets."""

    def path(self) -> tuple[int, int, float, float]:
        """The fields of `bulk.pacer.Path`."""

class TlsError(ConnectionError):
    """`strerror` is OpenSSL's reason. `errno` is its verdict on the peer's certificate, or 0."""

@final
class Trust:
    """Whom one end accepts, and what it shows. All three are in PEM."""

    def __new__(cls, authorities: bytes, chain: bytes, key: bytes, /) -> Trust:
        """Raises `TlsError` with "authority", "damaged" (the chain or the key) or "mismatch"."""

@final
class Session:
    """One end of a TLS connection, for one thread at a time. Once it has failed it stays failed."""

    def __new__(cls, trust: Trust, accepts: bool, grant: int = 0, /) -> Session: ...
    @property
    def grant(self) -> int:
        """A number up to 255 that the accepting end tells in its first flight. 0 is none."""

    @property
    def is_established(self) -> bool: ...
    @property
    def has_ended(self) -> bool:
        """The peer has said goodbye."""

    def open(self, received: ReadableBuffer, /) -> bytes:
        """Goes on with the handshake, and returns what the whole records so far hold."""

    def output(self) -> bytes:
        """What `open` has left to send. `seal` and `goodbye` return it too, ahead of their own."""

    def seal(self, plain: ReadableBuffer, /) -> bytes: ...
    def goodbye(self) -> bytes: ...
    def peer(self) -> tuple[str, bytes, float]:
        """Its subject, its serial number, and the first expiry in its verified chain.

        The subject is escaped as in RFC 2253, but in the certificate's own order.
        """
