"""A sampler for workers that step alone: each gets a lease, and reports how far it has come.

`Lender` is the replicated side, and runs in `apply`. `Borrower` is one trainer's side.
"""

from __future__ import annotations

import contextlib
import itertools
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.worker import blame
from swarmfill.worker.blame import Case
from swarmfill.worker.carrying import Ledger
from swarmfill.worker.leases import Lease
from swarmfill.worker.results import Update
from swarmfill.worker.sampler import Sampler

_FULL_BYTES = MAX_NOTE_BYTES // 4
"""Of notes. One more of the longest still fits a report."""


class Report(NamedTuple):
    lease: int = -1
    reached: int = 0
    """How many batches of the lease the worker has been through."""
    notes: bytes = b""
    """For those that it did not train on."""
    stuck_on: int = -1
    """The start of the batch over which its trainer is taking far too long."""


class Checkers(NamedTuple):
    """The workers that may get a batch from which another's offer was too large."""

    usual: Collection[str] = ()
    last: Collection[str] = ()
    """Once the batch's epoch has no fresh one left."""


class Lender:
    def __init__(self, sampler: Sampler) -> None:
        self._sampler = sampler

    @property
    def holders(self) -> Collection[str]:
        return list(self._sampler.state["leases"])

    def lease(self, name: str) -> Lease:
        entry = self._sampler.state["leases"].get(name)
        return Lease.of(entry) if entry else Lease()

    def lapsed(self, update: Update) -> set[str]:
        """The holders that have gone, or are not of this run."""
        return set(self.holders) - staying(update)

    def trained(self, lease: Lease, report: Report) -> dict[int, Case]:
        """By their places in the lease, the batches whose gradients a report newly tells of.

        Each is `without` the samples that `settle` counts as skipped for that report.
        """
        notes, count = blame.decode_notes(report.notes), max(report.reached - lease.first, 0)
        cases = enumerate(lease.cases[:count], lease.first)
        return {
            at: {**case, "without": case["without"] + self._sampler.banned_in(case)}
            for at, case in cases
            if at not in notes and not self._sampler.is_empty(case)
        }

    def settle(
        self,
        update: Update,
        reports: Mapping[str, Report],
        *,
        ending: Collection[str] = (),
        hung: Collection[str] = (),
        failed: Collection[str] = (),
        unsent: Sequence[Case] = (),
        ruined: Mapping[str, Sequence[Case]] | None = None,
        held: Mapping[str, float] | None = None,
    ) -> None:
        """Marks what was reported as used, unless its worker has `failed`.

        The leases of `ending` are taken back, and so are those that have lapsed. What a worker
        held when it died or `hung` may be to blame. Of the batches that were reported earlier,
        those that are `unsent` come back, and so do those on which a worker `ruined` its weights.
        What the `held` report comes back too, with no blame, and is marked with their sizes.
        """
        ending, silent = {*ending, *self.lapsed(update)}, {*hung, *update.absent, *update.departed}
        shares: list[dict[int, Case]] = []
        reported: dict[str, int] = {}
        absent = {n: -1 for n in self._sampler.state["record"]["absent"] if n in silent}
        notes, rest = {}, list(unsent)
        with self._changing() as leases:
            for name, lease in list(leases.items()):
                report = reports.get(name, Report())
                if report.lease == lease.number and (count := report.reached - lease.first) > 0:
                    share = dict(enumerate(lease.cases[:count], lease.first))
                    if held and name in held:
                        trained = [share.pop(at) for at in self.trained(lease, report)]
                        blame.mark_held(trained, name, held[name])
                        rest += trained
                    reported[name], notes[len(shares)] = len(shares), report.notes
                    shares.append(share)
                    leases[name] = lease = Lease(lease.number, report.reached, lease.cases[count:])
                if name in ending:
                    del leases[name]
                    for case in lease.cases:
                        case["overruns"] += case["start"] == report.stuck_on
                    if name in silent:
                        absent[name] = len(shares)
                        # One that hangs has told which batch it is on.
                        known = name in hung and report.lease == lease.number
                        count = 1 if known else len(lease.cases)
                        shares.append(dict(enumerate(lease.cases[:count])))
                        rest += lease.cases[count:]
                    else:
                        rest += lease.cases
            used = {name: at for name, at in reported.items() if name not in failed}
            spoiled = {at: name for name, at in reported.items() if name in failed}
            for name, cases in (ruined or {}).items():
                spoiled[len(shares)] = name
                shares.append(dict(enumerate(cases)))
            # Each share stands in for a rank, so that it is judged like one of a step.
            outcome = Update(
                *(update.step, tuple(used), update.weight, b""),
                ranks=tuple(used.values()),
                size=update.size,
                nonfinite=tuple(spoiled.values()),
                nonfinite_ranks=tuple(spoiled),
                declared=tuple(spoiled.values()),
                notes=notes,
                absent=absent,
                departed=update.departed,
                farewells=update.farewells,
            )
            leased = [case for each in leases.values() for case in each.cases]
            self._sampler.account(outcome, shares, rest, hung=hung, leased=leased)
            if update.size - len(update.departed) == 1:
                # Without a report, it has most likely been through such a batch already.
                ahead = (each.cases for name, each in leases.items() if name in reports)
                self._sampler.spare_lent(itertools.chain(*ahead))

    def adopt(self, name: str, lease: int, reached: int, unused: Collection[int]) -> None:
        """That worker's own weights become the group's, with all that it had trained on.

        It had been through so many batches of that lease, but for those at the `unused` places.
        """
        if (held := self.lease(name)).number != lease or lease < 0:
            return
        with self._changing() as leases:
            rest = []
            for at, case in enumerate(held.cases, held.first):
                if at >= reached or at in unused:
                    rest.append(case)
                else:
                    self._sampler.count_banned(case)
            state = self._sampler.state
            state["returned"] = sorted([*state["returned"], *rest], key=lambda case: case["start"])
            state["owed"].pop(name, None)
            del leases[name]

    def lend(
        self,
        update: Update,
        names: Collection[str],
        least: int,
        most: int,
        checkers: Checkers | None = None,
    ) -> None:
        """Each of them that holds fewer than `least` batches gets `most`, or a fair share."""
        with self._changing() as leases:
            held = {
                name: leases.setdefault(name, Lease(update.step))
                for name in names
                if name not in update.departed
            }
            wants = {
                n: most - len(each.cases) for n, each in held.items() if len(each.cases) < least
            }
            size = max(update.size - len(update.departed), 1)
            checks = self._draw_held(size, wants, checkers or Checkers(names, names))
            wants = {name: count - len(checks[name]) for name, count in wants.items()}
            witnesses = self._witnesses(update)
            risky = sum(count for name, count in wants.items() if name in witnesses)
            cases = self._sampler.draw(sum(wants.values()), size, risky)
            for name, hand in _divided(cases, wants, witnesses).items():
                leases[name] = held[name]._replace(cases=(*held[name].cases, *checks[name], *hand))

    def _draw_held(
        self, size: int, wants: Mapping[str, int], checkers: Checkers
    ) -> dict[str, list[Case]]:
        """A batch that was held waits for a checker, and for another worker if there is one."""
        hands: dict[str, list[Case]] = {name: [] for name in wants}

        def takes(case: Case, pressing: bool) -> bool:
            allowed = set(checkers.last if pressing else checkers.usual)
            allowed = allowed - {case["held"][0]} or allowed
            free = [n for n, hand in hands.items() if n in allowed and len(hand) < wants[n]]
            if free:
                hands[min(free, key=lambda name: len(hands[name]))].append(case)
            return bool(free)

        self._sampler.draw_held(size, takes)
        return hands

    def _witnesses(self, update: Update) -> set[str]:
        """Who may get a batch that has lost a worker. A newcomer may be one that dies on any."""
        record = self._sampler.state["record"]
        present = {*update.contributors, *update.nonfinite} - {*update.departed, *record["absent"]}
        likely = present.intersection(record["proven"]) or present.difference(record["unfit"])
        return likely or {*update.contributors, *update.nonfinite}

    @contextlib.contextmanager
    def _changing(self) -> Iterator[dict[str, Lease]]:
        """The trainer may ask for the epoch meanwhile, and must not miss a batch on the move."""
        sampler, state = self._sampler, self._sampler.state
        state["open"] = sampler.first_open()
        leases = {name: Lease.of(entry) for name, entry in state["leases"].items()}
        yield leases
        state["leases"] = {name: lease.entry() for name, lease in leases.items()}
        out = itertools.chain(state["returned"], *(lease.cases for lease in leases.values()))
        starts = itertools.chain((case["start"] for case in out), Ledger(state).starts())
        state["open"] = min(starts, default=state["next"])


def staying(update: Update) -> set[str]:
    """The workers that had a rank in this step, and have not gone."""
    return {*update.contributors, *update.nonfinite, *update.absent} - {*update.departed}


def _divided(
    cases: Sequence[Case], wants: Mapping[str, int], witnesses: Collection[str]
) -> dict[str, list[Case]]:
    """Batches that have failed go apart, and to other workers, so that the culprit shows."""
    hands: dict[str, list[Case]] = {name: [] for name in wants}
    fresh = []
    for case in sorted(cases, key=lambda case: not case["lost"]):
        if case == blame.new_case(case["start"], case["stop"]):
            fresh.append(case)
        else:
            tried = [*case["workers"], *case["faults"]]
            free = [name for name, hand in hands.items() if len(hand) < wants[name]]
            free = [name for name in free if name in witnesses or not case["lost"]]
            hands[min(free, key=lambda name: (tried.count(name), len(hands[name])))].append(case)
    for hand in hands.values():  # A round waits for a slow batch only while it is in hand.
        hand.sort(key=lambda case: (not blame.patience_s(case), case["start"]))
    start = 0
    for place, name in enumerate(sorted(wants, key=lambda name: wants[name] - len(hands[name]))):
        even = -((start - len(fresh)) // (len(wants) - place))
        count = min(wants[name] - len(hands[name]), even)
        hands[name] += fresh[start : start + count]
        start += count
    return hands


class Borrower:
    """While it holds a lease, `Sampler.batch` gives that lease's batches. It needs no sampler."""

    def __init__(self, sampler: Sampler | None) -> None:
        self._sampler = sampler
        self.close()

    def close(self) -> None:
        self._lease, self.reached = Lease(), 0
        self._notes: dict[int, bytes] = {}
        if self._sampler:
            self._sampler.lease, self._sampler.in_hand = None, 0

    def holds(self, lease: Lease) -> bool:
        return lease.number == self._lease.number

    @property
    def in_hand(self) -> Case | None:
        return self._lease.case(self.reached)

    @property
    def has_begun(self) -> bool:
        """Whether it has been through any batch of its lease."""
        return self.reached > 0

    def take(self, lease: Lease, anew: bool = False) -> None:
        if anew or not self.holds(lease):
            self.reached, self._notes = lease.first, {}
        self._lease = lease
        self._notes = {at: note for at, note in self._notes.items() if at >= lease.first}
        if self._sampler:
            self._sampler.lease, self._sampler.in_hand = lease, self.reached

    def put_back(self, faulty: bool, samples: Sequence[int] = ()) -> None:
        if self.in_hand:
            self._notes[self.reached] = Sampler.put_back(
                self.reached, faulty=faulty, samples=samples
            )

    def step(self) -> bool:
        """Moves past the batch in hand. False if there was none."""
        had_one = self.in_hand is not None
        self.reached += had_one
        if self._sampler:
            self._sampler.in_hand = self.reached
        return had_one

    @property
    def full(self) -> bool:
        """A report has no room for another batch that is put back."""
        return sum(map(len, self._notes.values())) > _FULL_BYTES

    @property
    def progress(self) -> tuple[int, int, list[int]]:
        """For `Lender.adopt`."""
        return self._lease.number, self.reached, list(self._notes)

    def report(self) -> Report:
        notes = b""
        for at, note in self._notes.items():
            if len(notes) > _FULL_BYTES:
                return Report(self._lease.number, at, notes)
            notes += note
        return Report(self._lease.number, self.reached, notes)
