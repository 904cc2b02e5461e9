"""Which gradients may be used: from a right state, of the run's length, and finite."""

from collections.abc import Iterator

from checks.history import Findings, History, Life

FAILS_WITH = {
    "apply": "NotReproducible",
    "apply-one-part": "NotReproducible",
    "length": "ValueError",
    "layout": "LayoutMismatch",
}


def spoiled(history: History) -> Iterator[tuple[Life, int, float]]:
    """(life, step, seconds since its first) for each used gradient of a wrong state."""
    since: dict[str, float] = {}
    for step, update in history.updates.items():
        for name in update["names"]:
            if (found := history.offer(name, step)) is None:
                continue
            life, offer = found
            if offer["digest"] == history.digest(step - 1):
                since.pop(life.id, None)
            else:
                yield life, step, offer["t"] - since.setdefault(life.id, offer["t"])


def wrong_from_the_start(history: History, life: Life, now: float) -> bool:
    """Whether the copy was wrong when the program got it. A standby's may be old by then."""
    state = [r for r in life["state"] if r["why"] in ("entry", "reload") and r["t"] <= now][-1]
    if state["why"] == "entry" and life.records[0]["role"] != "join":
        return False
    returned = max(r["t"] for r in life["member"] + life["commit"] if r["t"] <= state["t"])
    flipped = any(returned <= flip["t"] <= state["t"] for flip in life["flip"])
    return not flipped and state["digest"] != history.digest(state["step"])


def audits(history: History) -> Findings:
    for life, step, seconds in spoiled(history):
        at = f"step {step} uses a gradient of {life.id}, whose state was wrong"
        _, offer = history.offer(life.name, step) or (life, {})
        if life.build in FAILS_WITH and not life.records[0].get("late"):
            yield "newcomer", f"{at} ({life.build})"
        elif wrong_from_the_start(history, life, offer["t"]):
            yield "newcomer", f"{at} before its join or repair had returned"
        elif offer["wild"]:
            yield "audit", f"{at}, though it was far out of line"
        else:
            yield "audit", f"{at}, {seconds:.1f} s after the first such"


def newcomers(history: History) -> Findings:
    for life in history.lives.values():
        if life.build not in FAILS_WITH:
            continue
        if life.build == "length" and any(
            life is (history.offer(life.name, step) or [None])[0]
            for step, update in history.updates.items()
            if life.name in update["names"]
        ):
            yield "newcomer", f"a gradient of another length was used: {life.id}"
        if life.build == "layout" and life["member"]:
            yield "newcomer", f"{life.id} was admitted with another layout"
        start, end = life.records[0]["t"], life.records[-1]["t"]
        if not life["error"] and end - start > 40 and not history.stalls(start, end):
            yield "newcomer", f"{life.id} ({life.build}) had not failed after {end - start:.0f} s"


def finiteness(history: History) -> Findings:
    for step, update in history.updates.items():
        for name in update["names"]:
            if (found := history.offer(name, step)) and not found[1]["finite"]:
                yield "finite", f"step {step} uses the gradient of {name}, which is not finite"
        for name, rank in zip(update["nonfinite"], update["nonfinite_ranks"], strict=True):
            offers = [r for _, r in history.offers[name, step]]
            if not any(not r["finite"] and r["rank"] == rank for r in offers):
                yield "finite", f"step {step} blames {name} at rank {rank}, which was finite"


CHECKS = [audits, newcomers, finiteness]
