"""When a batch that was not used is tried again, and when the fault is the batch's own.

Overflows, broken workers and preemptions all return sound batches, so each failure is weighed
against what else was going on. Everything here is replicated, and so is made of plain values.
"""

from __future__ import annotations

import struct
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple, TypedDict

import xxhash

from swarmfill.group.events import IN_ORDER
from swarmfill.worker.results import Update

MAX_FAULTS = 3
"""Failures that no overflow and no broken worker explains."""
MAX_FAILURES = 20
"""Failures of any kind. A loss scale needs 16 to come down from 65,536 to 1."""
_LENIENCE = 8
"""Of the failures on a worker that nothing succeeds on, one in this many counts. That outlasts any
first loss scale, and still gets past a long stretch of bad data."""
MIN_LOST = 3
"""Workers that must vanish with a batch. It takes more while others are vanishing too."""
_MAX_LOST = 16
_ODDS = 10**6
"""Against preemptions alone making a batch look fatal, for each preemption."""
_MEMORY_STEPS = 256
_FIRST_WAIT_STEPS, _WAIT_STEPS = 8, 32
"""After a batch's worker vanishes. A wave of preemptions shows itself meanwhile."""
_PATIENCE_STEPS = 1024
"""A member that is still absent after this many steps is slow and not dead, unless it hangs."""
_OVERRUNS, _LONGEST_STEP_S = 2, 600.0
"""One overrun is most often a pause of the worker's. A trainer is dropped after the longest."""
_MAX_UNFIT = 16

_MARK = b"\xba\x7c\xe1\x9d\xf5\xc8"
"""So long that no note of the program's own has it by chance."""
_ENTRY = struct.Struct(f"<{len(_MARK)}sI?B")
_MAX_SAMPLES = 255


class Note(NamedTuple):
    """A worker's word that it did not train on one of its batches."""

    faulty: bool
    samples: tuple[int, ...] = ()
    """Those that it blames, if it can tell."""


def encode_note(inner_step: int, faulty: bool, samples: Sequence[int]) -> bytes:
    named = samples if len(samples) <= _MAX_SAMPLES else ()
    head = _ENTRY.pack(_MARK, inner_step, faulty, len(named))
    return head + struct.pack(f"<{len(named)}Q", *named)


def decode_notes(data: bytes) -> dict[int, Note]:
    """By inner step. Whatever is around the entries is the program's own."""
    notes = {}
    while (start := data.find(_MARK)) >= 0:
        data = data[start:]
        try:
            _, inner_step, faulty, count = _ENTRY.unpack_from(data)
            notes[inner_step] = Note(faulty, struct.unpack_from(f"<{count}Q", data, _ENTRY.size))
        except struct.error:
            break
        data = data[_ENTRY.size + 8 * count :]
    return notes


class Case(TypedDict):
    """A batch, and what speaks against it."""

    start: int
    stop: int
    """Positions in the order of all epochs, end to end."""
    without: list[int]
    """Its samples that have been given up."""
    faults: list[str]
    """On whom it last failed for no other reason."""
    doubts: int
    """Its other failures that count."""
    excused: int
    """Those since the last that counted."""
    workers: list[str]
    """The first two on which it failed in either way."""
    lost: int
    """How many workers vanished while they had it."""
    among: int
    """The most batches that any of those may have vanished on, this one included."""
    raised: int
    """How many of those said that they had raised an exception on it."""
    missing: list[str]
    """Those that have been absent since they got it, and may yet turn out to be late."""
    since: int
    """The step at which either of those two last grew."""
    due: int
    """It is not handed out before this step."""
    half: bool
    """It is a part of a batch."""
    reprieved_at: int
    """How many workers had been `lost` when it was cut off in place of a verdict, or 0."""
    overruns: int
    """How often it has been taken from a trainer that was stuck on it, since it last lost one."""
    held: list[Any]
    """The last worker whose offer from it was too large, and that offer's size. It is no failure,
    and never counts towards giving the batch up."""


class Record(TypedDict):
    """How the workers have lately fared, whatever their batches."""

    dealt: int
    departures: int
    """While so many batches were `dealt`, but for those in good order, and those that a fatal batch
    is known to have caused."""
    absent: list[str]
    failing: dict[str, int | None]
    """For each worker whose last share failed whole, its start. None once another has too."""
    trained: bool
    """Some batch has been used."""
    proven: list[str]
    """The members that have had a batch used since they came."""
    unfit: list[str]
    """The latest workers that died before they had, and still have not."""


def new_case(start: int, stop: int) -> Case:
    return Case(
        start=start,
        stop=stop,
        without=[],
        faults=[],
        doubts=0,
        excused=0,
        workers=[],
        lost=0,
        among=1,
        raised=0,
        missing=[],
        since=0,
        due=0,
        half=False,
        reprieved_at=0,
        overruns=0,
        held=[],
    )


def held_size(case: Case | None) -> float:
    """The size of the offer that was held back. After a failure it is dealt like any other."""
    if not case or not case["held"] or case["lost"] or case["workers"]:
        return 0.0
    return float(case["held"][1])


def mark_held(cases: Collection[Case], name: str, size: float) -> None:
    for case in cases if size else ():
        case["held"] = [name, size]


def new_record() -> Record:
    return Record(dealt=0, departures=0, absent=[], failing={}, trained=False, proven=[], unfit=[])


def part_of(case: Case, start: int, stop: int) -> Case:
    """It shares the workers that were lost, and must fail `MAX_FAULTS` times itself."""
    part = new_case(start, stop)
    part["without"], part["missing"] = list(case["without"]), list(case["missing"])
    part["lost"], part["since"] = case["lost"], case["since"]
    part["among"], part["raised"], part["half"] = case["among"], case["raised"], True
    part["doubts"] = min(case["doubts"], MAX_FAILURES - MAX_FAULTS)
    return part


def note_share(record: Record, name: str, used: Sequence[Case], failed: Sequence[Case]) -> None:
    """Its worker has survived it. One that fails on any data is no witness against some."""
    failing = record["failing"]
    for case in failed:
        case["lost"], case["among"], case["raised"], case["missing"] = 0, 1, 0, []
        case["reprieved_at"] = 0
    if used:
        record["trained"] = True
        failing.pop(name, None)
        if name not in record["proven"]:
            record["proven"] = [*record["proven"], name]
            record["unfit"] = [each for each in record["unfit"] if each != name]
    elif failed:
        first = failed[0]["start"]
        failing[name] = first if failing.get(name, first) == first else None


def note_failure(record: Record, case: Case, name: str, note: Note, size: int) -> bool:
    """True if the batch has now failed often enough, on enough workers."""
    healthy = record["trained"] and record["failing"].get(name, 0) is not None
    if note.samples or (note.faulty and healthy):
        case["doubts"] += len(case["faults"]) == MAX_FAULTS  # The oldest still counts.
        case["faults"] = [*case["faults"], name][-MAX_FAULTS:]
    else:
        case["excused"] = 0 if healthy else (case["excused"] + 1) % _LENIENCE
        case["doubts"] += not case["excused"]
    case["workers"] = list(dict.fromkeys([*case["workers"], name]))[:2]
    faults, witnesses = case["faults"], min(size, 2)
    if len(faults) == MAX_FAULTS and len(set(faults)) >= witnesses:
        return True
    return case["doubts"] + len(faults) >= MAX_FAILURES and len(case["workers"]) >= witnesses


def scatter(case: Case, step: int) -> None:
    """Batches that failed together come back apart, or each would share the culprit's fate."""
    draw = xxhash.xxh64_intdigest(str(case["start"]).encode(), step)
    case["due"] = step + 1 + draw % min(max(case["doubts"], 1), MAX_FAILURES)


def note_absence(record: Record, case: Case, name: str, step: int) -> None:
    """A dead worker keeps its rank for a while, and never saw the batches of those steps."""
    if name not in record["absent"]:
        case["missing"], case["since"] = [*case["missing"], name], step


def note_departures(
    record: Record,
    cases: Collection[Case],
    update: Update,
    step: int,
    dealt: int,
    hung: Collection[str],
    seed_of: Callable[[Case], int],
) -> list[Case]:
    """Ends a step. Gives the batches that have just lost a worker."""
    departed, said = set(update.departed), update.farewells
    record["absent"] = [name for name in update.absent if name not in departed]
    losses = [
        (case, name)
        for case in cases
        for name in case["missing"]
        if name in departed and (name not in said or said[name] == seed_of(case))
    ]
    hands = Counter(name for _, name in losses)
    for case, name in losses:
        case["lost"], case["since"], case["overruns"] = case["lost"] + 1, step, 0
        case["among"] = max(case["among"], hands[name])
        case["raised"] += name in said and name not in record["unfit"]
    for case in cases:
        patient = step - case["since"] < _PATIENCE_STEPS
        awaited = (name for name in case["missing"] if patient or name in hung)
        case["missing"] = [name for name in awaited if name in record["absent"]]
    record["failing"] = {n: at for n, at in record["failing"].items() if n not in departed}
    died = [name for name in update.departed if said.get(name) != IN_ORDER]
    unfit = (*record["unfit"], *(name for name in died if name not in record["proven"]))
    record["unfit"] = list(dict.fromkeys(unfit))[-_MAX_UNFIT:]
    record["proven"] = [name for name in record["proven"] if name not in departed]
    record["departures"] += len({*died})
    record["dealt"] += dealt
    if dealt and (step + 1) % _MEMORY_STEPS == 0:  # A group that rests forgets nothing.
        record["dealt"] //= 2
        record["departures"] //= 2
    return list({case["start"]: case for case, _ in losses}.values())


def note_fatal(record: Record, cases: Collection[Case]) -> None:
    caused = max((case["lost"] for case in cases), default=0)
    record["departures"] = max(record["departures"] - caused, 0)


def is_suspect(case: Case) -> bool:
    return case["lost"] > 0 or len(case["missing"]) > 1


def is_deadly_half(case: Case) -> bool:
    return case["half"] and case["lost"] > 1


def patience_s(case: Case | None) -> float:
    """How long a trainer may take over it before it counts as hung, if it is known to be slow."""
    overruns = case["overruns"] if case else 0
    return min(4.0 ** min(overruns, 5), _LONGEST_STEP_S) if overruns >= _OVERRUNS else 0.0


def waits(
    record: Record, case: Case, step: int, size: int, pressing: bool, batches: int = 1
) -> bool:
    """Whether it is held back. It is `pressing` once its epoch has no fresh batch left.

    Where a step is a round of many `batches`, the waits before a verdict is possible count those.
    """
    lost, waited = case["lost"], step - case["since"]
    if step < case["due"] or (case["missing"] and is_suspect(case)):
        return True
    if _spares_last_worker(record, case, size):
        return True
    if lost > 1:
        return waited * (batches if lost < MIN_LOST else 1) < _WAIT_STEPS
    return lost == 1 and (size == 1 or waited * batches < _FIRST_WAIT_STEPS) and not pressing


def awaits_farewell(record: Record, case: Case, size: int) -> bool:
    """Whether the only worker that is present would get a batch that may just have ended another.

    A voter that leaves is absent for some steps before the record that says why.
    """
    return bool(case["missing"]) and size - len(record["absent"]) == 1


def is_fatal(record: Record, case: Case, step: int, size: int, pressing: bool) -> bool:
    waited = step - case["since"]
    if pressing and waited >= _WAIT_STEPS and _spares_last_worker(record, case, size):
        return True
    return is_convicted(record, case)


def is_convicted(record: Record, case: Case) -> bool:
    if case["reprieved_at"]:
        return case["lost"] > case["reprieved_at"]
    return _beyond_chance(record, case, case["lost"])


def _spares_last_worker(record: Record, case: Case, size: int) -> bool:
    """The last try is not worth the only copy of the state."""
    lost = case["lost"]
    if size > 1 or not (lost > 1 or case["raised"]):
        return False
    calm = record["departures"] <= lost or _beyond_chance(record, case, lost + 1)
    return calm or case["raised"] > 0 or case["reprieved_at"] > 0


def _beyond_chance(record: Record, case: Case, lost: int) -> bool:
    """A preemption hits all that its worker holds. Each further hit of one has the usual rate.

    The rate leaves out the batch's own departures, and adds a tenth of one, since a short calm
    proves little. Whole numbers keep the verdict the same on every machine.
    """
    if not MIN_LOST <= lost < _MAX_LOST:
        return lost >= _MAX_LOST
    among, others = case["among"], max(record["departures"] - case["lost"], 0)
    hits, batches = among * (10 * others + 1), 10 * record["dealt"]
    return bool(among * hits ** (lost - 1) * _ODDS <= batches ** (lost - 1))
