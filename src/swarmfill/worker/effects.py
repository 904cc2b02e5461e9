"""The effects that a worker's life yields, and that its engine carries out.

Where an effect has a result, its docstring says what is sent back to the life.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field

from swarmfill.group.events import Command, Stepped
from swarmfill.roots import Table


@dataclass(frozen=True)
class Tell:
    """Gives the group layer a command."""

    command: Command


@dataclass(frozen=True)
class Receive:
    """Waits up to `timeout_s` for news, and returns a list of notices and `Promoted`."""

    timeout_s: float | None


@dataclass(frozen=True)
class Pull:
    """Loads one verified step, and follows the group from it, dropping all earlier news.

    The state is withdrawn before it is written. Returns `Loaded`, or the `Behind` that cut the pull
    short. Raises `JoinRefused`.
    """

    run: bytes | None
    """None for a first join, which accepts the neighbors' run."""
    sources: tuple[str, ...]
    min_step: int
    intact: bool = False
    """The state is at `min_step`, from which the group can be followed, and may be mostly right."""
    keeps_seeded: bool = False
    """The worker has seeded state of its own, so only the replicated state is loaded."""


@dataclass(frozen=True)
class Keep:
    """The state is whole, and may become the last copy: set it aside before a pull writes to it.

    The copy is made just before the first write, so a pull that is refused costs nothing. It lasts
    through any number of pulls and updates, until `Revert` or `Discard`.
    """

    run: bytes | None = None
    """The state's run, if it is verified. It is then published again if the repair is refused."""


@dataclass(frozen=True)
class Revert:
    """Ends the pull and puts the kept copy back. Returns whether the state is as at `Keep`."""


@dataclass(frozen=True)
class Discard:
    """The repair is verified, so the kept copy is no longer needed."""


@dataclass(frozen=True)
class Rescue:
    """Writes the published state to a rescue file that stays, and logs `reason` with its path."""

    reason: str


@dataclass(frozen=True)
class HandOver:
    """Saves the published state for this worker's next process."""


@dataclass(frozen=True)
class Rejoin:
    """Follows a recovered run from the trainer's own step, dropping all earlier news."""

    run: bytes
    step: int
    sources: tuple[str, ...]


@dataclass(frozen=True)
class Loaded:
    run: bytes
    step: int
    root: bytes | None
    """None if only the common state is loaded, and the parts are rolling in."""
    witnesses: tuple[str, ...] = ()


@dataclass(frozen=True)
class Spoiled:
    """Answers any effect of a rolling pull that has to begin again."""

    reason: str


@dataclass(frozen=True)
class Fetch:
    """Lets a rolling pull go on for a moment. Returns None, or the `Behind` that cuts it short."""


@dataclass(frozen=True)
class Scope:
    """The parts to which the next update must now be applied, or None if it has to wait."""

    stepped: Stepped


@dataclass(frozen=True)
class Check:
    """Compares the state with the proven members', once every part is at one step.

    Returns `Checked`, or None if the check has not passed yet.
    """

    table: Table = field(default_factory=Table)
    """The newest logged roots. A state that matches them at their step needs no proven member."""


@dataclass(frozen=True)
class Checked:
    applied: bool
    """Whether every part has been through `apply`, so that the match also proves `apply` right."""
    witnesses: tuple[str, ...] = ()
    alone: bool = False
    """No second proven member could be asked. Otherwise one witness has checked another's bytes."""
    logged: bool = False
    """Every part has the root that the log holds for this step."""


@dataclass(frozen=True)
class Apply:
    """Runs the user's `apply`, and returns `Applied` or `Spoiled`."""

    stepped: Stepped
    scope: tuple[str, ...] | None = None
    """None for every part."""
    takes_edit: bool = False
    """The roots of a guarded state show its declared edit from this update on."""
    goes_unchecked: Callable[[int], bool] = field(default=lambda _: False, compare=False)
    """As `Seals` has it."""


@dataclass(frozen=True)
class Applied:
    skipped: bool = False
    """`apply` has reported that it stepped nothing."""
    touched: frozenset[int] | None = None
    """The part groups that it may have written, if the state declares that."""


@dataclass(frozen=True)
class Publish:
    """Offers the state to joiners."""

    step: int


@dataclass(frozen=True)
class Move:
    """Moves an early copy into the program's state, whose `apply` takes all further updates."""


@dataclass(frozen=True)
class Reseed:
    """A standby is about to train, and takes on the latest seeded state of a member."""


@dataclass(frozen=True)
class Withdraw:
    """Stops offering the state."""


@dataclass(frozen=True)
class Withhold:
    """Stops offering the state as a whole. Its sound parts stay on offer, as of this step."""

    step: int


@dataclass(frozen=True)
class FetchPart:
    """Pulls a part group into spare memory, in this version or a later one. Returns `Fetched`.

    If that takes long, the group is told not to wait. Raises `JoinRefused`.
    """

    part_group: int
    version: int
    avoided: frozenset[str]
    """The workers whose copies had another root than the right one."""


@dataclass(frozen=True)
class ReplacePart:
    """Writes the fetched copy over a damaged part group, and returns `Sealed`.

    The part group must then have this root.
    """

    part_group: int
    root: bytes


@dataclass(frozen=True)
class Hash:
    """The root of the trainer's own state. One that was begun earlier will do, unless `fresh`."""

    fresh: bool = False


@dataclass(frozen=True)
class Seal:
    """Hashes what an update or a load has just written. Returns `Sealed`, or None if too slow."""

    parts_only: bool = False
    """If true, only a guarded state is sealed, and the result for any other is None."""
    known: bytes = b""
    """The root that has just verified a load. It seals a state that is not guarded."""
    edited: bool = False
    """It is a declared block that has written the state."""


@dataclass(frozen=True)
class Compare:
    """Says how a state that is not guarded has gone from `seal` to `root`. Returns `Change`, or
    None if that is not known."""

    seal: bytes
    root: bytes


@dataclass(frozen=True)
class Change:
    seal: bytes
    """The root of the sealed tensors with the present plain values."""
    tensors: tuple[str, ...]
    """The names of those that lie in a block that has changed."""


@dataclass(frozen=True)
class UndoFlip:
    """Withdraws the state, and puts back a single bit that has flipped, if it can."""


@dataclass(frozen=True)
class Inspect:
    """Checks a sealed state, or those of its parts that are due. Returns `Sealed`."""


@dataclass(frozen=True)
class Damage:
    """A part group that has failed a check."""

    part_group: int
    label: str
    version: int
    seal: bytes
    """The root that this worker computed for it. Empty if it was computed from damaged bytes."""


@dataclass(frozen=True)
class Sealed:
    root: bytes
    """The root that the group compares. For a guarded state it is made of those of its parts."""
    parts: dict[int, bytes] = field(default_factory=dict)
    """Empty unless the state is guarded: it says what each update writes, and nothing else may."""
    damage: tuple[Damage, ...] = ()
    is_edited: bool = False
    """A guarded state has a declared edit, which its roots leave out until an update takes it."""
    is_spoiled: bool = False
    """A tensor that no `apply` writes has changed during this one, so no state has `root`."""


@dataclass(frozen=True)
class Cost:
    """Returns the seconds to hash the whole state, and the fixed cost that any range shares."""


@dataclass(frozen=True)
class Witness:
    """Asks `count` members for their roots of one step, `min_step` or later.

    Returns `(step, roots)`, or raises `JoinRefused`. A `Hash` always follows, so it may be started
    meanwhile.
    """

    min_step: int
    count: int
    sources: tuple[str, ...] = ()


@dataclass(frozen=True)
class Clock:
    """Returns the time in seconds, and marks the end of the join's `phase`, if one is named."""

    phase: str = ""


@dataclass(frozen=True)
class Promoted:
    """News for a standby: become a member."""


@dataclass(frozen=True)
class Called:
    """News for an early copy: the program has called. It only ends a wait."""


Rolling = Fetch | Scope | Check
Keeping = Keep | Revert | Discard | Rescue | HandOver
Effect = (
    Tell
    | Receive
    | Pull
    | Keeping
    | Rejoin
    | Rolling
    | Apply
    | Publish
    | Move
    | Reseed
    | Withdraw
    | Withhold
    | FetchPart
    | ReplacePart
    | Hash
    | Seal
    | Inspect
    | Compare
    | UndoFlip
    | Cost
    | Witness
    | Clock
)
