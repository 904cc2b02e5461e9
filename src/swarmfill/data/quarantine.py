"""When a batch that was not used is tried again, and when the fault is the batch's own.

Overflows, broken workers and preemptions all return sound batches. So a failure counts less on a
worker on which nothing succeeds, and a batch gets more attempts while other workers are dying too.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

import xxhash
from msgspec.structs import replace

from swarmfill.data.batch_notes import Note
from swarmfill.data.spans import Record, Span
from swarmfill.group.events import IN_ORDER
from swarmfill.updates.results import Update

MAX_FAULTS = 3
"""Failures that no overflow and no broken worker explains."""
MAX_FAILURES = 20
"""Failures of any kind. A loss scale needs 16 to come down from 65,536 to 1."""
_LENIENCE = 8
"""Of the failures on a worker that nothing succeeds on, one in this many counts. That outlasts any
first loss scale, and still gets past a long stretch of bad data."""

_FEW_BATCHES, SURE_STRIKES = 4, 2
"""A death is two strikes if its worker can have been on only a few batches, and otherwise one."""
MAX_STRIKES, _MAX_LOST = 5, 16
"""The first parks a batch in a calm group, and so many deaths do in any."""
_EARLY_LEASES, _SPELL, _MOST_EARLY = 4, 6, 32
"""A death is early if its worker had been through fewer than so many leases. It takes so many of
those to make a spell. See journal/bugs/short-lives-give-up-sound-batches.md."""
_WAVE = 2
"""After so many other deaths the last worker is not spared a batch. It has a rescue file."""
_MEMORY_STEPS = 256
"""The group's count of deaths is halved this often."""
_SPELL_STEPS = 4096
"""And that of early deaths this often, since a few workers with long leases add to it slowly."""
_FIRST_WAIT_STEPS, WAIT_STEPS = 8, 32
"""After a batch's worker dies. A wave of preemptions shows itself meanwhile."""
_PATIENCE_STEPS = 1024
"""A member that is still absent after this many steps is slow and not dead, unless it hangs."""
_OVERRUNS, LONGEST_STEP_S = 2, 600.0
"""One overrun is most often a pause of the worker's. A trainer is dropped after the longest."""
_MAX_UNFIT = 16


def is_dangerous(record: Record) -> bool:
    """Whether other epochs' batches with its samples should wait for its verdict.

    It holds from the same strike on at which its deaths no longer earn other batches attempts.
    """
    return record.spared or record.strikes >= SURE_STRIKES or len(record.missing) > 1


def is_watched(span: Span) -> bool:
    """Whether its record bears on other batches while it is lent. One death's does not."""
    record = span.noted
    if record is None:
        return False
    return bool(record.missing or record.owed or record.only or is_dangerous(record))


def is_deadly_half(record: Record) -> bool:
    return record.half and record.lost > 1


def may_need_trial(record: Record) -> bool:
    """Such a batch is watched while it is lent."""
    return record.lost > 1 and record.strikes >= SURE_STRIKES


def is_sole_suspect(span: Span) -> bool:
    """Whether a death on it could convict a sample."""
    record = span.record
    return record.trial and record.lost > 0 and span.size - record.fillers == 1


def may_be_chance(record: Record) -> bool:
    """Whether no death has pointed at the batch alone, and it has yet to have its last try."""
    return not (record.retried or record.raised) and record.strikes < SURE_STRIKES * record.lost


def patience_s(batch: Span | None) -> float:
    """How long a trainer may take over it before it counts as hung, if it is known to be slow."""
    overruns = batch.record.overruns if batch else 0
    return min(4.0 ** min(overruns, 5), LONGEST_STEP_S) if overruns >= _OVERRUNS else 0.0


def held_size(batch: Span | None) -> float:
    """The size of the offer that was held back. A later failure takes that mark away."""
    if not batch or not batch.record.held or batch.record.lost:
        return 0.0
    return batch.record.held[1]


def survived(span: Span) -> Span:
    """A worker has been through these batches and lives, so they did not kill the others."""
    if span.record.lost:
        span = span.noting(trial=False, fillers=0, rounds=0, proofs=0, retried=False, apart=False)
    return span.noting(
        missing=(), lost=0, strikes=0, counted=0, unlucky=0, spared=False, raised=False, since=0
    )


def scattered(batch: Span, step: int) -> Span:
    """Batches that failed together come back apart, or each would share the culprit's fate."""
    draw = xxhash.xxh64_intdigest(str(batch.start).encode(), step)
    return batch.noting(due=step + 1 + draw % min(max(batch.record.doubts, 1), MAX_FAILURES))


def of_half(record: Record) -> Record:
    """A half shares the deaths of its batch, and must fail `MAX_FAULTS` times itself."""
    doubts = min(record.doubts, MAX_FAILURES - MAX_FAULTS)
    kept = "without", "owed", "missing", "lost", "strikes", "counted", "spared", "raised", "since"
    return Record(
        half=True,
        doubts=doubts,
        shown=record.shown,
        unlucky=record.unlucky,
        **{name: getattr(record, name) for name in kept},
    )


def of_trial(record: Record) -> Record:
    """Like a half, and what the earlier trials have shown goes with it."""
    kept = {name: getattr(record, name) for name in ("rounds", "proofs", "retried")}
    return replace(of_half(record), trial=True, **kept)


class Health:
    """How the workers have lately fared, whatever their batches. It works on a copy of `saved`."""

    def __init__(self, saved: Mapping[str, Any]) -> None:
        self.deaths: int = saved.get("deaths", 0)
        """How many workers have lately died, but for those that a suspect may have killed."""
        self.absent: list[str] = list(saved.get("absent", ()))
        self.failing: dict[str, int | None] = dict(saved.get("failing", {}))
        """For each worker whose last share failed whole, its start. None once another has too."""
        self.trained: bool = saved.get("trained", False)
        """Some batch has been used."""
        self.successes: int = saved.get("successes", 0)
        """How many steps have had one."""
        self._successes_before = self.successes
        self.proven = set[str](saved.get("proven", ()))
        """The members that have had a batch used since they came."""
        self.unfit: list[str] = list(saved.get("unfit", ()))
        """The latest workers that died before they had, and still have not."""
        self.served: dict[str, int] = dict(saved.get("served", {}))
        """How many batches each member has been through under leases that have ended."""
        self.early: int = saved.get("early", 0)
        """By how many the early deaths have lately outnumbered the others."""
        self.verdicts: int = saved.get("verdicts", 0)
        """How often a batch has failed so often that the fault was taken to be its own."""
        self._succeeded: dict[str, bool] = {}
        """Those that have had a batch used in this step, and whether it was their first."""

    @property
    def succeeded(self) -> Collection[str]:
        return self._succeeded

    @property
    def newly_proven(self) -> Collection[str]:
        return [name for name, is_first in self._succeeded.items() if is_first]

    def saved(self) -> dict[str, Any]:
        public = {name: value for name, value in vars(self).items() if not name.startswith("_")}
        return {**public, "proven": sorted(self.proven)}

    def note_success(self, name: str) -> None:
        self.trained, self.successes = True, self._successes_before + 1
        self.failing.pop(name, None)
        self._succeeded.setdefault(name, name not in self.proven)
        if name not in self.proven:
            self.proven.add(name)
            self.unfit = [each for each in self.unfit if each != name]

    def note_no_success(self, name: str, start: int) -> None:
        """One that fails on any data is no witness against some."""
        self.failing[name] = start if self.failing.get(name, start) == start else None

    def note_lease_ended(self, name: str, reached: int, ahead: int) -> bool:
        """Says whether it would be an early death if that was why."""
        self.served[name] = self.served.get(name, 0) + reached
        return self.served[name] < _EARLY_LEASES * ahead

    @property
    def lives_are_short(self) -> bool:
        """A sound batch is then likelier to lose its worker than to be reached."""
        return self.early >= _SPELL

    def looks_broken(self, name: str) -> bool:
        return self.failing.get(name, 0) is None

    def broken(self) -> set[str]:
        return set(filter(self.looks_broken, self.failing))

    def all_look_broken(self) -> bool:
        return bool(self.proven) and all(map(self.looks_broken, self.proven))

    def count_failure(self, batch: Span, name: str, note: Note, size: int) -> tuple[Span, bool]:
        """The batch with this failure, and whether it has now failed enough, on enough workers."""
        record = batch.record
        faults, doubts, excused = record.faults, record.doubts, record.excused
        healthy = self.trained and (record.shown or not self.looks_broken(name))
        if note.samples or (note.faulty and healthy):
            doubts += len(faults) == MAX_FAULTS  # The oldest still counts.
            first = record.successes if faults else self._successes_before
            faults = (*faults, name)[-MAX_FAULTS:]
            shown = len(set(faults)) > 1 and self.successes > first + 1
            batch = batch.noting(successes=first, shown=record.shown or shown)
        else:
            excused = 0 if healthy else (excused + 1) % _LENIENCE
            doubts += not excused
            batch = batch.noting(overflows=record.overflows + 1)
        workers, witnesses = tuple(dict.fromkeys((*record.workers, name)))[:2], min(size, 2)
        batch = batch.noting(faults=faults, doubts=doubts, excused=excused, workers=workers)
        batch = batch.noting(held=None)
        if len(faults) == MAX_FAULTS and len(set(faults)) >= witnesses:
            return batch, True
        return batch, doubts + len(faults) >= MAX_FAILURES and len(workers) >= witnesses

    def waits(
        self, record: Record, step: int, alone: bool, pressing: bool, pace: int, is_last: bool
    ) -> bool:
        """Whether a batch is held back. It is `pressing` once its epoch has no fresh batch left.

        Where a step is a round of `pace` batches, the first two waits count those. If it `is_last`,
        its readers have no fresh batch at all.
        """
        lost, waited = record.lost, step - record.since
        if record.parked or step < record.due or len(record.missing) > (0 if lost else 1):
            return True
        if alone and record.spared:
            return True
        # If it is what ends them early after all, they now get old enough to show that.
        if (
            record.unlucky
            and not is_last
            and waited * pace < min(2**record.unlucky, _PATIENCE_STEPS)
        ):
            return True
        if lost > 1:  # A wave that has shown itself need not be waited for.
            wait_steps = WAIT_STEPS if record.spared and not record.trial else _FIRST_WAIT_STEPS
            return waited * (pace if lost == 2 else 1) < wait_steps
        return lost == 1 and not pressing and (alone or waited * pace < _FIRST_WAIT_STEPS)

    def is_excused(self, record: Record) -> bool:
        """Whether so many others have died too that the batch's own deaths mean little."""
        return not (record.raised or record.owed) and self.deaths - record.counted >= _WAVE

    def strikes_left(self, record: Record) -> int:
        """Until the batch is parked. Other workers' deaths earn it more attempts.

        Each of those does if its own deaths were among many batches, since a preemption easily
        hits a long lease. Otherwise each doubling of them does.
        """
        others, lost = max(self.deaths - record.counted, 0), record.lost - record.unlucky
        attempts = others.bit_length() if record.strikes == SURE_STRIKES * lost else others
        by_count = (_MAX_LOST - record.lost) * SURE_STRIKES
        return min(MAX_STRIKES + SURE_STRIKES * attempts - record.strikes, by_count)

    def count_deaths(
        self,
        spans: Sequence[Span],
        update: Update,
        absent: Collection[str],
        hung: Collection[str],
        step: int,
        seed_of: Callable[[Span], int],
        young: Collection[str] = (),
    ) -> list[Span]:
        """Ends a step. Gives the `spans`, which all miss a worker, with what its fate has shown.

        The deaths of the `young` are early.
        """
        departed, said = set(update.departed), update.farewells
        died = [name for name in dict.fromkeys(update.departed) if said.get(name) != IN_ORDER]
        victims, held, suspects, on_trial = [], Counter[str](), Counter[str](), set[str]()
        for span in spans:
            gone = (name for name in span.record.missing if name in departed)
            victims.append(names := [n for n in gone if n not in said or said[n] == seed_of(span)])
            on_trial.update(names if span.record.trial else ())
            for name in names:
                held[name] += span.count
                suspects[name] += span.count * (span.record.lost > 0)
        strikes = {name: SURE_STRIKES if n <= _FEW_BATCHES else 1 for name, n in held.items()}
        vague = [name for name, count in strikes.items() if count < SURE_STRIKES]
        early = [name for name in vague if name in young]
        self.early //= 1 if (step + 1) % _SPELL_STEPS else 2
        # A trial follows each replacement, so its deaths would make a spell by themselves.
        lead = sum(1 if name in young else -1 for name in vague if name not in on_trial)
        self.early = min(max(self.early + lead, 0), _MOST_EARLY)
        strikes |= dict.fromkeys(early if self.lives_are_short else (), 0)
        # A death on a known suspect is not counted, or two fatal samples would excuse each other.
        unrelated = set(died).difference(
            name
            for span, names in zip(spans, victims, strict=True)
            for name in names
            if span.record.lost * strikes[name] >= SURE_STRIKES
        )
        self.deaths //= 1 if (step + 1) % _MEMORY_STEPS else 2
        self.deaths += len(unrelated)
        self.absent = [name for name in absent if name not in departed]
        still_absent, judged = set(self.absent), []
        for span, names in zip(spans, victims, strict=True):
            record = span.record
            for name in names:
                raised = name in said and name not in self.unfit
                record = self._with_death(record, step, strikes[name], name in unrelated, raised)
                is_sole = span.count == 1 and suspects[name] == (span.record.lost > 0)
                record = replace(
                    record, apart=is_sole and strikes[name] > 0 and name in self.proven
                )
            patient = step - record.since < _PATIENCE_STEPS
            missing = [n for n in record.missing if n in still_absent and (patient or n in hung)]
            since = record.since if missing or record.lost else 0
            judged.append(span.with_record(replace(record, missing=tuple(missing), since=since)))
        self._forget(departed, died)
        self._forget_earlier_runs(update)
        return judged

    def _with_death(
        self, old: Record, step: int, strikes: int, counted: bool, raised: bool
    ) -> Record:
        is_only_cause = old.lost > 0 and self.deaths <= old.counted + counted
        return replace(
            old,
            lost=old.lost + 1,
            strikes=old.strikes + strikes,
            counted=old.counted + counted,
            unlucky=old.unlucky + (not strikes),
            spared=old.spared or raised or is_only_cause,
            raised=old.raised or raised,
            since=step,
            overruns=0,
        )

    def _forget_earlier_runs(self, update: Update) -> None:
        """No update says that their members have departed, and a pool's names never come back."""
        if max(len(self.proven), len(self.failing), len(self.served)) > update.size:
            ranked = {*update.contributors, *update.nonfinite, *update.absent}
            self.served = {name: count for name, count in self.served.items() if name in ranked}
            self.failing = {name: at for name, at in self.failing.items() if name in ranked}
            self.proven &= ranked

    def _forget(self, departed: set[str], died: Sequence[str]) -> None:
        if departed:
            self.failing = {n: at for n, at in self.failing.items() if n not in departed}
            self.served = {n: count for n, count in self.served.items() if n not in departed}
            unfit = (*self.unfit, *(name for name in died if name not in self.proven))
            self.unfit = list(dict.fromkeys(unfit))[-_MAX_UNFIT:]
            self.proven -= departed
