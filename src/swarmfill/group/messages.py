"""What members and learners say to each other. Any message may be lost, late or repeated."""

from __future__ import annotations

import enum
import math
from typing import Annotated

import msgspec

from swarmfill.group.events import (
    MAX_DEPOSITS,
    Cause,
    Flaw,
    Logged,
    Parting,
    RootReport,
    Slots,
)
from swarmfill.group.link_times import MAX_REPORTED
from swarmfill.group.log.records import (
    Count,
    Digest,
    Member,
    Notes,
    Payload,
    Record,
    Relays,
    Text,
    View,
)
from swarmfill.group.stops import Running
from swarmfill.group.tree import MAX_TREES
from swarmfill.roots import Lineage
from swarmfill.roots.table import PartRoots

Ballot = tuple[Count, Text]
"""A number and the name of its owner. Number 0 belongs to the proposer that the view names."""
NO_BALLOT = (0, "")
MAX_LISTED = 512
"""How many records past its last whole one a learner may be told of."""
MAX_NAMED_LEARNERS = 256
"""The most learners that one heartbeat names."""
MAX_DIGESTS = 4
MAX_DEALS = 3
"""Beside its own, so many earlier ones may be open in a plan."""
MAX_STRIPES = 2048
"""Of one gradient or offer."""
MAX_CRATES = 32 * MAX_DEPOSITS
"""A deposit needs a further one whenever an owner gains some of its stripes."""
TOKEN_BYTES = 16
ANY_BYTES = 1 << 62
Attempt = tuple[Count, Ballot, Count]
"""The record after which it was begun, its leader's ballot, and a count. The highest holds."""
Serial = Annotated[int, msgspec.Meta(ge=1, lt=1 << 32)]
"""The number that blocks bear on the native streams. It is higher for each later sink."""
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]


class Hop(enum.IntEnum):
    """A stripe takes these in turn."""

    FROM_TRAINER = 0
    TO_OWNER = 1
    TO_REGION = 2
    TO_RELAY = 3
    TO_ROOT = 4
    FROM_ROOT = 5
    FROM_RELAY = 6
    FROM_REGION = 7
    FROM_OWNER = 8


MAX_MEMBERS = 4096
Ranks = Annotated[bytes, msgspec.Meta(max_length=2 * MAX_MEMBERS)]
"""Two little-endian bytes for each."""
Lacks = dict[Count, tuple[Hop, Ranks, Ranks, Seconds, Count]]
"""By rank, each member's `Lack`."""


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Base of the messages."""


class Receipt(enum.IntEnum):
    """What the sender, as a leader, holds of the receiver's part of this round."""

    NOTHING = 0
    SKIP = 1
    GRADIENT = 2


class CellPlan(msgspec.Struct, frozen=True, array_like=True):
    """One cell of a sum in stripes. A list of ranks has two little-endian bytes for each."""

    region: Text
    seats: bytes
    """The rank in each owner's slot, or seat. A seat is vacant if the plan gives its rank no
    share.
    """
    shares: bytes
    """One for each seat, vacant or not."""
    others: bytes
    """The ranks that own nothing, and send to these owners."""


class Deal(msgspec.Struct, frozen=True, array_like=True):
    """The roles that some slots were opened with, as `StripePlan` has them."""

    stop: Count
    """The first slot of the next deal."""
    shares: bytes
    cells: tuple[CellPlan, ...]
    remote: Annotated[tuple[Text, ...], msgspec.Meta(max_length=MAX_TREES)]
    via: Relays


class StripePlan(msgspec.Struct, frozen=True, array_like=True):
    """One attempt at a round's sum in stripes."""

    round: Count
    attempt: Attempt
    leader: Text
    length: Count
    receivers: bytes
    contributors: bytes
    """The ranks whose gradients are summed. They are among the receivers."""
    shares: bytes
    """By rank, how much each contributor owns. If none owns any, the leader owns every stripe."""
    guests: dict[Text, Text] = {}
    """The region of each member that gets the total, and has no rank. The leader may be one."""
    fresh: bool = False
    """The last attempt stood still, so its streams are not used again."""
    cells: tuple[CellPlan, ...] = ()
    """With none, every member deals them alike from the shares."""
    unfit: bytes = b""
    """The ranks that own nothing because their links have held up a sum."""
    offer_bytes: Count = 0
    """If the gradients are drawn from deposits, the length of each offer."""
    is_hopeful: bool = False
    """Its owners add the deposits of members that have yet to commit."""
    rates: bytes = b""
    """By rank, six times the binary logarithm of each link's rate, or 0 if that is unknown."""
    remote: Annotated[tuple[Text, ...], msgspec.Meta(max_length=MAX_TREES)] = ()
    """The regions that are the root of no stripe, since some route to or from them is broken."""
    via: Relays = {}
    """For each of those that reaches no root: the region that passes its stripes on."""
    needed_rate: Count = 0
    """The bytes a second in which training makes updates, if it does not wait for the sums."""
    renewed: bytes = b""
    """The ranks that have held a sum up. The streams to and from them are not used again."""
    unawaited: bytes = b""
    """The ranks that the step goes without. Their parents do not wait for their parts."""
    first_slot: Count = 0
    ahead: Annotated[int, msgspec.Meta(ge=0, le=MAX_DEPOSITS)] = 0
    """So many slots after the step's may be summed meanwhile."""
    began: tuple[Count, Attempt] | None = None
    """The round and the attempt of the first plan in its series, unless it is that one."""
    starts: Annotated[dict[Text, Count], msgspec.Meta(max_length=MAX_MEMBERS)] = {}
    """The first slot in which each newcomer's offer is added. It must leave earlier ones empty."""
    earlier: Annotated[tuple[Deal, ...], msgspec.Meta(max_length=MAX_DEALS)] = ()
    """The open slots keep these, in order. The plan's own roles are for the slots after them."""

    def dealt(self, deal: Deal) -> StripePlan:
        """As if it had only that deal."""
        roles = {"shares": deal.shares, "cells": deal.cells, "remote": deal.remote, "via": deal.via}
        return msgspec.structs.replace(self, earlier=(), **roles)

    @property
    def series(self) -> tuple[int, Attempt]:
        return self.began or (self.round, self.attempt)

    @property
    def slots(self) -> range:
        """A gradient that is not drawn from deposits counts as one."""
        count = self.length // self.offer_bytes if self.offer_bytes else 1
        return range(self.first_slot, self.first_slot + count)

    @property
    def open_slots(self) -> range:
        return range(self.first_slot, self.slots.stop + self.ahead)

    def rates_by_name(self, slots: tuple[str, ...]) -> dict[str, float]:
        return {name: 2 ** (log / 6) for name, log in zip(slots, self.rates, strict=False) if log}

    @staticmethod
    def pack_rates(slots: tuple[str, ...], rates: dict[str, float]) -> bytes:
        return bytes(min(round(6 * math.log2(max(rates.get(name, 0), 1))), 255) for name in slots)


class Tally(msgspec.Struct, frozen=True, array_like=True):
    """How an attempt goes, at and below the sender."""

    round: Count
    attempt: Attempt
    holders: bytes
    moved_bytes: Count
    lacks: Annotated[Lacks, msgspec.Meta(max_length=MAX_MEMBERS)]
    rates: dict[Count, Count] = {}
    """By rank, the most bytes a second that each has sent in its last whole sum."""
    digests: Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_DIGESTS)] = ()
    """The hashes of the holders' totals. There is only one, unless a bit has flipped."""
    quiet: bytes = b""
    """The ranks that their parents have not heard lately. Nothing is known of those below."""
    checksums: dict[Count, Count] = {}
    """By rank, that of each member that has done its share of the sum."""
    has_lost_streams: bool = False
    """As in `Headway`."""
    slack_s: Seconds | None = None
    """The median of the sender's `slack_s` and its children's. None if none has given one."""
    series: tuple[Count, Attempt] | None = None
    """As the plan has it. Within one, a sender that trails still says what it lacks."""


class PeerState(msgspec.Struct, frozen=True, omit_defaults=True):
    """The part of a heartbeat that is sent as soon as it changes."""

    index: int = -1
    """The sender's last decided record. Without one, it wants to start from `step`."""
    head: Digest = b""
    step: Count = 0
    made_bytes: Count = 0
    round: int = -1
    ballot: Ballot = NO_BALLOT
    watching: bool = False
    """Asks for heartbeats in return."""
    feed: bool = False
    """Asks for the records after `index`."""
    whole_bytes: Count = ANY_BYTES
    """A record with a larger update is to be `Listed`."""
    listed: int = -1
    """The last record that the sender holds without its update."""
    adopt: bool = False
    """Asks for proposals, since the sender's parent has failed."""
    want: bool = False
    """The leader asks for the receiver's part directly."""
    probe: tuple[Text, ...] = ()
    """The leader asks the receiver to watch these members."""
    failed: tuple[Text, ...] = ()
    """The members in `probe` that did not answer."""
    missing: tuple[Text, ...] = ()
    """Members below the sender whose parents do not hear them."""
    quorate: bool = True
    """False from a voter that does not hear a majority."""
    doubts: bool = False
    """The pre-vote: the sender's leader has no majority, or is falling silent."""
    seeks: tuple[Text, ...] = ()
    """From a voter with no direct majority: the voters that it does not hear."""
    bridges: tuple[Text, ...] = ()
    """Those whom the receiver seeks, and to whom the sender passes its messages on."""
    stalled: Text = ""
    cause: Cause = ""
    root_report: RootReport | None = None
    """For the leader, from a worker with no rank, or from any whose parts are sealed."""
    plan: StripePlan | None = None
    settled: bool = False
    """Everybody at or below the sender holds the plan's total."""
    progress: Count = 0
    """It changes with each news in the sender's tally that the leader may be waiting for."""
    lacks: bool = False
    """The next record was offered without its update, which the sender does not hold."""
    spread: Ballot = NO_BALLOT
    """The ballot whose update has reached all whom it waits for, at or below the sender."""
    call: Count = 0
    """The number of the leader's roll call."""
    present: Count = 0
    """The receiver's last `call`."""


class Cost(msgspec.Struct, frozen=True, array_like=True):
    """How much longer than a round trip a member's probes took."""

    name: Text
    median_s: Seconds
    total_s: Seconds


MAX_LATE_EDGES = 1024


class LateEdge(msgspec.Struct, frozen=True, array_like=True):
    """Bytes wait on it, and it carries less than the sums need."""

    sender: Text
    receiver: Text
    for_s: Seconds
    share: Annotated[float, msgspec.Meta(ge=0, le=1)]
    """Of what they need, how much it carries."""


class Gossip(msgspec.Struct, frozen=True, omit_defaults=True):
    """The part of a heartbeat that can wait for the next one."""

    deaf: bool | None = False
    """The sender does not hear the receiver. None if it has not listened long enough to tell."""
    unheard: tuple[Text, ...] = ()
    """To a voter: the voters and heads that the sender watches and does not reach."""
    holds: Ballot = NO_BALLOT
    """The ballot of the proposal that the sender holds."""
    holders: Ranks = b""
    """Sent upward, if its update `is_scarce`: the ranks at or below the sender that hold it."""
    receipt: Receipt = Receipt.NOTHING
    merged: bool = False
    """As the receiver's parent, the sender needs nothing more from it."""
    ready: Count = 0
    """How many trainers at or below the sender have finished this round."""
    sets_pace: bool = False
    """One of those is no newcomer, and has computed a gradient."""
    pace_s: Seconds = 0.0
    """How long half of the trainers took over this round, once they have finished."""
    frozen_below: bool = False
    """Sent upward: a trainer at or below the sender is held up by serving a pull."""
    frozen: bool = False
    """A trainer somewhere in the group is held up by serving a pull."""
    survey: int = -1
    costs: tuple[Cost, ...] = ()
    turn: Count = 0
    """The receiver's place among the leader's learners."""
    wanted_size: Count = 0
    """A learner enters a group that is smaller than this."""
    tally: Tally | None = None
    taking: bool = False
    """A payload of the receiver's is on its way here, and has moved lately."""
    kept: Count = 0
    """The sender can feed the records after this one."""
    calling: bool = False
    """The leader waits for an overdue answer to its roll call, so a voter should not go yet."""
    lab: Text = ""
    """From an undialable member: the first by name of itself and the undialable ones that it has
    dialled."""
    lags: bool = False
    """The sender is a standby that does not keep up with the updates that it receives, or a member
    with a slow link that has had to give up following them."""
    is_short: bool = False
    """The sender has lately had no descriptor to spare, so it should not lead."""
    drag: Count = 0
    """If the sender's own link has lately held up the steps that it led: by how many factors of
    four, from a tenth of their time."""
    passed_over: Annotated[tuple[Text, ...], msgspec.Meta(max_length=MAX_NAMED_LEARNERS)] = ()
    """From the leader: the stable standbys whose trainers do not take their turns."""
    learners: Annotated[tuple[Text, ...], msgspec.Meta(max_length=MAX_NAMED_LEARNERS)] = ()
    """Sent downward: the addresses of the group's joiners and standbys."""
    link_times: Annotated[
        dict[Text, tuple[Seconds, Seconds]], msgspec.Meta(max_length=MAX_REPORTED)
    ] = {}
    """Sent upward: the slowest links at or below the sender."""
    late_edges: Annotated[tuple[LateEdge, ...], msgspec.Meta(max_length=MAX_LATE_EDGES)] = ()
    """Sent upward: those that begin at or below the sender."""
    fitful: Annotated[dict[Text, Running], msgspec.Meta(max_length=MAX_MEMBERS)] = {}
    """The sender unless it runs steadily, and upward also such members below it."""


class Heartbeat(Message, frozen=True):
    """A heartbeat with the sender's whole state, from which every loss is repaired.

    Links keep order. So if `echo` is no earlier than something that the receiver sent, and the
    heartbeat still shows no sign of it, it was lost. No timer resends a large payload.
    """

    at: Seconds
    echo: Seconds
    state: PeerState
    gossip: Gossip


class Kind(msgspec.Struct, frozen=True, array_like=True):
    """Contributions are added up only if they agree in all of this."""

    root: Digest
    length: Count | None
    """In bytes, and 0 in a gather. None if the trainer gave no values."""
    flaw: Flaw


class Lot(msgspec.Struct, frozen=True, array_like=True):
    """The contributions of one `Kind`: their sum, or in a gather each contributor's bytes.

    Gradients that are summed in stripes have a weight each, and their values stay behind.
    """

    kind: Kind
    contributors: bytes
    weights: tuple[float, ...]
    sizes: tuple[Count, ...]
    digest: Digest = b""
    """What the sum must hash to. Empty if one of its terms was found damaged."""


class Remark(msgspec.Struct, frozen=True, array_like=True):
    """What the leader needs to know of one contribution, and cannot read from a sum."""

    peak: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    lineage: Lineage = Lineage()
    parts: PartRoots = {}
    root: Digest = b""
    """Only from a member that is skipped: what its trainer sealed before it hung."""


class Timing(msgspec.Struct, frozen=True, array_like=True):
    """What a trainer asks of the sums. The first two are as `Contribute` has them."""

    next_length: Count | None = None
    period_s: Seconds = 0.0
    must_count: bool = False
    """Its trainer has asked for `Patience`, so a slow link is no reason to leave it out."""
    slots: Slots | None = None


class Part(Message, frozen=True):
    """A subtree's contributions. The payload is the lots end to end."""

    round: Count
    direct: bool
    """For the leader, not for the parent."""
    skipped: bytes
    lots: tuple[Lot, ...]
    proven: bytes = b""
    hash_s: Seconds = 0.0
    applied: bytes = b""
    notes: Notes = {}
    remarks: dict[Count, Remark] = {}
    """By rank."""
    timings: dict[Count, Timing] = {}
    """By rank, for the trainers that have given one."""


class Offer(Message, frozen=True):
    """A proposal, with its update as the payload, unless the receiver has had that in stripes."""

    ballot: Ballot
    record: Record
    ahead: bool = False
    """The record before it is still being voted on, and it counts only if that one is chosen."""


class Prepare(Message, frozen=True):
    index: Count
    ballot: Ballot
    holds: Digest
    """The hash of a record whose update the candidate has already."""


class Promise(Message, frozen=True):
    index: Count
    ballot: Ballot
    accepted: Offer | None


class Vote(Message, frozen=True):
    index: Count
    ballot: Ballot
    head: Digest


Ballots = Prepare | Promise | Vote


class Aside(Message, frozen=True):
    """A copy of what a change of voters needs, sent on its own connection to overtake a payload."""

    at: Seconds
    failed: tuple[Text, ...]
    """The probed members that did not answer the sender."""
    ballots: Ballots | None
    record: Offer | Decided | None = None
    """The receiver's next record, if that has no update."""
    probe: tuple[Text, ...] = ()
    present: Count = 0
    call: Count = 0
    doubts: bool = False
    """These four are as in `PeerState`."""


class Bridged(Message, frozen=True):
    """From one voter to another that it cannot reach. A member that reaches both passes it on."""

    origin: Text
    incarnation: int
    target: Text
    body: Heartbeat | Offer | Ballots


class Start(Message, frozen=True):
    """The view from which a learner follows."""

    view: View


class Decided(Message, frozen=True):
    """A record from the log, with its update as the payload."""

    record: Record


class Listed(Message, frozen=True):
    """A record from the log, whose update the learner is to `Fetch` from whoever holds it."""

    record: Record
    size: Count


class Fetch(Message, frozen=True):
    """Asks for these bytes of a decided record's update."""

    index: Count
    start: Count
    stop: Count


class Slice(Message, frozen=True):
    """Answers a `Fetch`, as soon as the sender has those bytes. It is empty if it never will."""

    index: Count
    start: Count
    stop: Count


class TooOld(Message, frozen=True):
    """The records after this index, or after this step for a new learner, are no longer kept."""

    index: int
    step: Count
    view: View | None = None
    """The sender's, if the receiver votes in it."""


class RequestKind(enum.IntEnum):
    INHERIT = -1
    """A former member holds the state, and is to be admitted if no other would be left."""
    ADMIT = 0
    RANK = 1
    RESIGN = 2
    """The trainer hangs. The last proven member, and one that a step waits for, is first waited
    for."""
    LEAVE = 3


class MembershipRequest(Message, frozen=True):
    """Passed up to the leader, and repeated until a record grants it."""

    member: Member
    kind: RequestKind
    replaces: int | None
    """The incarnation that has this name now, so that a stale request displaces nobody."""
    index: Count
    """Its last record. A learner that is far behind is not admitted."""
    hops: Annotated[int, msgspec.Meta(ge=0, le=8)]
    farewell: Parting | None = None


class Knocked(Message, frozen=True):
    """Passed on to the leader: a `Knock` at a live member has failed, or no longer does."""

    member: Member
    reached: bool
    hops: Annotated[int, msgspec.Meta(ge=0, le=8)]
    by: str = ""
    """If set, the message says only that this member has reached a newcomer."""
    accuser: Text = ""
    """Whose knock has failed."""


class Motion(Message, frozen=True):
    """Asks the leader to log something. It is repeated until a record holds that."""

    entry: Logged
    hops: Annotated[int, msgspec.Meta(ge=0, le=8)]


class Inquire(Message, frozen=True):
    """Asks for the root of `step` or a later one, from any proven member but `donor`."""

    step: Count
    donor: Text
    turn: Count
    """How many have been asked before."""
    asker: Text = ""
    """The address that it came from, if the sender only passes it on."""
    extra: bool = False
    """It is not this proven member's turn, so it answers only if it has a root to give."""
    seal: bool = False
    """As in `AskSecond`."""


class Attest(Message, frozen=True):
    """Answers an `Inquire`, by the route that it came. An empty root means that there is none."""

    step: Count
    root: Digest
    asker: Text = ""
    seal: bool = False


class Moved(Message, frozen=True):
    """An operator has recovered the run. A worker that is past `step` must not give up its copy."""

    run: Digest
    step: Count
    first_step: Count
    """Of the new run."""


class Probe(Message, frozen=True):
    """Its payload is only there to be timed."""

    index: Count
    attempt: Count


class Probed(Message, frozen=True):
    index: Count
    attempt: Count


class Warm(Message, frozen=True):
    """Its payload only opens the link's window. `echo` asks for an empty one back."""

    echo: bool


class Shipping(Message, frozen=True):
    """Between drivers: the sender's stripes of this plan come on the streams of this key."""

    plan: StripePlan
    key: Annotated[bytes, msgspec.Meta(max_length=64)]
    sink: Serial


class Crate(msgspec.Struct, frozen=True, array_like=True):
    """Some stripes of one deposit, which go to one owner."""

    sink: Serial
    ticket: Count
    weight: Annotated[float, msgspec.Meta(gt=0, le=1e30)]
    offer_bytes: Count
    stripe_bytes: Annotated[int, msgspec.Meta(ge=1, lt=1 << 32)]
    stripes: Annotated[tuple[Count, ...], msgspec.Meta(min_length=1, max_length=MAX_STRIPES)]

    @property
    def spans(self) -> list[tuple[int, int]]:
        """Where each stripe starts and stops in its offer."""
        size = self.stripe_bytes
        return [(n * size, min((n + 1) * size, self.offer_bytes)) for n in self.stripes]


class Manifest(Message, frozen=True):
    """Between drivers: all that the receiver is to keep of the sender's deposits."""

    key: Annotated[bytes, msgspec.Meta(max_length=64)]
    """Of the streams that the crates come on."""
    serial: Count
    """A later one with the same key replaces it."""
    crates: Annotated[tuple[Crate, ...], msgspec.Meta(max_length=MAX_CRATES)]
    sure: Annotated[dict[Count, Count], msgspec.Meta(max_length=MAX_DEPOSITS)]
    """By slot, the tickets that may be added before the sender has committed."""
    round: int = -1
    drawn: Annotated[tuple[Count, ...], msgspec.Meta(max_length=MAX_DEPOSITS)] = ()
    """The ticket of each offer that it has committed in that round, or 0 for an empty slot."""
    settled: Count = 0
    """A slot before this one that is not `sure` will stay empty."""


class Filling(Message, frozen=True):
    """Between drivers: the streams of this key bring filler, which tries an avoided route."""

    key: Annotated[bytes, msgspec.Meta(max_length=64)]


class CallBack(Message, frozen=True):
    """Between drivers: dial the sender with this token, and serve that connection as a caller's."""

    token: Annotated[bytes, msgspec.Meta(min_length=TOKEN_BYTES, max_length=TOKEN_BYTES)]


class Fingerprints(Message, frozen=True):
    """Between trainers, for naming what differs. Nothing depends on its arrival."""

    step: Count
    digests: bytes


Feed = Start | Decided | Listed | Fetch | Slice | TooOld
Probing = Probe | Probed | Warm | Knocked | Motion | Inquire | Attest
Deciding = Offer | Ballots | Aside | Bridged
Body = (
    Heartbeat
    | Part
    | Deciding
    | Feed
    | MembershipRequest
    | Moved
    | Probing
    | Shipping
    | Manifest
    | Filling
    | CallBack
    | Fingerprints
)


class Envelope(Message, frozen=True):
    """The sender's name is not in here: it is the name on the link's certificate."""

    run: Digest
    incarnation: int
    body: Body


class Send(msgspec.Struct, frozen=True):
    """Asks the driver to send, dialling first if need be."""

    address: str
    envelope: Envelope
    payload: Payload


class Knock(msgspec.Struct, frozen=True):
    """Asks the driver to make a test connection, to see whether this member can be dialled."""

    member: Member
    call: int = 0
    """The number of the roll call that asks, if one does."""


class Examine(msgspec.Struct, frozen=True):
    """Asks the driver for the root of the trainer's state, at `step` or a later one."""

    step: int
    via: str
    asker: str
    extra: bool = False


class Disconnect(msgspec.Struct, frozen=True):
    """Asks the driver to drop a link and whatever waits on it."""

    address: str
