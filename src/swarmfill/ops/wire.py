"""What operators and other workers ask of a worker, and how to ask."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping
from typing import Annotated, Literal, TypeVar

import msgspec

from swarmfill.descent import Descent, Origin
from swarmfill.errors import ProtocolError, SwarmfillError
from swarmfill.group.events import Handover
from swarmfill.group.log.records import Count, Digest, Text
from swarmfill.group.node.status import GroupStatus
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Outsider, Service, TurnedAway, connect
from swarmfill.net.revocation import Revocation
from swarmfill.ops.report import Report
from swarmfill.start.notes import Note
from swarmfill.transfer.serve.donor import DonorStatistics

PATIENCE_S = 10.0
PIECE_BYTES = 4 << 20
_AT_ONCE = 64
MAX_RELAYED, RELAY_S = 64, 0.7

Place = tuple[str, str]
"""A worker's name and its own address. One that was moved may live on at its old address."""


class Message(msgspec.Struct, frozen=True, tag=True):
    """One request and one answer to a connection."""


class AskStatus(Message, frozen=True):
    """Answered by `Status`."""

    examine: bool = False
    """Hash the state first."""


class AskReports(Message, frozen=True):
    """Answered by `Reports`."""

    deposit: Report | None = None
    """The asker's own, since it cannot be dialled."""
    saved_run: str = ""
    """The asker has just written a checkpoint of this run."""
    relayed: Annotated[tuple[Text, ...], msgspec.Meta(max_length=MAX_RELAYED)] = ()
    """Other members, whom the worker is to ask in turn. Their reports count as `deposited`."""


class Reports(Message, frozen=True):
    own: Report
    deposited: tuple[Report, ...] = ()
    silent: tuple[str, ...] = ()
    """The `relayed` that gave no sign in time."""


class Ballot(msgspec.Struct, frozen=True):
    """What a worker knows of the last handover."""

    name: Text
    note: Note
    has_copy: bool

    def has_copy_of(self, run: str) -> bool:
        """The note is written first, so it alone does not show that the state was saved."""
        return self.has_copy and self.note.run == run


class Candidate(Message, frozen=True):
    """This worker waits for the votes to found the next run, after a handover has ended `run`."""

    run: Text
    name: Text
    """Empty if it takes no votes, and only tells what it knows."""
    term: Count
    ballot: Ballot | None = None
    nominee: Text = ""
    """From a holder that carries the run: the trainer that is to fetch the copy, and then to found.
    A trainer that offers to do so answers with no `run`, and itself."""
    copy_bytes: Count = 0
    told: Text = ""
    """Who has lately said that a person has told it to found."""

    def has_copy_of(self, run: str) -> bool:
        """A holder's ballot has none, since it could not found from it."""
        return self.run == run and bool(self.copy_bytes or not self.ballot or self.ballot.has_copy)


class Offer(msgspec.Struct, frozen=True):
    """A trainer that has no note offers to found the run that follows this one."""

    run: Text
    start: int
    """Drawn at random for this start of its process."""
    address: Text
    """Where its run would be."""
    is_ready: bool = False
    """It has restored the copy, and asks for the vote."""
    withdraws: bool = False
    """This start has failed before its run began, and will never found. It returns the vote."""
    speaks: bytes = b""
    """Its `Service.GROUP`, since a holder could not join a run of another version."""

    def candidacy(self, name: str) -> str:
        return f"{name}#{self.start:x}"


class AskCopy(Message, frozen=True):
    """Asks a holder for a piece of the copy that it saved when `run` ended. More may follow."""

    run: Text
    start: Count
    where: str = ""
    """In place of that copy, one of the states that it has listed in its `Empty`."""


class Piece(Message, frozen=True):
    """Its payload answers an `AskCopy`."""


class AskEmpty(Message, frozen=True):
    """A machine that waits for a run answers `Empty` or `Candidate`, and a worker `Status`."""

    backs: Candidate | None = None
    """The asker's vote."""
    ballot: Ballot | None = None
    claims: bool = False
    """As the asker's own `Empty` has it."""
    founds: bool = False
    """The asker is about to found from a state that a person has chosen."""
    offers: Offer | None = None
    knows: Annotated[tuple[Saved, ...], msgspec.Meta(max_length=2)] = ()
    """A trainer's checkpoint and its last run, either of which may have passed the handover."""


class Flaws(msgspec.Struct, frozen=True):
    """What only reading a checkpoint through can show."""

    unusable: bool = False
    """It is damaged, or lies beside the current one for having gone bad."""
    nan: Count = 0
    infinite: Count = 0
    """These two count tensors."""


Role = Literal["current", "beside", "copy", "old copy"]
"""What a restore loads, a checkpoint beside that, a handover's copy, or one that a checkpoint
has followed."""


class Saved(msgspec.Struct, frozen=True):
    """As a checkpoint's header has them."""

    run: Digest
    step: Count
    time_ms: Count
    descent: Descent = Descent()
    root: bytes = b""
    confirmed: bool = False
    where: str = "its checkpoint"
    role: Role = "current"
    flaws: Flaws | None = Flaws()
    """None until it has been read through. A release that never does so is taken at its word."""
    size_bytes: Count = 0
    """Of a file, which its machine gives to others while it waits."""


class Empty(Message, frozen=True):
    """No worker runs at this address, and so no state is held there."""

    name: Text
    life: int
    """Drawn at random each time that the machine begins to wait."""
    neighbors: Text
    """A hash of its list."""
    saved: Saved | None
    can_found: bool
    claims: bool
    """It is about to restore the run, unless it sees another's claim."""
    others: tuple[Saved, ...] = ()
    ballot: Ballot | None = None
    objection: str = ""
    """A choice that a person must make before anybody restores."""
    entered: Origin | None = None
    """Its last run, if that had given up another."""

    @property
    def states(self) -> tuple[Saved, ...]:
        return (self.saved, *self.others) if self.saved else self.others


class Reserve(Message, frozen=True):
    """Back a recovery from this worker and no other, for a while."""

    origin: str
    differing: tuple[str, ...] = ()
    """Those with other bytes at its step, which are to be replaced."""


class Recover(Message, frozen=True):
    """Start a new run from your own history, if you are still stopped in `run`."""

    run: str
    survivors: tuple[str, ...]
    ends_handover: bool = False
    descent: Descent | None = None
    """Of the new run, if the operator has given up a later checkpoint for it."""
    held: tuple[int, bytes] | None = None
    """The step and the root that the operator has compared. A `pull` may have examined it since."""


class Move(Message, frozen=True):
    """Leave the `former` run for the one that has started from `step` at `address`."""

    former: bytes
    address: Text
    run: Digest
    step: Count


class HandOver(Message, frozen=True):
    """End `run`, and answer `Ended`. With no `terms`, only check that you could save your copy."""

    run: str
    terms: Handover | None = None
    enlists: bool = False
    """With the check, store a provisional note. A check without this withdraws one."""


class Ended(Message, frozen=True):
    step: int
    founder: str
    holders: tuple[str, ...] = ()
    trainers: tuple[str, ...] | None = None
    """Those that had a rank at the end, and did not hang. An earlier release does not say."""


class AskKept(Message, frozen=True):
    """Answered by `Kept`, once `run` has ended for a handover and the worker has tried to save."""

    run: str


class Kept(Message, frozen=True):
    file: str = ""
    """In its handover folder."""
    trouble: str = ""
    is_rescued: bool = False
    """It has no such folder, and has written a rescue file."""


class Share(Message, frozen=True):
    """Offers revocations, and asks for the other side's unless they match `digest`."""

    digest: bytes
    entries: tuple[Revocation, ...] = ()
    spread: bool = False
    """Pass them to every member before answering."""
    address: Text = ""
    """The asker's own, if it is a worker."""


class Host(msgspec.Struct, frozen=True):
    """What can hold back a machine's streams. Zero or empty where it does not tell."""

    congestion_control: str
    send_buffer_bytes: int
    receive_buffer_bytes: int
    cores: int
    openssl: str = ""
    """The version that encrypts them, which need not be that of Python's `ssl`."""
    tuned: bool = False
    """`swarmfill tune` has given the worker's port a large first window."""
    opens_wide: bool = True
    """Its kernel lets a joiner receive such a window."""


class Status(Message, frozen=True):
    name: str
    expires_at_s: float
    revoked: tuple[str, ...]
    group: GroupStatus
    donor: DonorStatistics
    trainer: dict[str, float]
    host: Host
    joining: tuple[str, ...]
    """Joiners and checkpoint pulls that this worker serves or knows of."""
    standbys: tuple[str, ...] = ()
    """Those that hold the state and keep up."""
    unit: str = "step"
    """What the run's steps are to its program, such as `round` for DiLoCo."""
    held: tuple[int, bytes] | None = None
    """If it was examined and holds a verified state: its step and root."""
    budget_bytes: int | None = None
    """Its `snapshot_budget_bytes`."""
    report: Report | None = None
    address: str = ""
    """By which the group knows it."""
    is_leaving: bool = False
    """It has been told to stop, and may still be saving."""
    has_folder: bool = True
    """It would keep its copy in a handover."""
    cancelled: int | None = None
    """How many handovers its run has cancelled. None from a release that knows no `AskKept`."""


class Shared(Message, frozen=True):
    entries: tuple[Revocation, ...]
    told: int = 0
    unreached: tuple[str, ...] = ()
    holders: tuple[str, ...] = ()
    """The workers that are known to enforce every entry of the one that answers."""
    learners: tuple[tuple[str, str], ...] = ()
    """The names and addresses of the standbys and joiners that these know of."""
    lost: tuple[tuple[str, str], ...] = ()
    """Likewise for the workers that they have lost sight of, which may only be cut off."""
    places: tuple[Place, ...] = ()
    """Where the `holders` are. An earlier release does not say."""


class Refused(Message, frozen=True):
    reason: str


_Question = AskStatus | AskEmpty | AskCopy | AskKept | AskReports
Request = _Question | Reserve | Recover | Move | HandOver | Share
REQUESTS: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
_ANSWERS: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    Status | Empty | Candidate | Reports | Ended | Kept | Shared | Refused
)
Answer = TypeVar("Answer", bound=Message)


class NoAnswer(SwarmfillError):
    """A worker could not be reached, or would not do what was asked."""


class TimedOut(NoAnswer):
    pass


class NobodyListens(NoAnswer):
    """The host has refused the connection."""


class Declined(NoAnswer):
    """It has answered `Refused`, as does a machine that only waits for a run."""


def refusals(errors: Mapping[str, Exception]) -> dict[str, TurnedAway]:
    """Those that come from a live process which may belong to the run, such as an expired worker.

    They are answers, and not silence. A revoked worker counts as dead, and so does one whose
    address has passed to another run.
    """
    return {
        address: error
        for address, error in errors.items()
        if isinstance(error, TurnedAway) and not isinstance(error, Outsider)
    }


async def ask(
    address: str,
    credentials: Credentials,
    request: Request,
    kind: type[Answer],
    patience_s: float = PATIENCE_S,
    on_sent: Callable[[], object] = bool,
) -> Answer:
    """Raises `NoAnswer`, or `CredentialsError` if the two ends do not accept each other."""
    try:
        async with asyncio.timeout(patience_s):
            with contextlib.closing(await connect(address, Service.STATUS, credentials)) as link:
                link.send(request)
                on_sent()
                answer, _ = await link.receive(_ANSWERS)
    except SwarmfillError:
        raise
    except TimeoutError:
        raise TimedOut(f"{address} did not answer within {patience_s:g} s.") from None
    except ConnectionRefusedError:
        raise NobodyListens(f"No worker listens at {address}.") from None
    except OSError as error:
        raise NoAnswer(f"Cannot reach {address}: {error}.") from None
    if isinstance(answer, Refused):
        raise Declined(f"{address} refused: {answer.reason}")
    if not isinstance(answer, kind):
        raise ProtocolError(f"{address} answered another question.")
    return answer


async def ask_first(
    addresses: Iterable[str],
    credentials: Credentials,
    request: Request,
    kind: type[Answer],
    patience_s: float = PATIENCE_S,
) -> Answer:
    """Tries the first address, and then ever more at once, since each that is silent costs the
    whole patience. Of those that answer, the earliest in the list counts. If none does, it raises
    the first one's error."""
    errors: list[SwarmfillError] = []
    waiting, count = list(addresses), 1
    while waiting:
        batch, waiting, count = waiting[:count], waiting[count:], min(8 * count, _AT_ONCE)
        asks = [
            asyncio.create_task(ask(at, credentials, request, kind, patience_s)) for at in batch
        ]
        try:
            for answer in asks:
                try:
                    return await answer
                except SwarmfillError as error:
                    errors.append(error)
        finally:
            for answer in asks:
                answer.cancel()
            await asyncio.gather(*asks, return_exceptions=True)
    raise errors[0] if errors else NoAnswer("There is nobody to ask.")


async def ask_all(
    addresses: Iterable[str],
    credentials: Credentials,
    request: Request,
    kind: type[Answer],
    patience_s: float = PATIENCE_S,
) -> tuple[dict[str, Answer], dict[str, SwarmfillError]]:
    """The answers and the errors, by address."""
    answers: dict[str, Answer] = {}
    errors: dict[str, SwarmfillError] = {}
    waiting = iter(dict.fromkeys(addresses))

    async def work() -> None:
        for address in waiting:
            try:
                answers[address] = await ask(address, credentials, request, kind, patience_s)
            except SwarmfillError as error:
                errors[address] = error

    await asyncio.gather(*(work() for _ in range(_AT_ONCE)))
    return answers, errors
