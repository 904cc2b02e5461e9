"""Where a run comes from, and the one rule for which of two states is the later.

Runs that continue each other form a family, and share the second half of their ids. A family has
lines. A line goes on through handovers, recoveries and automatic restarts, each of which is a new
generation. A person who chooses a state begins a new line, and gives up the lines that are known at
that moment. See journal/descent.md.
"""

from __future__ import annotations

import os
from collections.abc import Iterable
from typing import Annotated, Protocol

import msgspec
from msgspec.structs import replace

_FAMILY = slice(8, None)
_MOST_GIVEN_UP = 64
"""A state of a line that has been forgotten makes a restart wait for a person."""

Line = Annotated[str, msgspec.Meta(max_length=16)]


class Descent(msgspec.Struct, frozen=True, omit_defaults=True):
    """The default is that of a fresh run, and of any run of a release that recorded none."""

    line: Line = ""
    """Empty for the first run of a line that is named after that run."""
    generation: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] = 0
    given_up: Annotated[tuple[Line, ...], msgspec.Meta(max_length=_MOST_GIVEN_UP)] = ()
    seen_ms: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] = 0
    """The latest time of any state that it is known to have given up, by that one's clock."""
    source: Annotated[str, msgspec.Meta(max_length=40)] = ""
    """The state that a person chose for it, as `label` gives it."""
    is_unknown: bool = False


UNKNOWN = Descent(is_unknown=True)
"""Of a state whose holder was never told where its run comes from."""


class Origin(msgspec.Struct, frozen=True):
    run: bytes
    descent: Descent = Descent()
    time_ms: int = 0


class OfRun(Protocol):
    @property
    def run(self) -> bytes: ...
    @property
    def descent(self) -> Descent: ...


class Dated(OfRun, Protocol):
    @property
    def time_ms(self) -> int: ...


class Position(Dated, Protocol):
    @property
    def step(self) -> int: ...


def are_related(run: bytes, other: bytes) -> bool:
    """A state that belongs to no run, such as a `transfer.Server`'s, is related to any."""
    return not (run and other) or run[_FAMILY] == other[_FAMILY]


def line_of(state: OfRun) -> str:
    return state.descent.line or state.run[:8].hex()


def label(run: bytes, step: int) -> str:
    return f"{run[:8].hex()}-{step}"


def recorded(state: OfRun, seen: Iterable[OfRun]) -> Descent:
    """Its own descent, unless another state of its run has a record that it lacks.

    A run has one line. Release 0.6.0 wrote a fresh run's descent where it knew none.
    """
    if state.descent.line:
        return state.descent
    told = (x.descent for x in seen if x.run == state.run and not _begins_a_line(x))
    return max((state.descent, *told), key=lambda each: (bool(each.line), not each.is_unknown))


def continuing(parent: OfRun, seen: Iterable[OfRun] = ()) -> Descent:
    """For a run that goes on from `parent` by itself. It comes after all `seen` of that line."""
    seen = [*seen]
    parent = Origin(parent.run, recorded(parent, seen))
    line = line_of(parent)
    own = [each.descent for each in (parent, *seen) if line_of(each) == line]
    given_up = _last(other for each in own for other in each.given_up)
    generation, seen_ms = max(x.generation for x in own) + 1, max(x.seen_ms for x in own)
    return Descent(line, generation, given_up, seen_ms, parent.descent.source)


def choosing(parent: Dated, step: int, seen: Iterable[Dated] = ()) -> Descent:
    """For a run that a person starts from `parent`, in place of all related ones `seen`."""
    known = [each for each in (*seen, parent) if each.run and are_related(each.run, parent.run)]
    earlier = (line for each in known for line in each.descent.given_up)
    given_up, seen_ms = _last((*earlier, *map(line_of, known))), max(x.time_ms for x in known)
    return Descent(os.urandom(8).hex(), 0, given_up, max(seen_ms, 0), label(parent.run, step))


def outliving(own: Position, other: Position | None, trains: bool) -> Descent:
    """For a checkpoint that finds `other` in its place.

    If its run `trains` and has passed that one, it records that it was alive afterwards. So a run
    that was started by mistake, and stopped again, does not displace the real one for good.
    """
    ours = own.descent
    if not (other and own.run and other.run and are_related(own.run, other.run)):
        return ours
    if own.run == other.run and (line_of(own) != line_of(other) or ours.is_unknown):
        return recorded(own, [other])
    if ours.is_unknown:
        return ours
    has_passed = own.run == other.run or (trains and _outlives(own, other))
    if line_of(own) == line_of(other):
        generation = max(ours.generation, other.descent.generation * has_passed)
        given_up = _last((*ours.given_up, *other.descent.given_up))
        return replace(ours, generation=generation, given_up=given_up)
    return replace(ours, given_up=_last((*ours.given_up, line_of(other)))) if has_passed else ours


def gives_up(one: OfRun, other: OfRun) -> bool:
    return line_of(other) in one.descent.given_up


def succeeds(one: OfRun, other: OfRun) -> bool | None:
    """Whether the run of `one` came after that of `other`. None if nothing recorded tells."""
    ours, theirs = one.descent.generation, other.descent.generation
    if line_of(one) == line_of(other):
        return one.run != other.run and ours > theirs
    return gives_up(one, other) if gives_up(one, other) != gives_up(other, one) else None


def is_later(one: Position, other: Position) -> bool:
    """Whether `one` may be taken in place of `other` without asking anybody.

    False both ways if only a person can choose, as when a run that was given up seems to have
    trained on. A clock never makes a further step lose.
    """
    if one.run == other.run and not (_begins_a_line(one) or _begins_a_line(other)):
        return one.step > other.step
    if gives_up(other, one):
        return gives_up(one, other) and _outlives(one, other)
    if gives_up(one, other):
        return not _outlives(other, one)
    if one.step < other.step or succeeds(other, one):
        return False
    if line_of(one) == line_of(other):
        return one.step > other.step or bool(succeeds(one, other))
    may_be_chosen = bool(other.descent.given_up) or other.descent.is_unknown
    may_have_gone_back = may_be_chosen and are_related(one.run, other.run)
    return one.time_ms > other.time_ms and not (may_have_gone_back or one.descent.is_unknown)


def _begins_a_line(state: OfRun) -> bool:
    """It stands for the run that a person has started from it, and has that one's descent."""
    descent = state.descent
    is_source = descent.source.startswith(state.run[:8].hex())
    return bool(descent.line) and (is_source or not (descent.source or descent.generation))


def _outlives(one: Position, other: Position) -> bool:
    return one.step > other.step and one.time_ms > max(other.time_ms, other.descent.seen_ms)


def _last(lines: Iterable[str]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(reversed([*lines])))[:_MOST_GIVEN_UP][::-1]
