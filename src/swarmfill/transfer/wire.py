"""What a joiner and a donor say on their control link. docs/transfer.md has the order."""

from __future__ import annotations

import zlib
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta

from swarmfill import _native
from swarmfill.errors import ProtocolError
from swarmfill.state import collector
from swarmfill.state.layout import Description

MAX_NEIGHBORS = 200
MAX_RUNS = 4096
MAX_DESCRIPTION_BYTES = 1 << 30
UNLIMITED_BYTES = (1 << 47) - 1
PING_S = 0.5
SILENCE_S = 5.0
"""A peer that has sent nothing for this long, pings included, is gone."""

Step = Annotated[int, Meta(ge=0, le=1 << 62)]
Block = Annotated[int, Meta(ge=0, lt=1 << 32)]
Token = Annotated[bytes, Meta(max_length=64)]
Address = Annotated[str, Meta(max_length=300)]
Addresses = Annotated[tuple[Address, ...], Meta(max_length=MAX_NEIGHBORS)]
Runs = Annotated[tuple[tuple[Block, Block], ...], Meta(max_length=MAX_RUNS)]
Place = Annotated[int, Meta(ge=0, le=1000)]
Key = Annotated[bytes, Meta(min_length=_native.KEY_BYTES, max_length=_native.KEY_BYTES)]
Ticket = Annotated[int, Meta(ge=0, lt=_native.MAX_TICKETS)]
Bytes = Annotated[int, Meta(ge=0, lt=1 << 47)]
Bundle = Annotated[int, Meta(ge=0, lt=1 << 13)]
Width = Annotated[int, Meta(ge=1, le=255)]


class Stripe(NamedTuple):
    """A donor's place in a ring. It counts if its budget is under the state's size."""

    place: Place = 0
    places: Annotated[int, Meta(ge=1, le=1000)] = 1
    start: Block | None = None
    """None if the stripes are evenly spaced."""


class Message(msgspec.Struct, frozen=True, tag=True, gc=False):
    pass


class Terms(msgspec.Struct, frozen=True):
    """What a joiner asks of every member in one attempt."""

    join: Token
    """Random, and the same for all of a joiner's attempts."""
    run: Token | None = None
    min_step: Step = 0
    neighbors: Addresses = ()
    panel: Annotated[int, Meta(ge=1, le=MAX_NEIGHBORS)] = 3
    """How many members are to hash the step."""
    more_donors: Annotated[int, Meta(ge=0, le=16)] = 0
    """How many members besides the neighbors are to freeze it."""
    relay_address: Address | None = None
    """Where other joiners can get the blocks that this one has."""
    salvage: bool = False
    """A standby may answer too, and once the group has stopped one copy is enough."""
    since: Annotated[int, Meta(ge=0)] = 0
    """When the pull began, in ms of the wall clock. Donors serve the oldest first."""
    retry: bool = False
    places: Place = 0
    """How many donors it counts on, once one has made an offer."""
    ring: Addresses = ()
    """The donors of the stripes, in order. Without a step, this donor is to choose one."""
    starts: Annotated[tuple[Block, ...], Meta(max_length=MAX_NEIGHBORS)] = ()
    """Where each of those stripes begins."""


class Credit(msgspec.Struct, frozen=True, array_like=True):
    """What a member's root is worth. The puller is in none of its counts."""

    juror: bool = True
    """Only jurors vote. The others' blocks count wherever they match."""
    jurors: Annotated[int, Meta(ge=0)] = 0
    """0 from a server that belongs to no group."""
    stopped: bool = False


class Pin(Message, frozen=True):
    """Hold this step, or with None choose one. Replaces the link's last pin."""

    attempt: int
    terms: Terms
    step: Step | None
    key: Key | None
    """For the streams. Without one, only the step's root is wanted."""
    describe: bool = False
    opening: tuple[Block, Block] = (0, 0)
    """Blocks to send unasked, one on each stream, counted back from the end of the state."""
    place: Place = 0
    """This donor's, among the neighbors and then the further donors."""
    relay: bool = False
    """To a fellow joiner, which answers `Pinned` again whenever it holds more."""


class Want(Message, frozen=True):
    """Drop `recall` from the queue if it is unsent, add `want`, and send on `width` streams."""

    want: Runs
    recall: Runs
    width: Width
    pack: bool = False
    """Compress, if there are cores to spare."""


class Describe(Message, frozen=True):
    pass


class ListHashes(Message, frozen=True):
    pass


class Release(Message, frozen=True):
    pass


class Ping(Message, frozen=True):
    """Renews the lease. The donor sends it back."""


class Open(Message, frozen=True):
    """Begins a rolling pull. Without a key, only roots will be wanted."""

    attempt: int
    join: Token
    run: Token | None
    min_step: Step
    key: Key | None
    outline: bool


class Outline(Message, frozen=True):
    """Asks for the description and the common state."""

    attempt: int


class Item(msgspec.Struct, frozen=True, array_like=True):
    """Some bytes of one bundle, of any step from `step` on, or of that `exact` one."""

    ticket: Ticket
    bundle: Bundle
    start: Bytes
    stop: Bytes
    step: Step
    exact: bool
    root: Token = b""
    """Nothing is sent if the bundle has this root."""


class Order(Message, frozen=True):
    attempt: int
    layout: Token
    items: Annotated[tuple[Item, ...], Meta(max_length=1 << 13)]
    recall: Annotated[tuple[Ticket, ...], Meta(max_length=1 << 13)]
    width: Width
    pack: bool
    allowed_bytes: Bytes = UNLIMITED_BYTES
    """How much it may have sent in all. Many streams would overflow a far link's queue."""


class Watch(Message, frozen=True):
    """Hash these bundles now, and at every step until the next `Watch`."""

    attempt: int
    layout: Token
    bundles: Annotated[tuple[Bundle, ...], Meta(max_length=1 << 13)]


class Opened(Message, frozen=True):
    attempt: int
    run: Token
    credit: Credit
    members: Addresses
    usual_bytes: Bytes
    """The largest piece that its pool usually takes."""
    most_bytes: Bytes
    joiners: Annotated[int, Meta(ge=1)] = 1
    """How many it is serving."""


class Reached(Message, frozen=True):
    """Every later `Taken` and `Roots` is of this step or a later one."""

    attempt: int
    step: Step
    steady: bool
    """It has yet to contribute, so nobody should have applied the next."""


class Outlined(Message, frozen=True):
    """The payload is the step's description, deflated, and then its common tensors."""

    attempt: int
    step: Step
    layout: Token
    description_bytes: Bytes


class Taken(Message, frozen=True):
    """An item is frozen at this step and on its way. None: it will not come."""

    attempt: int
    ticket: Ticket
    step: Step | None
    same: bool


class Roots(Message, frozen=True):
    attempt: int
    step: Step
    layout: Token
    roots: dict[Bundle, Token]


class Offered(Message, frozen=True):
    """It will choose no step until it is told the ring. Sent again whenever `ready` changes."""

    attempt: int
    ready: bool
    """It is this joiner's turn, and the slot's memory is mapped."""
    places: Place
    """As in the pin that it answers."""
    step: Step
    state_bytes: Bytes
    usual_bytes: Bytes
    most_bytes: Bytes
    credit: Credit
    members: Addresses


class Pinned(Message, frozen=True):
    """The step is held: the blocks of `held` are frozen, or will be before the state changes."""

    attempt: int
    run: Token
    step: Step
    state_bytes: Annotated[int, Meta(ge=0, lt=1 << 47)]
    held: Runs
    credit: Credit
    members: Addresses = ()
    """Some members that are not the joiner's neighbors. The first were told of the step."""
    ring: Addresses = ()
    """The donors of the step's stripes, if it holds one."""


class Root(Message, frozen=True):
    attempt: int
    step: Step
    root: Token
    description_digest: Token


class Described(Message, frozen=True):
    """The payload is the step's description, deflated."""

    attempt: int
    step: Step


class Hashes(Message, frozen=True):
    """The payload is the hash of every block."""

    attempt: int
    step: Step


class Fellows(Message, frozen=True):
    """The other joiners that are pulling this step."""

    attempt: int
    addresses: Addresses
    saturated: bool = False
    """The donor's own NIC is full, so it is to be asked only for what they lack."""


class Refused(Message, frozen=True):
    attempt: int
    reason: Annotated[str, Meta(max_length=500)]
    newest_step: Step | None = None
    """Set when the reason is that this member has moved on."""
    members: Addresses = ()
    reloading: bool = False
    """It is a juror that holds no state for now, so its vote is not to be waited for."""
    other_layout: bool = False
    unrollable: bool = False
    """The whole state has to be pulled at one step."""


class Hint(msgspec.Struct, frozen=True, array_like=True):
    """From the member that chose a step to the others, which the joiner has yet to reach."""

    join: Token
    step: Step
    copy: bool
    stripe: Stripe = Stripe()


Rolling = Order | Watch | Outline
Request = Pin | Want | Describe | ListHashes | Open | Rolling | Release | Ping
Rolled = Opened | Reached | Outlined | Taken | Roots
Answer = Offered | Pinned | Root | Described | Hashes | Fellows | Rolled | Refused | Ping
REQUESTS: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
ANSWERS: msgspec.msgpack.Decoder[Answer] = msgspec.msgpack.Decoder(Answer)
HINTS = msgspec.msgpack.Decoder(Hint)


@collector.paused()
def unpack_description(payload: bytes) -> Description:
    try:
        encoded = zlib.decompressobj().decompress(payload, MAX_DESCRIPTION_BYTES)
        return msgspec.msgpack.decode(encoded, type=Description)
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed description: {error}") from None
