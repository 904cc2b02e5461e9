"""Hands out samples so that each is trained on once an epoch, whoever comes and goes."""

from __future__ import annotations

import copy
import functools
import itertools
import logging
import operator
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import xxhash

from swarmfill.errors import ConfigError
from swarmfill.state import restoring
from swarmfill.worker import blame, resuming
from swarmfill.worker.bans import Bans
from swarmfill.worker.blame import Case, Note
from swarmfill.worker.leases import Lease, packed
from swarmfill.worker.results import Update
from swarmfill.worker.shuffle import shuffled

log = logging.getLogger(__name__)

_LEAST_HALF = 2
"""BatchNorm refuses a batch of one."""


class Batch(list[int]):
    """A batch's indices."""

    epoch = 0
    """The one that it belongs to, from 0."""
    seed = 0
    """32 bits for its random augmentation, which are the same whoever gets it."""

    def like(self, indices: Sequence[int]) -> Batch:
        """Other indices, with this epoch and seed."""
        batch = Batch(indices)
        batch.epoch, batch.seed = self.epoch, self.seed
        return batch


class Sampler:
    """Put `state` in the replicated state, and call `advance` in `apply`.

    The orders of all epochs lie end to end, and a batch is a range of positions in them. A share is
    the `inner_steps` batches that one worker trains on for one step of the group. A batch that was
    not used is handed out again.
    """

    def __init__(
        self,
        length: int,
        batch_size: int = 1,
        *,
        epochs: int | None = 1,
        shuffle: bool = True,
        seed: int = 0,
        inner_steps: int = 1,
    ) -> None:
        self.length = _whole("length", length)
        self._settings: dict[str, Any] = {
            "length": self.length,
            "batch_size": _whole("batch_size", batch_size),
            "epochs": None if epochs is None else _whole("epochs", epochs),
            "shuffle": bool(shuffle),
            "seed": _whole("seed", seed, least=0),
            "inner_steps": _whole("inner_steps", inner_steps),
        }
        self._named = self._settings
        self.state = resuming.first_state(self._settings)
        """Plain values only. A join loads it in place, settings included."""
        self.lease: Lease | None = None
        """This worker's, under DiLoCo. Its batches then come from there, whatever its rank."""
        self.reads = 0
        """How often the program has asked for its batch. It is not replicated."""
        self.in_hand = 0
        """The place in that lease of the batch that the coming `commit` is for."""
        self.shown: tuple[int, Sampler] | None = None
        """A thread, and the copy whose progress it is told, while another thread advances this."""
        restoring.register(self)

    def batch(self, rank: int, size: int, inner_step: int | None = None) -> Batch:
        """The indices to train on in the coming step. Empty if there is none for this worker."""
        self._require_length(self.state)
        self._name_replaced()
        inner_step = self._asked_for(inner_step)
        if self.lease:
            return self._indices(case) if (case := self.lease.case(inner_step)) else Batch()
        if not 0 <= rank < size:
            raise ValueError(f"There is no rank {rank} among {size} workers.")
        if not 0 <= inner_step < self.state["inner_steps"]:
            raise ValueError(f"A step has {self.state['inner_steps']} batches, not {inner_step}.")
        case = self._case(self._ready(size), self._turn(rank, size) + inner_step)
        return self._indices(case) if case and not self._barring()(case) else Batch()

    @staticmethod
    def put_back(
        inner_step: int = 0, *, faulty: bool = False, samples: Sequence[int] = ()
    ) -> bytes:
        """A `note` for `commit`, which says that its gradient leaves this batch out.

        `faulty` blames the batch, and `samples` only those of its indices. Notes can be joined.
        """
        return blame.encode_note(inner_step, faulty or len(samples) > 0, samples)

    def advance(self, update: Update, *, applied: bool = True) -> int:
        """Call it once for each update, in `apply`, with `applied=False` if that skipped it.

        Gives the number of overflows that it now knows to have been a bad batch's doing.
        """
        self._require_length(self.state)
        shares = self._deal(update.size)
        free = {case["start"] for case in self._withdraw([*itertools.chain(*shares)])}
        dealt = [{at: c for at, c in enumerate(each) if c["start"] in free} for each in shares]
        return self.account(update, dealt, applied=applied)

    def forecast(self, rank: int, size: int, inner_step: int | None = None) -> Iterator[Batch]:
        """For prefetching: this batch and the next ones, if nobody comes, goes or misses a step."""
        inner_step = self._asked_for(inner_step)
        if self.lease:
            serials = itertools.count(inner_step)
            return itertools.takewhile(bool, (self.batch(rank, size, at) for at in serials))
        return copy.deepcopy(self)._play(rank, size, inner_step)

    @property
    def done(self) -> bool:
        """Every epoch is complete."""
        shown = self._shown()
        return not shown._exists(shown.first_open())

    @property
    def epoch(self) -> int:
        """How many epochs are complete."""
        shown = self._shown()
        return int(shown.state["epochs"] if shown.done else shown.first_open() // self.length)

    @property
    def skipped(self) -> int:
        """How many samples were given up, counted once for each epoch that went without them."""
        return int(self._shown().state["skipped"])

    def state_dict(self) -> dict[str, Any]:
        return copy.deepcopy({**self.state, "returned": packed(self.state["returned"])})

    def load_state_dict(self, state_dict: Mapping[str, Any]) -> None:
        self._require_length(state_dict)
        self.shown = None
        self.state.update(resuming.migrated(state_dict, self._settings["seed"]))

    def resumed(self, saved: Mapping[str, Any]) -> dict[str, Any]:
        """For a restore: the state that goes on from `saved` under this sampler's settings."""
        return resuming.resumed(saved, self._settings)

    def _asked_for(self, inner_step: int | None) -> int:
        self.reads += 1
        return self.in_hand if inner_step is None else inner_step

    def _shown(self) -> Sampler:
        shown = self.shown
        return shown[1] if shown and shown[0] == threading.get_ident() else self

    # Dealing. A `Lender` uses the first five.

    def draw(self, count: int, size: int, risky: int) -> list[Case]:
        """Takes out up to so many of the next batches, which `account` must be given later.

        At most `risky` of them have lost a worker.
        """
        drawn, end = list[Case](), self.state["next"] + self.length
        while len(drawn) < count and self.state["next"] <= end:  # Some may have been barred.
            ready = [case for case in self._ready(size, drawn) if not blame.held_size(case)]
            left = risky - sum(case["lost"] > 0 for case in drawn)
            extra = {case["start"] for case in [each for each in ready if each["lost"]][left:]}
            ready = [case for case in ready if case["start"] not in extra]
            cases = list(filter(None, (self._case(ready, at) for at in range(count - len(drawn)))))
            if not cases:
                break
            drawn += self._withdraw(cases, drawn)
        return drawn

    def draw_held(self, size: int, takes: Callable[[Case, bool], bool]) -> None:
        """Takes out each held batch that is wanted. `takes` is also told if it is pressing."""
        if any(map(blame.held_size, self.state["returned"])):
            held = filter(blame.held_size, self._ready(size))
            self._withdraw([case for case in held if takes(case, self._is_pressing(case))])

    def account(
        self,
        update: Update,
        shares: Sequence[Mapping[int, Case]],
        untouched: Iterable[Case] = (),
        applied: bool = True,
        hung: Collection[str] = (),
        leased: Sequence[Case] = (),
    ) -> int:
        """For each rank's share, by inner step, takes back what was not used. Like `advance`.

        A batch that is `leased` again may still be blamed for the death of its earlier holder.
        """
        state, outcomes, overflows = self.state, _outcomes(update, applied), 0
        cases = {case["start"]: case for case in (*state["returned"], *untouched)}
        for rank, share in enumerate(shares):
            for case, convicting in self._unused(update, rank, share, outcomes.get(rank)):
                rest = self._convict(case, convicting) if convicting else [case]
                overflows = overflows if rest else max(overflows, case["doubts"])
                cases |= {each["start"]: each for each in rest}
        self._settle(cases, update, sum(map(len, shares)), hung, leased)
        state["steps"] += 1
        return overflows

    def first_open(self) -> int:
        """The first position that has yet to be used."""
        state = self.state
        if state["open"] is not None:
            return int(state["open"])
        return int(state["returned"][0]["start"] if state["returned"] else state["next"])

    def is_empty(self, case: Case) -> bool:
        """Whether all of its samples have been given up."""
        return bool(self._left_out(case)) and not self._indices(case)

    def _withdraw(self, dealt: Sequence[Case], drawn: Sequence[Case] = ()) -> list[Case]:
        """Those that are barred stay behind."""
        state, is_barred = self.state, self._barring(drawn)
        free = {c["start"]: c for c in dealt if not is_barred(c)}
        kept = {c["start"]: c for c in (*state["returned"], *dealt) if c["start"] not in free}
        state["returned"] = [kept[start] for start in sorted(kept)]
        state["next"] = max([state["next"], *(case["stop"] for case in dealt)])
        return list(free.values())

    def _deal(self, size: int) -> list[list[Case]]:
        """Each rank's share."""
        ready, count = self._ready(size), self.state["inner_steps"]
        turns = (self._turn(rank, size) for rank in range(size))
        shares = ((self._case(ready, at) for at in range(turn, turn + count)) for turn in turns)
        return [list(filter(None, share)) for share in shares]

    def _turn(self, rank: int, size: int) -> int:
        """Where its share begins. The deal turns, or a slow rank would get its own for ever."""
        return int((rank + self.state["steps"]) % size * self.state["inner_steps"])

    def _ready(self, size: int, drawn: Sequence[Case] = ()) -> list[Case]:
        record, step, is_barred = self.state["record"], self.state["steps"], self._barring(drawn)
        leased = self.state["open"] is not None  # A lease is kept until its worker has gone.
        batches = self.state["inner_steps"] if leased else 1
        ready = [
            case
            for case in self.state["returned"]
            if self._exists(case["start"])
            and not blame.waits(record, case, step, size, self._is_pressing(case), batches)
            and (leased or not blame.awaits_farewell(record, case, size))
            and not is_barred(case)
            and not (case["raised"] and self._is_lent_in_another_epoch(case, drawn))
        ]
        return self._with_one_half(ready, drawn)

    def _is_lent_in_another_epoch(self, case: Case, drawn: Sequence[Case]) -> bool:
        """Whether any of its samples is. The two batches could end two workers at once."""
        leased = (each for entry in self.state["leases"].values() for each in Lease.of(entry).cases)
        return self._recurs(case, itertools.chain(drawn, leased))

    def _recurs(self, case: Case, among: Iterable[Case]) -> bool:
        """Whether any of those is another epoch's, and has one of its samples."""
        epoch, samples = case["start"] // self.length, set(self._indices(case))
        others = (each for each in among if each["start"] // self.length != epoch)
        return any(not samples.isdisjoint(self._indices(each)) for each in others)

    def _with_one_half(self, ready: list[Case], drawn: Sequence[Case]) -> list[Case]:
        """Halves that were tried at once could end every worker that is left."""
        if not (halves := list(filter(blame.is_deadly_half, ready))):
            return ready
        leased = (case for each in self.state["leases"].values() for case in Lease.of(each).cases)
        missed = (case for case in self.state["returned"] if case["missing"])
        is_out = any(map(blame.is_deadly_half, itertools.chain(drawn, leased, missed)))
        return [case for case in ready if case not in halves[not is_out :]]

    def _case(self, ready: Sequence[Case], number: int) -> Case | None:
        """The batches of a step are those that are `ready` again, and then fresh ones."""
        if number < len(ready):
            return ready[number]
        number, size = number - len(ready), self.state["batch_size"]
        epoch, place = divmod(self.state["next"], self.length)
        if number >= (left := -(-(self.length - place) // size)):
            later, number = divmod(number - left, -(-self.length // size))
            epoch, place = epoch + 1 + later, 0
        start = epoch * self.length + place + number * size
        stop = min(start + size, (epoch + 1) * self.length)
        return blame.new_case(start, stop) if self._exists(start) else None

    def _play(self, rank: int, size: int, inner_step: int) -> Iterator[Batch]:
        state = self.state
        while indices := self.batch(rank, size, inner_step):
            yield indices
            inner_step = (inner_step + 1) % state["inner_steps"]
            if not inner_step:
                dealt = {c["start"]: c["stop"] for share in self._deal(size) for c in share}
                state["returned"] = [c for c in state["returned"] if c["start"] not in dealt]
                state["next"] = max(state["next"], *dealt.values())
                state["steps"] += 1

    def _left_out(self, case: Case) -> set[int]:
        return {*case["without"], *Bans(self.state).at(case["start"])}

    def _indices(self, case: Case) -> Batch:
        left_out = self._left_out(case)
        batch = Batch(index for index in self._order(case) if index not in left_out)
        batch.epoch = case["start"] // self.length
        batch.seed = self._seed(case)
        return batch

    def _seed(self, case: Case) -> int:
        return xxhash.xxh32_intdigest(f"{self.state['seed']} {case['start']}".encode())

    def _order(self, case: Case) -> Sequence[int]:
        state, (epoch, start) = self.state, divmod(case["start"], self.length)
        earlier = (order for end, *order in state["orders"] if epoch < end)
        shuffle, seed = next(earlier, (state["shuffle"], state["seed"]))
        stop = start + case["stop"] - case["start"]
        return (
            shuffled(start, stop, self.length, f"{seed} {epoch}") if shuffle else range(start, stop)
        )

    def _exists(self, position: int) -> bool:
        return self.state["epochs"] is None or position < self.state["epochs"] * self.length

    def _barring(self, drawn: Sequence[Case] = ()) -> Callable[[Case], bool]:
        """Tells the batches that have a sample of an earlier epoch's that may be killing workers.

        Those would cost more workers before the verdict. A batch on which one has raised an
        exception bars them while it is lent too.
        """
        suspects = list(filter(blame.is_suspect, self.state["returned"]))
        lent = itertools.chain(drawn, *(each["batches"] for each in self.state["leases"].values()))
        suspects += (case for case in lent if not isinstance(case, list) and case["raised"])

        @functools.cache
        def samples_before(epoch: int) -> set[int]:
            earlier = (case for case in suspects if case["start"] < epoch * self.length)
            return {index for case in earlier for index in self._indices(case)}

        def is_barred(case: Case) -> bool:
            samples = samples_before(case["start"] // self.length) if suspects else None
            return bool(samples and not samples.isdisjoint(self._indices(case)))

        return is_barred

    def _is_pressing(self, case: Case) -> bool:
        return bool(case["start"] // self.length < self.state["next"] // self.length)

    # Batches that were not used.

    def _unused(
        self, update: Update, rank: int, share: Mapping[int, Case], outcome: _Outcome | None
    ) -> Iterator[tuple[Case, Note | None]]:
        """Those of one share, each with the note that convicts it, if one does."""
        record, step = self.state["record"], self.state["steps"]
        if outcome is None or outcome.absent:
            for case in share.values():
                if outcome:
                    blame.note_absence(record, case, outcome.name, step)
                yield case, None
            return
        notes, used, failed = blame.decode_notes(update.notes.get(rank, b"")), [], []
        for inner_step, case in share.items():
            if (note := notes.get(inner_step, outcome.failure)) and self._indices(case):
                failed.append((case, note))
            else:
                used.append(case)
                self.count_banned(case)
                # A batch from before the trial must still be counted without them.
                if self.state["spared"] and Bans(self.state).on_trial(self.first_open()):
                    Bans(self.state).acquit(self._on_trial(case))
        blame.note_share(record, outcome.name, used, [case for case, _ in failed])
        for case, note in failed:
            convicted = blame.note_failure(record, case, outcome.name, note, update.size)
            if note is outcome.failure and (len(share) > 1 or rank in update.ranks):
                blame.scatter(case, step)
            yield case, note if convicted else None

    def _settle(
        self,
        cases: dict[int, Case],
        update: Update,
        dealt: int,
        hung: Collection[str],
        leased: Sequence[Case],
    ) -> None:
        """Keeps the batches that are still out, unless workers have been dying on them."""
        state, record = self.state, self.state["record"]
        terms = update, state["steps"], dealt, hung, self._seed
        awaited = (case for case in leased if case["missing"])
        for case in (hit := blame.note_departures(record, [*cases.values(), *awaited], *terms)):
            tried = Bans(state).tried(case["start"])
            if again := tried and sorted(tried.intersection(self._order(case))):
                log.warning("Another worker died on these samples, so they stay out: %s", again)
                Bans(state).ban(again)
        for case in list(cases.values()):
            cases |= {half["start"]: half for half in self._halves_to_try(case, case in hit)}
        fatal = [cases.pop(at) for at in sorted(cases) if self._is_fatal(cases[at], update, leased)]
        for case in fatal:
            self._ban(case)
        blame.note_fatal(record, fatal)
        state["returned"] = [cases[at] for at in sorted(cases)]
        Bans(state).note_company(update.size - len({*update.absent, *update.departed}))

    def _convict(self, case: Case, note: Note) -> list[Case]:
        """Gives up as little of it as it can, and gives what is to be tried again."""
        indices = self._indices(case)
        named = [index for index in indices if index in note.samples]
        where = " and ".join(case["workers"])
        if 0 < len(named) < len(indices):
            self._skip(named, f"which failed on {where}")
            return [
                {**blame.new_case(case["start"], case["stop"]), "without": case["without"] + named}
            ]
        # A program whose batches are all full may rely on that, and would crash on a half.
        if not named and self.length % self.state["batch_size"] and (halves := self._halves(case)):
            return halves
        self._skip(indices, f"whose batch failed on {where}")
        self.count_banned(case)
        return []

    def _halves(self, case: Case) -> list[Case]:
        start, stop = case["start"], case["stop"]
        middle = (start + stop) // 2
        if middle - start < _LEAST_HALF:
            return []
        return [blame.part_of(case, start, middle), blame.part_of(case, middle, stop)]

    def _halves_to_try(self, case: Case, hit: bool) -> list[Case]:
        """A batch that is too large for the memory may fit in halves.

        A program may need full batches, though. Two preemptions often hit the same one of a long
        lease, so that is cut only in place of a verdict, and its halves get one try each.
        """
        convicted = blame.is_convicted(self.state["record"], case)
        if self.state["open"] is None or case["among"] == 1:
            return self._halves(case) if hit and case["lost"] > 1 and not convicted else []
        halves = self._halves(case) if convicted and not case["half"] else []
        return [{**half, "reprieved_at": case["lost"]} for half in halves]

    def _is_fatal(self, case: Case, update: Update, leased: Sequence[Case]) -> bool:
        """A verdict cannot wait for company if the last worker holds one of its samples already."""
        state, size = self.state, update.size
        if case["raised"] and size - len(update.departed) == 1 and self._recurs(case, leased):
            return True
        return blame.is_fatal(state["record"], case, state["steps"], size, self._is_pressing(case))

    def _ban(self, case: Case) -> None:
        """For the later epochs too, or it would cost as many workers in each."""
        indices, bans = self._indices(case), Bans(self.state)
        convicted = blame.is_convicted(self.state["record"], case)
        until = "for the rest of the run" + ("" if convicted else " unless a worker joins")
        self.count_banned(case)
        self._skip(indices, f"{until}, since {case['lost']} workers died on them")
        (bans.ban if convicted else bans.spare)(indices)

    def spare_lent(self, cases: Iterable[Case]) -> None:
        """Empties those of the last worker's batches on which another has raised an exception.

        They were lent while it had company. Their samples are counted when they are reported.
        """
        for case in cases:
            if case["raised"] and (indices := self._indices(case)):
                log.warning("The last worker leaves out samples that ended another: %s", indices)
                Bans(self.state).spare(indices)

    def _on_trial(self, case: Case) -> list[int]:
        tried = Bans(self.state).on_trial(case["start"])
        return sorted(tried.intersection(self._indices(case))) if tried else []

    def banned_in(self, case: Case) -> list[int]:
        """Those of its samples that it leaves out, and that have yet to be counted as skipped."""
        banned = self._left_out(case).difference(case["without"])
        return sorted(banned.intersection(self._order(case))) if banned else []

    def count_banned(self, case: Case) -> None:
        self.state["skipped"] += len(self.banned_in(case))

    def _skip(self, indices: list[int], why: str) -> None:
        if indices:
            self.state["skipped"] += len(indices)
            log.warning("Skipped %d samples, %s: %s", len(indices), why, indices)

    def _name_replaced(self) -> None:
        """A join has loaded the run's settings over this worker's."""
        if (theirs := self.state["made_with"]) != self._named:
            self._named = dict(theirs)
            for name, own in self._settings.items():
                if theirs[name] != own:
                    text = "This worker's sampler has %s = %s, and takes on the run's %s."
                    log.warning(text, name, own, theirs[name])

    def _require_length(self, state: Mapping[str, Any]) -> None:
        if state["length"] != self.length:
            raise ConfigError(
                f"This worker's data set has {self.length:,} samples, and the run's has "
                f"{state['length']:,}. No sample was taken. Give every worker the same data set."
            )


class _Outcome(NamedTuple):
    """What became of one worker's gradient."""

    name: str
    failure: Note | None = None
    """Why it was not used. It stands for each batch that has no note of its own."""
    absent: bool = False


def _outcomes(update: Update, applied: bool) -> dict[int, _Outcome]:
    """By rank. None is there for a gradient that was left out for its worker's own fault."""
    found = {rank: _Outcome(name, absent=True) for name, rank in update.absent.items()}
    for rank, name in zip(update.ranks, update.contributors, strict=False):
        found[rank] = _Outcome(name, None if applied else Note(faulty=False))
    for rank, name in zip(update.nonfinite_ranks, update.nonfinite, strict=True):
        found[rank] = _Outcome(name, Note(faulty=name not in update.declared))
    return found


def _whole(name: str, value: int, least: int = 1) -> int:
    if not (hasattr(value, "__index__") and least <= value < 1 << 63):
        raise ConfigError(f"{name} must be a whole number from {least} to 2**63 - 1, not {value!r}")
    return operator.index(value)
