"""Judges each join: that it was whole, that it outlived its donors, and that it was quick."""

from __future__ import annotations

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from swarmfill.lab import timing
from swarmfill.lab.checker.conditions import (
    LIMITED,
    STUCK_S,
    UNHEALTHY,
    UNSTAGED,
    Conditions,
    doubt,
    no_sound_majority,
)
from swarmfill.lab.checker.findings import Finding, Promise, Unjudged, Violation
from swarmfill.lab.history import (
    Called,
    Committed,
    Corrupted,
    Ended,
    Following,
    History,
    Joined,
    Progressed,
)
from swarmfill.lab.run import Run

JOIN_LIMIT_S = 2.0
LATE_SHARE = 0.05
PAUSE_LIMIT_S = 1.0


def whole_snapshots(run: Run) -> Iterator[Violation]:
    """A join returns only after all of one step is verified, and a retry is at a newer step."""
    for history in (each for each in run.histories if each.is_joiner):
        progress = history.all(Progressed)
        for earlier, later in itertools.pairwise(progress):
            if later.step < earlier.step:
                message = f"it was retried at step {later.step}, older than step {earlier.step}"
                yield Violation(Promise.REASSIGNED, history.host, later.step, message)
        for joined in history.all(Joined):
            last = [each for each in progress if each.at_s <= joined.at_s][-1:]
            if not last or last[0].verified_bytes != last[0].total_bytes:
                message = "it was committed with only part of a step verified"
                yield Violation(Promise.WHOLE_STATE, history.host, joined.step, message)


def reassigned(run: Run) -> Iterator[Finding]:
    """A join is neither refused nor stuck while a neighbor can serve it and the group trains."""
    conditions = Conditions(run, run.stage) if run.stage else None
    for attempt in run.attempts:
        history = attempt.history
        if not history or history.defect or not (called := history.first(Called)):
            continue
        if min(history.time_of(Joined), history.time_of(Following)) <= run.end_s:
            continue
        ended, progress = history.first(Ended), history.all(Progressed)
        last_s = progress[-1].at_s if progress else called.at_s
        until_s = min(run.end_s, run.last_alive_s(history))
        if not (progress and progress[-1].verified_bytes):
            last_s = max(last_s, _queue_moved_s(run, history, until_s))
        took_ms = _ms(until_s - called.at_s)
        if ended and ended.how == "refused":
            finding, measure = f"it was refused ({ended.reason})", "ms until a join was refused"
        elif until_s - last_s > STUCK_S:
            finding = f"it made no progress for {until_s - last_s:.0f} s"
            measure = "ms in a join that was stuck"
        else:
            if history.time_of(Ended) > run.end_s:
                reason, measure = "its history ends first", "ms in an unfinished join"
                yield Unjudged(Promise.REASSIGNED, reason, measure, took_ms, history.host)
            continue
        if not conditions or not attempt.event:
            yield Unjudged(Promise.REASSIGNED, UNSTAGED, measure, took_ms, history.host)
        elif donors := conditions.sound_donors(attempt.event, called.at_s, until_s):
            message = f"{finding}, though {', '.join(donors)} could serve it throughout"
            yield Violation(Promise.REASSIGNED, history.host, None, message)
        else:
            reason = "no neighbor is known to have been able to serve it throughout"
            yield Unjudged(Promise.REASSIGNED, reason, measure, took_ms, history.host)


def _queue_moved_s(run: Run, waiting: History, until_s: float) -> float:
    """Under a budget joins take turns. It may wait for older ones, and those that share a step."""
    if not (run.stage and run.stage.scenario.snapshot_budget_bytes):
        return -math.inf
    older = (each for each in run.histories if each.time_of(Called) < waiting.time_of(Called))
    steps = {record.step for each in older for record in each.all(Progressed)}
    others = (record for x in run.histories if x is not waiting for record in x.all(Progressed))
    moves_s = (each.at_s for each in others if each.step in steps and each.at_s <= until_s)
    return max(moves_s, default=-math.inf)


def undisturbed_donors(run: Run) -> Iterator[Finding]:
    """Until the first fault, no donor has cause to reload its state."""
    conditions = Conditions(run, run.stage) if run.stage else None
    for history in (x for x in run.histories if x.host in run.donors and not x.defect):
        flipped_s = history.time_of(Corrupted)
        reloads = [x for x in history.all(Committed) if x.reloaded and x.at_s < flipped_s]
        if not reloads:
            continue
        reason = doubt(run)
        if (
            not reason
            and conditions
            and conditions.healthy(history.host, -math.inf, reloads[0].at_s)
        ):
            message = "it served a join and then had to reload its own state"
            yield Violation(Promise.DONOR_UNCHANGED, history.host, reloads[0].step, message)
        else:
            reason = reason or "a fault or a poor link may have been the cause"
            measure = "reloads by a donor"
            yield Unjudged(Promise.DONOR_UNCHANGED, reason, measure, len(reloads), history.host)


def quick_joins(run: Run) -> Iterator[Finding]:
    """95% of the joins that had the links and the machine for it finish within the limit.

    One that finishes in time without such links keeps the promise, but makes up for no other.
    """
    conditions = Conditions(run, run.stage) if run.stage else None
    took_s: list[tuple[float, str]] = []
    for attempt in run.attempts:
        history = attempt.history
        if not history or history.defect or not history.separable or not history.first(Called):
            continue
        end_s = min(history.time_of(Joined), history.time_of(Following))
        until_s = min(run.end_s, run.last_alive_s(history))
        span_s = min(end_s, until_s) - history.time_of(Called)
        if end_s > until_s and span_s <= JOIN_LIMIT_S:
            continue  # It was over before it could be late. `reassigned` judges how it ended.
        reason = doubt(run) or (conditions and conditions.lack(attempt, JOIN_LIMIT_S))
        if not reason:
            took_s.append((span_s, attempt.host))
        elif span_s > JOIN_LIMIT_S or reason == LIMITED:
            yield Unjudged(Promise.QUICK, reason, "ms to join", _ms(span_s), attempt.host)
    late = [each for each in took_s if each[0] > JOIN_LIMIT_S]
    if len(late) > LATE_SHARE * len(took_s):
        worst_s, host = max(late)
        message = (
            f"{len(late)} of {len(took_s)} joins on healthy links took over {JOIN_LIMIT_S:g} s, "
            f"and this one {worst_s:.1f} s"
        )
        yield Violation(Promise.QUICK, host, None, message)


def no_fallbacks(run: Run) -> Iterator[Finding]:
    """A state whose parts are separable is never pulled whole for want of rolling.

    The last check would hide a pull that skews its parts, at the cost of a second pull.
    """
    for history in run.histories:
        record = history.first(Following) or history.first(Joined)
        if not (record and record.account and record.account.fallback):
            continue
        if history.time_of(Corrupted) <= record.at_s:
            reason, measure = "the lab had corrupted it", "pulls that fell back to one part"
            yield Unjudged(Promise.QUICK, reason, measure, 1, history.host)
        elif history.separable and not history.defect:
            message = f"it fell back to one part: {record.account.fallback}"
            yield Violation(Promise.QUICK, history.host, None, message)


def short_pauses(run: Run) -> Iterator[Finding]:
    """No donor pauses for a second, unless it was stopped or starved from outside."""
    stopped = Conditions(run, run.stage).paused_hosts() if run.stage else set()
    measure = "ms of a donor's pause"
    for history in run.histories:
        worst = max(history.all(Committed), key=lambda each: each.max_pause_s, default=None)
        if not worst or not (run.attempts or worst.max_pause_s):
            continue
        host, pause_s = history.host, worst.max_pause_s
        if doubt(run) == LIMITED:
            yield Unjudged(Promise.QUICK, LIMITED, measure, _ms(pause_s), host)
        elif pause_s >= PAUSE_LIMIT_S and host in stopped:
            yield Unjudged(Promise.QUICK, "the lab stopped that host", measure, _ms(pause_s), host)
        elif pause_s >= PAUSE_LIMIT_S:
            message = f"serving a join paused it for {pause_s:.2f} s"
            yield Violation(Promise.QUICK, host, worst.step, message)


def small_losses(run: Run) -> Iterator[Finding]:
    """No join costs the group a second of training, wherever the time went."""
    conditions = Conditions(run, run.stage) if run.stage else None
    for history, (lost_s, spans_s) in timing.losses(run).items():
        if lost_s < PAUSE_LIMIT_S:
            continue
        host, reason = history.host, doubt(run)
        if conditions and not all(conditions.healthy(host, *span) for span in spans_s):
            reason = reason or UNHEALTHY
        if reason:
            yield Unjudged(Promise.QUICK, reason, "ms of training lost", _ms(lost_s), host)
        else:
            message = f"its join cost the group {lost_s:.2f} s of training"
            yield Violation(Promise.QUICK, host, None, message)


def no_failures(run: Run) -> Iterator[Finding]:
    """A fault may cost time, or a refusal. It never makes another worker raise or crash."""
    excused: defaultdict[str, list[str]] = defaultdict(list)
    flipped = any(each.first(Corrupted) for each in run.histories)
    for history in run.histories:
        ended = history.first(Ended)
        if not ended or ended.how not in ("failed", "diverged"):
            continue
        if (history.defect, ended.how) == ("apply", "diverged"):
            continue
        # An ending can break a worker's links, but only a flipped bit can make it differ.
        if ended.at_s > run.end_s and (ended.how == "failed" or flipped):
            excused["the lab was ending the run"].append(history.host)
        elif ended.how == "diverged" and no_sound_majority(run, ended.at_s):
            excused["the lab had corrupted half of the members"].append(history.host)
        else:
            yield Violation(Promise.NO_FAILURE, history.host, None, f"it failed: {ended.reason}")
    for reason, hosts in excused.items():
        yield Unjudged(Promise.NO_FAILURE, reason, "workers that failed", len(hosts), hosts[0])


def whole_scenario(run: Run) -> Iterator[Unjudged]:
    """A run says nothing of the events that it did not get to."""
    if run.stage and (left := len(run.stage.scenario.events) - len(run.stage.fired)) > 0:
        yield Unjudged(Promise.NO_FAILURE, "the run ended first", "events that never fired", left)


def _ms(duration_s: float) -> float:
    return round(1000 * duration_s, 1)
