"""What an operator is promised: stalls with causes, salvage, recovery and checkpoints."""

from checks.history import Findings, History
from checks.records import Record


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


def furthest(files: list[Record]) -> dict[str, int]:
    steps: dict[str, int] = {}
    for file in files:
        if "error" not in file:
            steps[file["run"]] = max(file["step"], steps.get(file["run"], 0))
    return steps


def checkpoints(history: History) -> Findings:
    before: dict[str, int] = {}
    for begun, pull in zip(history.notes["pulling"], history.notes["pull"], strict=False):
        at, now = f"after the pull at {pull['t']:.0f}", furthest(pull["files"])
        for file in pull["files"]:
            if "error" in file:
                yield "saved", f"{file['name']} cannot be restored {at}: {file['error']}"
            elif file["digest"] != history.digest(file["step"]):
                yield "saved", f"{file['name']} is not step {file['step']} {at}"
        for run, step in before.items():
            if now.get(run, -1) < step:
                yield "saved", f"step {step} of run {run} is gone {at}"
        before = now
        if pull["code"] in (0, 4):
            if now.get(pull["said"]["run"], -1) < pull["said"]["step"]:
                yield "saved", f"the step that was confirmed is not on the disk {at}"
        elif pull["salvage"]:
            yield "salvage", f"the survivors' state could not be saved: {pull['text']}"
        elif not pull["doomed"] and not history.around(begun["t"] - 5, pull["t"]):
            yield "saved", f"a pull failed with no fault {at}: {pull['text']}"


CHECKS = [stalls, recoveries, checkpoints]
