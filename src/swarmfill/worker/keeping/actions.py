"""What the rules for a worker's own copy ask of their driver.

Where an action has a result, its docstring says what is sent back.
"""

from __future__ import annotations

from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple


@dataclass(frozen=True)
class SetAside:
    """Copies the state and its seals. With no room for that, it raises `JoinRefused`."""


@dataclass(frozen=True)
class PutBack:
    """Withdraws the state, and overwrites it with the copy, which is of this step.

    Returns whether that worked. If not, the copy stays for another try.
    """

    step: int


@dataclass(frozen=True)
class Drop:
    """Frees the copy."""


@dataclass(frozen=True)
class Reopen:
    """Lets the state be saved as this step, without offering it to joiners."""

    step: int


class Until(Enum):
    """How long a rescue file stays."""

    SAFE = auto()
    """Until a `Delete`. A later state takes its place, unless that has gone bad."""
    REPAIRED = auto()
    """Until a `Delete`. Any later state takes its place."""
    GOOD_EXIT = auto()
    """Until the process exits with the status 0."""
    REMOVED = auto()
    """Until a person removes it, or its series is thinned out."""


class Marks(Enum):
    """Which of a file's tensors are marked as damaged, so that `restore` refuses them."""

    NONE = auto()
    DAMAGED = auto()
    ALL = auto()


@dataclass(frozen=True)
class Write:
    """Writes a rescue file, and logs its path. Returns whether a disk has taken it."""

    reason: str
    until: Until
    series: bytes = b""
    """The files of one series are thinned out, so that restarts do not fill the disk."""
    thins: bool = True
    """False for a file that is likely to be deleted again, and so makes no other needless."""
    marks: Marks = Marks.NONE
    step: int = 0
    """For a file with marks. Any other is of the step that is published when it is written."""
    remedy: str = ""
    """For a file with marks."""


@dataclass(frozen=True)
class Delete:
    """Deletes the files that were written to stay so long."""

    until: Until
    on_good_exit: bool = False
    """Not now, but if the process exits with the status 0."""


class Others(NamedTuple):
    """Who stays when this worker has left."""

    has_member: bool = False
    """A member that holds the state is known to stay."""
    are_behind: bool = False
    """Workers stay that all still lack the step."""
    are_idle: bool = False
    """Workers stay, and none of them trains."""


@dataclass(frozen=True)
class Leave:
    """Leaves the group, if it has not yet. Returns the `Others`, as they are for this step."""

    step: int


@dataclass(frozen=True)
class IsSaved:
    """Returns whether a file of this worker's holds the published step."""


@dataclass(frozen=True)
class IsSound:
    """Reads the state, and returns whether it is as it was sealed."""


@dataclass(frozen=True)
class DamagedStep:
    """Returns the step of a guarded state in which damage has been found, or None."""

    counts_edits: bool = False
    """What the program has changed without declaring it counts as damage too."""


Action = (
    SetAside | PutBack | Drop | Reopen | Write | Delete | Leave | IsSaved | IsSound | DamagedStep
)
