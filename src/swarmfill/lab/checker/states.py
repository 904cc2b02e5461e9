"""Judges the trainers' hashes of their own arrays against the recomputed state."""

from __future__ import annotations

import itertools
import math
import statistics
from collections.abc import Callable, Iterator

from swarmfill.lab import streaming
from swarmfill.lab.checker.findings import Finding, Promise, Unjudged, Violation
from swarmfill.lab.checker.reference import recompute
from swarmfill.lab.history import (
    Applied,
    Committed,
    Corrupted,
    Ended,
    Hashed,
    History,
    Joined,
    Probed,
)
from swarmfill.lab.run import Run
from swarmfill.lab.workload import STREAMING_PARTS

REPAIR_S = 30.0
REPAIR_STEPS = 50
"""A corrupt member that has trained for both this long and this many steps had time to repair."""


def right_states(run: Run) -> Iterator[Finding]:
    """Every hash is that of the recomputed state, but where the lab itself made it wrong."""
    updates = _updates(run)
    probes, rests = _expected(run, updates)
    if beyond := len(run.applied) - len(updates):
        reason = f"no history holds step {len(updates) + 1}, so later states were only compared"
        yield Unjudged(Promise.ONE_HISTORY, reason, "steps that were not recomputed", beyond)
    # Under streaming a worker checks itself, so not even a lone one may pass a flip on.
    trusted_until_s = math.inf if run.histories[0].workload.streaming else _corrupted_alone_s(run)
    for history in (each for each in run.histories if each.defect != "apply"):
        yield from _unrepaired(run, history, lambda step: (probes[step], rests[step]))
        yield from _unhashed(run, history)
        proven, flips_s = False, []
        for record in _evidence(history):
            if isinstance(record, Corrupted):
                flips_s.append(record.at_s)
            elif isinstance(record, Committed):
                proven = False
            elif record.probes == probes.get(record.step, record.probes) and (
                not isinstance(record, Hashed) or record.rest == rests[record.step]
            ):
                if isinstance(record, Hashed):
                    proven, flips_s = True, [each for each in flips_s if each >= record.began_s]
            elif not flips_s and record.at_s < trusted_until_s:
                yield _wrong_state(run, history, record.step, proven)
                break
            elif not flips_s:
                reason = "the lab corrupted the group's only member"
                measure = "steps at which a state was still wrong"
                steps = history.steps_as_member()
                count = sum(each.step >= record.step for each in steps)
                yield Unjudged(Promise.WHOLE_STATE, reason, measure, count, history.host)
                break


def _unhashed(run: Run, history: History) -> Iterator[Unjudged]:
    """Between whole hashes only the probes are checked, so the first and the last matter."""
    if not history.first(Joined):
        return
    hashed_step = max((each.step for each in history.all(Hashed)), default=None)
    steps = [each.step for each in history.steps_as_member()]
    if hashed_step is None:
        reason, measure = "its whole arrays were never hashed", "steps as a member"
        yield Unjudged(Promise.WHOLE_STATE, reason, measure, len(steps), history.host)
    elif history.time_of(Ended) > run.end_s and (since := sum(x > hashed_step for x in steps)):
        reason, measure = "its whole arrays were not hashed at the end", "steps since a hash"
        yield Unjudged(Promise.ONE_HISTORY, reason, measure, since, history.host)


def _unrepaired(
    run: Run, history: History, expected: Callable[[int], tuple[str, str]]
) -> Iterator[Finding]:
    """A corrupt member is found and reloads, given time and enough sound members."""
    for flip, last in zip(history.all(Corrupted)[-1:], history.all(Hashed)[-1:], strict=False):
        if last.began_s > flip.at_s and (last.probes, last.rest) == expected(last.step):
            continue
        later = [x.at_s for x in history.steps_as_member() if flip.at_s < x.at_s <= last.began_s]
        # Under streaming, a part may lie unread until its next sync.
        steps = REPAIR_STEPS + STREAMING_PARTS * history.workload.streaming
        needed = 1 if history.workload.streaming else 2
        if len(later) < steps or later[-1] - later[0] < REPAIR_S:
            reason = "it had too little time to be repaired"
        elif sum(not (x.first(Corrupted) or x.defect) for x in run.members_at(later[-1])) < needed:
            reason = "too few sound members were left to outvote it"
        else:
            message = f"its flipped bit was not repaired in {later[-1] - flip.at_s:.0f} s"
            yield Violation(Promise.ONE_HISTORY, history.host, last.step, message)
            continue
        measure = "steps with a flipped bit"
        yield Unjudged(Promise.ONE_HISTORY, reason, measure, len(later), history.host)


def _evidence(history: History) -> Iterator[Applied | Probed | Hashed | Corrupted | Committed]:
    """What bears on a member's state, in order. A learner's state is not yet vouched for."""
    joined_s, pending = history.time_of(Joined), list[Applied]()
    for record in history.records:
        if isinstance(record, Corrupted | Probed | Hashed):
            yield record
        elif isinstance(record, Applied) and record.probes and record.at_s >= joined_s:
            pending.append(record)
        elif isinstance(record, Committed):
            # A commit that reloads may replay onto a state that it then rejects.
            yield from [record] if record.reloaded else pending
            pending = []


def _wrong_state(run: Run, history: History, step: int, proven: bool) -> Violation:
    if not proven:
        message = "it took part with arrays that are not the group's state"
        return Violation(Promise.WHOLE_STATE, history.host, step, message)
    promise = Promise.DONOR_UNCHANGED if history.host in run.donors else Promise.ONE_HISTORY
    return Violation(promise, history.host, step, "its arrays changed other than by the updates")


def _corrupted_alone_s(run: Run) -> float:
    """A group of one has no second opinion, so its corrupt state becomes the run's."""
    flips_s = (flip.at_s for each in run.histories for flip in each.all(Corrupted))
    for at_s in sorted(flips_s):
        later = (at_s, *(each.time_of(Joined) for each in run.histories))
        for moment_s in (each for each in later if at_s <= each < math.inf):
            members = [each for each in run.members_at(moment_s - 1e-6) if not each.defect]
            if len(members) == 1 and members[0].time_of(Corrupted) <= moment_s:
                return at_s
    return math.inf


def _updates(run: Run) -> list[str]:
    """The digest of each update, from the first until one that no history holds."""
    steps = itertools.takewhile(run.applied.__contains__, itertools.count(1))
    return [statistics.mode(each.update for _, each in run.applied[step]) for step in steps]


def _expected(run: Run, updates: list[str]) -> tuple[dict[int, str], dict[int, str]]:
    """The probes' and the rest's digests by step. Past a step that no history holds, nothing
    can be recomputed, and what most trainers found stands in."""
    hashed = [record for history in run.histories for record in history.all(Hashed)]
    workload = run.histories[0].workload
    digests = streaming.recompute if workload.streaming else recompute
    probes, rests = digests(workload, updates, {each.step for each in hashed})
    for step, appliers in run.applied.items():
        if step not in probes:
            probes[step] = statistics.mode([x.probes for _, x in appliers if x.probes] or [""])
    rest_changes = workload.dense or workload.streaming
    for record in hashed:
        probes.setdefault(record.step, record.probes)
        if record.step not in rests:
            peers = (each.rest for each in hashed if each.step == record.step or not rest_changes)
            rests[record.step] = statistics.mode(peers)
    return probes, rests
