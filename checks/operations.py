"""What an operator is promised: stalls with causes, salvage, recovery and checkpoints."""

from itertools import pairwise
from math import inf

from checks.commands import FILE
from checks.history import Findings, History
from checks.records import Record

EARLIER = 6  # The files that `pull` keeps by default.


def stalls(history: History) -> Findings:
    for note in history.notes["stall"]:
        named = set((note["text"] or "").replace(",", " ").split())
        if (note["code"], note["cause"]) != (3, "majority") or not named >= set(note["missing"]):
            yield "stall", f"5 s after the majority died, the status of {note['life']} is {note}"


def recoveries(history: History) -> Findings:
    for note in history.notes["recover"]:
        if not note["needed"] and note["code"] != 1:
            yield "recover", f"a run with a majority was not left alone: {note['text']}"
        if note["needed"] and note["code"] != 0:
            yield "recover", f"survivors that agree were not recovered: {note['text']}"
    for life, step, note in history.lost:
        if not life.harmed(note["since"] - 1, note["t"]):
            yield "recover", f"{life.id} survived at step {step}, and {note['step']} was recovered"


def furthest(files: list[Record], witnesses: int = 0) -> dict[str, int]:
    """For each run, the last step on the disk that this many workers vouched for."""
    steps: dict[str, int] = {}
    for file in files:
        if "error" not in file and len(file["witnesses"]) >= witnesses:
            steps[file["run"]] = max(file["step"], steps.get(file["run"], 0))
    return steps


def is_right(history: History, file: Record, now: float) -> bool:
    """A file that only one worker vouched for may hold that worker's flipped bit."""
    state = file["step"], file["digest"]
    if file["digest"] == history.digest(file["step"]) or state in history.lost_states:
        return True
    for life in history.lives.values():
        earlier = (r for r in life["state"] if r["step"] < file["step"])
        right = (r["began"] for r in earlier if r["digest"] == history.digest(r["step"]))
        right_at = max(right, default=0)  # Any flip before that has been repaired.
        if file["witnesses"] == [life.name] and any(right_at <= f["t"] < now for f in life["flip"]):
            return True
    return False


def checkpoints(history: History) -> Findings:
    for begun, pull in zip(history.notes["pulling"], history.notes["pull"], strict=False):
        at = f"after the pull at {pull['t']:.0f}"
        for file in pull["files"]:
            if "error" in file:
                yield "saved", f"{file['name']} cannot be restored {at}: {file['error']}"
            elif not is_right(history, file, pull["t"]):
                yield "saved", f"{file['name']} is not step {file['step']} {at}"
        if pull["code"] in (0, 4):
            if furthest(pull["files"]).get(pull["said"]["run"], -1) < pull["said"]["step"]:
                yield "saved", f"the step that was confirmed is not on the disk {at}"
        elif pull["salvage"]:
            yield "salvage", f"the survivors' state could not be saved: {pull['text']}"
        elif not pull["doomed"] and not history.around(begun["t"] - 5, pull["t"]):
            yield "saved", f"a pull failed with no fault {at}: {pull['text']}"


def better_copies(history: History) -> Findings:
    for first, pull in pairwise(history.notes["pull"]):
        at = f"after the pull at {pull['t']:.0f}"
        for witnesses in (0, 2):
            now = furthest(pull["files"], witnesses)
            for run, step in furthest(first["files"], witnesses).items():
                if now.get(run, -1) < step:
                    yield "saved", f"step {step} of run {run} is gone {at} ({witnesses} witnesses)"
        before, after = (
            next((f.get("step", -1) for f in note["files"] if f["name"] == FILE), -1)
            for note in (first, pull)
        )
        restores = (note["t"] for note in history.notes["recover"] if note.get("goes_back"))
        if after < before and not any(first["t"] < t < pull["t"] for t in restores):
            yield "saved", f"{FILE} went back from step {before} to {after} {at}"


def earlier_files(history: History) -> Findings:
    """No run lasts the three days after which the oldest may go, and the disk has room."""
    before: list[Record] = []
    for pull in history.notes["pull"]:
        at = f"after the pull at {pull['t']:.0f}"
        now = [f for f in pull["files"] if "-earlier" in f["name"] and "error" not in f]
        if len(now) < min(len(before), EARLIER) or (pull["code"] == 0 and len(now) > EARLIER):
            yield "earlier", f"{len(before)} earlier files became {len(now)} {at}"
        if before and min(f["step"] for f in before) < min((f["step"] for f in now), default=inf):
            yield "earlier", f"the oldest file is gone {at}"
        before = now
    saved = {note["said"]["step"] for note in history.notes["pull"] if note["code"] == 0}
    if saved and len(history.notes["pull"][-1]["files"]) < min(len(saved), EARLIER + 1):
        yield "earlier", f"{len(saved)} steps were saved, and too few of them are kept"


def own_copies(history: History) -> Findings:
    """`worker.save` needs nobody else, so only a flip in its midst excuses anything."""
    for life in history.lives.values():
        for save in life["save"]:
            at, file = f"{life.id} at step {save['step']}", save["file"]
            if any(save["began"] <= flip["t"] <= save["t"] for flip in life["flip"]):
                continue
            if "error" in file:
                if all(f["fault"] != "kill-sidecar" for f in life.harmed(0, save["t"])):
                    yield "own", f"{at} could not save its copy: {file['error']}"
            elif (file["step"], file["digest"]) != (save["step"], save["held"]):
                yield "own", f"{at} saved other bytes than it held: {file}"
            elif file["witnesses"] != [life.name]:
                yield "own", f"{at} saved a file that claims the witnesses {file['witnesses']}"


def drills(history: History) -> Findings:
    for note in history.notes["expected"]:
        if not note["met"]:
            yield "drill", f"at {note['t']:.0f} it was not true that {note['what']}"


CHECKS = [stalls, recoveries, checkpoints, better_copies, earlier_files, own_copies, drills]
