"""Judges the sequence of steps: who contributed, what was applied, and who held a rank."""

from __future__ import annotations

import statistics
from collections import Counter
from collections.abc import Iterator

from swarmfill.lab.checker.findings import Finding, Promise, Unjudged, Violation
from swarmfill.lab.history import Applied, Called, Committed, Ended, History, Joined, Offered
from swarmfill.lab.run import Run
from swarmfill.lab.workload import Gradients

LINGER_S = 15.0
LINGER_STEPS = 10
"""A dead member's rank is gone once the group has trained for both this long and these steps."""


def one_history(run: Run) -> Iterator[Finding]:
    """All who applied a step applied the same update, from the same contributors."""
    if not run.applied:
        yield Unjudged(Promise.ONE_HISTORY, "the group never trained", "steps made", 0)
    for step, appliers in run.applied.items():
        usual = statistics.mode((each.update, each.contributors) for _, each in appliers)
        for history, record in appliers:
            if (record.update, record.contributors) != usual:
                message = "it applied a different update than the others"
                yield Violation(Promise.ONE_HISTORY, history.host, step, message)


def right_updates(run: Run) -> Iterator[Violation]:
    """Each update is the reduction of its contributors' gradients on the step before, once each."""
    gradients = Gradients(run.histories[0].workload)
    for step, appliers in run.applied.items():
        for update, names, weight in {(x.update, x.contributors, x.weight) for _, x in appliers}:
            if len(set(names)) != len(names) or weight != len(names):
                message = f"the update has weight {weight:g}, from {', '.join(names)}"
                yield Violation(Promise.ONE_HISTORY, None, step, message)
            elif update != gradients.update_digest(names, step):
                message = "the update is not the reduction of its contributors' gradients"
                yield Violation(Promise.ONE_HISTORY, None, step, message)


def unbroken_sequences(run: Run) -> Iterator[Violation]:
    """Each update meets the state of the step before, and only a reload skips a member's steps."""
    for history in run.histories:
        promise = Promise.DONOR_UNCHANGED if history.host in run.donors else Promise.ONE_HISTORY
        step = None
        for record in history.records:
            if isinstance(record, Joined):
                step = record.step
            elif isinstance(record, Applied):
                if record.held != record.step - 1:
                    message = f"the update was applied to the state of step {record.held}"
                    yield Violation(promise, history.host, record.step, message)
                if step == record.held:
                    step = record.step
            elif isinstance(record, Committed):
                if record.step != step and not record.reloaded:
                    message = f"commit returned, but the updates it applied end at step {step}"
                    yield Violation(promise, history.host, record.step, message)
                step = record.step


def whole_steps(run: Run) -> Iterator[Violation]:
    """Only a join or a reload leaves parts out of a step."""
    for history in run.histories:
        joined_s, partial = history.time_of(Joined), None
        for record in history.records:
            if isinstance(record, Applied) and record.at_s >= joined_s and record.probes is None:
                partial = partial or record
            elif isinstance(record, Committed):
                if partial and not record.reloaded:
                    message = "it advanced only some parts, as a member that was not reloading"
                    yield Violation(Promise.ONE_HISTORY, history.host, partial.step, message)
                partial = None


def honest_commits(run: Run) -> Iterator[Violation]:
    """`commit` says truly whether the gradient was used, and cannot tell only after a reload."""
    for history in run.histories:
        for offer, commit in zip(history.all(Offered), history.all(Committed), strict=False):
            step = offer.step + 1
            for _, record in run.applied.get(step, ())[:1]:
                listed = history.host in record.contributors
                if commit.used == listed or (commit.used is None and commit.reloaded):
                    continue
                if commit.used or sum(x.host == history.host for x, _ in run.offered[step]) == 1:
                    message = f"commit said used={commit.used}, against the step's contributors"
                    yield Violation(Promise.ONE_HISTORY, history.host, step, message)


def no_early_gradients(run: Run) -> Iterator[Finding]:
    """Each contributor had joined, held a rank and offered that gradient before it was applied."""
    unrecorded: Counter[str] = Counter()
    for step, appliers in run.applied.items():
        first = appliers[0][1]
        offers = {
            history.host
            for history, offer in run.offered[step]
            if offer.rank is not None
            and history.time_of(Joined) <= offer.at_s <= first.at_s + run.skew_s
        }
        for name in (each for each in first.contributors if each not in offers):
            if _record_may_be_lost(run, name, first.at_s):
                unrecorded[name] += 1
            else:
                message = "its gradient was used, though it had offered none as a ranked member"
                yield Violation(Promise.NO_TRACE, name, step, message)
    for name, count in unrecorded.items():
        reason = "its history is missing or cut short"
        yield Unjudged(Promise.NO_TRACE, reason, "gradients used with no record", count, name)


def no_stray_ranks(run: Run) -> Iterator[Finding]:
    """Ranks are distinct, and none is held by a joiner that never got in or by the long dead."""
    times_s = [appliers[0][1].at_s for appliers in run.applied.values()]
    names = {name for appliers in run.applied.values() for name in appliers[0][1].contributors}
    unrecorded = len(names - {each.host for each in run.histories})
    spans = [_span_with_rank(run, each, times_s) for each in run.histories]
    skipped = 0
    for step, appliers in run.applied.items():
        first = appliers[0][1]
        offers = [x for history, x in run.offered[step] if history.host in first.contributors]
        if len(offers) > len(first.contributors):
            skipped += 1
            continue
        for (rank, size), count in Counter((each.rank, each.size) for each in offers).items():
            if rank is not None and (count > 1 or not 0 <= rank < size):
                message = f"{count} of its contributors had rank {rank} of {size}"
                yield Violation(Promise.NO_TRACE, None, step, message)
        size = max((each.size for each in offers), default=0)
        most = unrecorded + sum(begin_s <= first.at_s <= end_s for begin_s, end_s in spans)
        if size > most:
            message = f"the group gave out {size} ranks, but only {most} workers could hold one"
            yield Violation(Promise.NO_TRACE, None, step, message)
    if skipped:
        reason = "a host offered twice in a step, and it is not known which offer counted"
        yield Unjudged(Promise.NO_TRACE, reason, "steps with unchecked ranks", skipped)


def _span_with_rank(run: Run, history: History, times_s: list[float]) -> tuple[float, float]:
    """From when and until when a process could rightly count among the ranks."""
    never, gone_s = float("inf"), run.last_alive_s(history)
    if not history.first(Joined) and (run.stage or history.first(Ended)):
        return never, never
    later_s = [each for each in times_s if each > gone_s][LINGER_STEPS:]
    until_s = max(later_s[0], gone_s + LINGER_S) if later_s else never
    return history.time_of(Called) - run.skew_s, until_s


def _record_may_be_lost(run: Run, host: str, at_s: float) -> bool:
    """A real machine takes its history, or the end of it, along when it dies."""
    if run.stage:
        return False
    own = [each for each in run.histories if each.host == host]
    begun = [each for each in own if each.time_of(Called) <= at_s + run.skew_s]
    return not any(each.records[-1].at_s >= at_s + run.skew_s for each in begun)
