"""One function for each promise. Each yields (promise, what is wrong) for every violation."""

from collections.abc import Iterable, Iterator
from itertools import pairwise, product
from math import inf
from statistics import median

import numpy as np

from checks import gradients, operations, samples
from checks.history import Findings, History, Life
from checks.model import short_hash
from checks.records import Record

ENDINGS = {"kill", "kill-trainer", "kill-sidecar", "vanish", "term", "end", "power-loss"}
RECOVER_S = 30  # The documents give no figure for "comes back by itself".
SETTLE_S = 5
USUAL_STEPS = 64
LOG_FILLS_S = 60  # A worker keeps the updates of this long, so it grows until then.


def states(history: History) -> Findings:
    for life in history.lives.values():
        if life.build.startswith("apply"):
            continue  # Its own `apply` spoils its state. `newcomer` judges what comes of that.
        # One that can dial a single proven member may inherit its bit. `newcomer` judges its
        # gradients.
        flips = [{"t": inf} for note in history.notes["heir"] if note["life"] == life.id]
        for record in life.records:
            if record["kind"] == "flip":
                flips.append(record)
            if record["kind"] != "state":
                continue
            at = f"{life.id} at step {record['step']} ({record['why']})"
            if record["digest"] == history.digest(record["step"]):
                flips = [f for f in flips if record["began"] <= f["t"] < inf]  # May be unseen.
            elif not flips:
                yield "1" if record["why"] in ("entry", "reload") else "2", f"wrong state: {at}"
            elif record["why"] in ("entry", "reload") and flips[-1]["t"] < verified_from(
                life, record
            ):
                yield "1", f"a bit flipped before the verification survived it: {at}"
            else:
                last = max([flips[-1]["t"], *(f["until"] for f in life.harmed(0, record["t"]))])
                steps = sum(last < c["t"] < record["t"] for c in life["commit"])
                if record["t"] - last > 30 and steps > 50:
                    yield "repair", f"still wrong {record['t'] - last:.0f} s after a flip: {at}"


def verified_from(life: Life, state: Record) -> float:
    """A time before which the last check of this state had not begun."""
    rolled = max((r["t"] for r in life["apply"] if r["partial"] and r["t"] < state["t"]), default=0)
    if life["start"][0]["role"] != "join" or state["why"] != "entry":
        return rolled
    member = life["member"][0]
    replayed = member["t"] - member["report"]["join_s"] + member["phases"]["replay"] - 0.1
    return float(max(rolled, replayed))


def rolling(history: History) -> Findings:
    for life in history.lives.values():
        for record in life["apply"]:
            if record["partial"] != (record["left_out"] > 0):
                yield "parts", f"{life.id} at step {record['step']}: `partial` belies `scope`"
        for member in life["member"]:
            report, start = member["report"], life.records[0]
            if report is None or start["founding"]:
                continue
            if history.job["parts"] and report["parts"] == 1 and not report["fallback"]:
                yield "parts", f"{life.id} did not roll, and does not say why"
            if report["fallback"] and life.build == "sound" and not life.harmed(0, member["t"]):
                yield "parts", f"{life.id} is separable, and fell back: {report['fallback']}"


def entries(history: History) -> Findings:
    for life in history.lives.values():
        for member, seeded in zip(life["member"], life["seeded"], strict=False):
            report, owner = member["report"], history.lives.get(seeded["owner"])
            if report is None:
                continue
            if not report["snapshot_step"] <= report["commit_step"] == member["step"]:
                yield "api", f"{life.id} joined at step {member['step']} and reports {report}"
            # A donor that has yet to commit still holds what it was given.
            ticks = {0, *(offer["step"] for offer in owner["offer"])} if owner else set()
            if not seeded["whole"] or seeded["tick"] not in ticks:
                yield "seeded", f"{life.id} got seeded state that no donor had: {seeded}"
        if not all(record["true"] for record in life["untouched"]):
            yield "api", f"{life.id} was refused with state_changed false, but its state changed"


def sequences(history: History) -> Findings:
    for life in history.lives.values():
        step, jumped = None, False
        for record in life.records:
            if record["kind"] == "member":
                step = record["step"]
            elif record["kind"] == "refused":
                step, jumped = record["step"], False
            elif record["kind"] == "apply" and step is not None:
                jumped |= record["step"] != step + 1 or record["partial"]
                step = record["step"]
            elif record["kind"] == "commit":
                at = f"{life.id} at step {record['step']}"
                if (jumped or step != record["step"]) and not record["reloaded"]:
                    yield "2", f"steps skipped or repeated with no reload reported: {at}"
                if record["steps"] != [record["step"]] * 2 or record["step"] < record["offered"]:
                    yield "api", f"the steps of commit, worker and state differ: {at} {record}"
                excused = life.build != "sound" or life.harmed(record["t"] - 90, record["t"])
                excused = excused or history.recovered(life, record["t"])
                if record["reloaded"] and not excused:
                    yield "2", f"reloaded with no fault: {at}"
                step, jumped = record["step"], False


def one_history(history: History) -> Findings:
    for step, applies in history.applies.items():
        if step not in history.truth:
            yield "6", f"step {step} was applied, but an earlier one never was"
            return
        for life, record in applies:
            if record["hash"] != history.updates[step]["hash"]:
                yield "6", f"{life.id} applied another update at step {step}"
            elif record["key"] != history.truth[step][0]:
                yield "6", f"{life.id} applied step {step} to a state of another step or history"
    for life in history.lives.values():
        for commit in life["commit"]:
            at = f"{life.id} for step {commit['offered'] + 1}"
            names = history.updates.get(commit["offered"] + 1, {"names": None})["names"]
            if commit["used"] and (names is None or life.name not in names):
                yield "6", f"commit says used, and it was not: {at}"
            if commit["used"] is None:
                if not commit["reloaded"] or commit["names"] != short_hash([]):
                    yield "6", f"commit says unknown, with no reload or with contributors: {at}"
                continue
            if names is None or commit["step"] == commit["offered"]:
                continue
            ranked = [
                one for one, r in history.offers[life.name, commit["offered"] + 1] if r["ranked"]
            ]
            if not commit["used"] and life.name in names and ranked == [life]:
                yield "6", f"commit says dropped, and it was used: {at}"
            unknown = (
                commit["reloaded"] and not commit["used"] and commit["names"] == short_hash([])
            )
            if commit["names"] != short_hash(names) and not unknown:
                yield "6", f"commit names other contributors than the update: {at}"


def contributions(history: History) -> Findings:
    for step, update in history.updates.items():
        offers = []
        for name in update["names"]:
            ranked = [r for _, r in history.offers[name, step] if r["ranked"]]
            if not ranked:
                yield "4", f"step {step} uses {name}, which offered nothing with a rank"
            offers += ranked[-1:]
        if not offers or len(offers) != len(update["names"]):
            continue
        ranks, sizes = [r["rank"] for r in offers], {r["size"] for r in offers}
        if len(set(ranks)) != len(ranks) or len(sizes) != 1 or max(ranks) >= min(sizes):
            yield "4", f"step {step} has contributors of ranks {ranks} and sizes {sizes}"
        if ranks != update["ranks"] or sizes != {update["size"]}:
            yield "4", f"step {step} misreports ranks {ranks} and sizes {sizes}"
        weights = [r["weight"] for r in offers]
        if history.job["reduction"] == "mean":
            mean = np.average([r["values"] for r in offers], axis=0, weights=weights)
            right = np.allclose(update["seen"], [*mean, *mean], rtol=0, atol=0.005)
        else:
            right = update["seen"] == [r["crc"] for r in offers]
        if not right or update["weight"] != sum(weights):
            yield "6", f"step {step} is not the reduction of its contributors' gradients"


def ghosts(history: History) -> Findings:
    """The size may count only workers that were in `commit` within 15 s and 10 steps."""
    spans = [
        (life.name, life["offer"][0]["t"], life.records[-1]["t"])
        for life in history.lives.values()
        if life["offer"]
    ]
    for step, update in history.updates.items():
        now = history.times[step]
        since = min(now - 15, history.times.get(step - 10, now))
        alive = {name for name, first, last in spans if first <= now and last >= since}
        offers = [r for name in update["names"] for _, r in history.offers[name, step][-1:]]
        if (size := min((r["size"] for r in offers), default=0)) > len(alive):
            yield "4", f"step {step} has size {size}, with only {len(alive)} workers alive"


def exits(history: History) -> Findings:
    for note in history.notes["lingered"]:
        yield "exit", f"{note['left']} of {note['life']} outlived '{note['fault']}'"
    for life in history.lives.values():
        kinds = {fault["fault"] for fault in life.harmed(life.records[0]["t"], float("inf"))}
        for error in life["error"]:
            if error["type"] == gradients.FAILS_WITH.get(life.build):
                continue
            if error["type"] == "JoinRefused" and not life["member"]:
                if not refusal_is_fair(history, life, error["t"]):
                    yield "3", f"{life.id} was refused beside a sound neighbor: {error['text']}"
            elif not (error["type"] == "WorkerClosed" and "kill-sidecar" in kinds):
                yield "crash", f"{life.id} raised {error['type']}: {error['text']}"
        if not life["error"] and not kinds & ENDINGS:
            yield "crash", f"{life.id} ended by itself, with no error"


def refusal_is_fair(history: History, life: Life, end: float) -> bool:
    start = life.records[0]
    if life.harmed(start["t"], end) or start["t"] < history.plan["start_at"]:
        return True
    return not any(
        other["member"][0]["address"] in start["neighbors"]
        and not other.undialable
        and other["member"][0]["t"] < start["t"]
        and any(end < commit["t"] < end + 3 for commit in other["commit"])
        and not other.harmed(start["t"] - SETTLE_S, end)
        for other in history.lives.values()
        if other["member"]
    )


def idle_spells(history: History) -> Iterator[tuple[float, Life, float]]:
    """(seconds, life, start) for each time that an unharmed worker was of no use."""
    stalls = history.stalls(0, float("inf"))
    for life in history.lives.values():
        if life.build in gradients.FAILS_WITH:
            continue
        start, end = life.records[0]["t"], life.records[-1]["t"]
        spans = [(f["t"], f["until"]) for f in life.harmed(start, end) + stalls if f["t"] < end]
        spans += [(r["t"], r["t"]) for r in life["commit"] if r["used"]] + [(end, end)]
        promoted = history.promoted.get(life.id, end)  # Until then a standby is meant to wait.
        spans += [(r["t"], max(r["t"], promoted)) for r in life["standing"]]
        for first, last in sorted(spans):
            if first > start:
                yield first - start, life, start
            start = max(start, last)


def half_lost(history: History, step: int, start: float, end: float) -> bool:
    """Whether half the members that may vote were out of action, for all anybody can tell."""
    old = [
        life
        for name in history.updates[step]["names"]
        for life, _ in history.offers[name, step][-1:]
        if life["member"][0]["t"] < start - SETTLE_S
    ]
    stable = [life for life in old if life.records[0]["stable"]]
    old = stable if len(stable) >= 3 else old
    old = [life for life in old if not life.undialable]
    lost = sum(
        any(
            "life" in f and f["fault"] not in ("flip", "save")
            for f in life.harmed(start, start + 3)
        )
        for life in old
    )
    return lost > 0 and 2 * lost >= len(old)


def gaps(history: History) -> list[tuple[float, int]]:
    """(seconds, step) between steps, longest first, unless a majority may have been lost."""
    first = {step: min(r["t"] for _, r in history.applies[step]) for step in history.updates}
    return sorted(
        (
            (after - before, step)
            for (_, before), (step, after) in pairwise(first.items())
            if history.plan["start_at"] < after
            and before < history.plan["end"]
            and not history.stalls(before, after)
            and (after - before < 1 or not half_lost(history, step - 1, before, after))
        ),
        reverse=True,
    )


def liveness(history: History) -> Findings:
    for seconds, life, start in idle_spells(history):
        if seconds > RECOVER_S:
            yield "live", f"{life.id} was unharmed and unused for {seconds:.0f} s from {start:.0f}"
    for seconds, step in gaps(history):
        if seconds > 3:
            now = min(r["t"] for _, r in history.applies[step])
            near = history.around(now - seconds - 1, now)
            yield "gap", f"{seconds:.1f} s before step {step} (at {now:.1f}); faults: {near}"
    if max(history.times.values()) < history.plan["end"] - 3:
        yield "live", "the group was not training at the end"


def join_times(history: History, calm: bool) -> list[float]:
    """Of joiners that were left alone. If `calm`, also with no recent fault on the network."""
    return sorted(
        member["report"]["join_s"]
        for life in history.lives.values()
        for member in life["member"]
        if (start := life.records[0])["role"] == "join"
        and start["t"] > history.plan["start_at"]
        and not life.harmed(start["t"], member["t"])
        and not (calm and history.network_faults(start["t"] - SETTLE_S, member["t"]))
    )


def donor_pauses(history: History) -> list[tuple[float, str]]:
    """The longest pause that each life reported before it was first stopped."""
    pauses = []
    for life in history.lives.values():
        stops = [f["t"] for f in life.harmed(life.records[0]["t"], 1e99) if "pause" in f["fault"]]
        before = [r["pause_s"] for r in life["commit"] if r["t"] < min(stops, default=1e99)]
        pauses.append((max(before, default=0), life.id))
    return sorted(pauses, reverse=True)


def lost_times(history: History) -> list[tuple[float, str]]:
    """The training time that each join cost, up to its first gradient, if it met no fault.

    That is how much longer than usual the steps took. Joins that overlap share a step's delay.
    """
    troubles = [
        (f["t"], f["until"] + SETTLE_S) for f in history.faults if f["fault"] not in ("term", "end")
    ]
    joins = {}
    for life in history.lives.values():
        start, last = life.records[0]["t"], life.records[-1]["t"]
        ends = [r["t"] for r in life["standing"] + [r for r in life["commit"] if r["used"]]]
        joins[life.id] = start, min(ends, default=last)
        # A flipped bit is a fault until it has been repaired, however late that is.
        right = [r["began"] for r in life["state"] if r["digest"] == history.digest(r["step"])]
        for flip in life["flip"]:
            troubles.append((flip["t"], min((t for t in right if t > flip["t"]), default=last)))
        troubles += [(a["t"], b["t"]) for a, b in pairwise(life["commit"]) if b["reloaded"]]

    def overlap(first: float, last: float, spans: Iterable[tuple[float, float]]) -> int:
        return sum(start < last and first < end for start, end in spans)

    steps = [(a, b, overlap(a, b, joins.values())) for a, b in pairwise(history.times.values())]
    usual = [(b, b - a) for a, b, crowd in steps if not crowd and not overlap(a, b, troubles)]
    lost = []
    for life in history.lives.values():
        start, end = joins[life.id]
        counted = life.records[0]["role"] == "join" and any(r["used"] for r in life["commit"])
        if (
            counted
            and usual
            and history.plan["start_at"] < start
            and not overlap(start, end, troubles)
        ):
            nearest = sorted(usual, key=lambda step: abs(step[0] - start))[:USUAL_STEPS]
            step_s = median(seconds for _, seconds in nearest)
            extra_s = sum(
                (b - a - step_s) / crowd for a, b, crowd in steps if start < b and a < end
            )
            lost.append((max(0, extra_s), life.id))
    return sorted(lost, reverse=True)


def speed(history: History) -> Findings:
    times = join_times(history, calm=True)
    if (slow := sum(seconds > 2 for seconds in times)) > 0.05 * len(times):
        yield "5", f"{slow} of {len(times)} joins on healthy links took over 2 s"
    for seconds, life in donor_pauses(history):
        if seconds >= 1:
            yield "5", f"{life} paused {seconds} s as a donor"
    for seconds, life in lost_times(history):
        if seconds >= 1:
            yield "5", f"the join of {life} cost the group {seconds:.1f} s"


def trends(history: History, least_s: float = 60) -> Iterator[tuple[str, str, float, float]]:
    """(process, measure, median of the second quarter of its samples, and of the last)."""
    recoveries = [f["until"] for f in history.faults if f["fault"] == "disaster"]
    for life in history.lives.values():
        start = life.records[0]["t"]
        runs = pairwise([start, *(t for t in recoveries if t > start), float("inf")])
        for (first, last), role in product(runs, ("trainer", "sidecar")):
            full_at = first + LOG_FILLS_S  # A recovered run begins with an empty log.
            usage = [r for r in life["usage"] if r["role"] == role and full_at < r["t"] < last]
            if len(usage) < 8 or usage[-1]["t"] - usage[0]["t"] < least_s:
                continue
            quarter = len(usage) // 4
            for measure in ("private_bytes", "shared_bytes", "descriptors", "threads"):
                values = [r[measure] for r in usage]
                early, late = median(values[quarter : 2 * quarter]), median(values[-quarter:])
                yield f"{life.id} {role}", measure, early, late


def flatness(history: History) -> Findings:
    members = max(len(update["names"]) for update in history.updates.values())
    for process, measure, early, late in trends(history):
        allowed = {
            "private_bytes": early * 1.25 + 16e6,
            "shared_bytes": 2 * history.job["state_bytes"] + 64e6,  # Snapshots, and libraries.
            "descriptors": early + 16 + members,  # It may have become the proposer.
        }.get(measure, early * 1.25 + 16)
        if late > allowed:
            names = f", and were at most {most_threads(history, process)}" * (measure == "threads")
            yield "flat", f"{process}: {measure} went from {early:.0f} to {late:.0f}{names}"


def most_threads(history: History, process: str) -> dict[str, int]:
    """By name, in the sample that had the most."""
    samples = (
        r for x in history.lives.values() for r in x["usage"] if f"{x.id} {r['role']}" == process
    )
    return max(samples, key=lambda r: r["threads"]).get("thread_names", {})


CHECKS = [
    *(states, entries, sequences, one_history, contributions, ghosts),
    *(exits, liveness, speed, flatness, rolling),
    *gradients.CHECKS,
    *samples.CHECKS,
    *operations.CHECKS,
]


def judge(history: History) -> dict[str, list[str]]:
    findings: dict[str, list[str]] = {}
    for check in CHECKS:
        for promise, text in check(history):
            findings.setdefault(promise, []).append(text)
    return findings
