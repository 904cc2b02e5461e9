"""The gathered records of a run, indexed, and the states that its updates must have led to."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from statistics import median

from checks.model import Model
from checks.records import Record, read

Files = dict[str, list[Record]]
Findings = Iterator[tuple[str, str]]  # (promise, what is wrong)


def load(folders: list[Path]) -> Files:
    return {path.stem: read(path) for folder in folders for path in folder.rglob("*.jsonl")}


@dataclass
class Life:
    id: str
    records: list[Record]
    faults: list[Record] = field(default_factory=list)  # Each lasts from "t" to "until".

    @property
    def name(self) -> str:
        return self.id.rpartition("-")[0]

    @property
    def build(self) -> str:
        return str(self.records[0]["build"])

    @property
    def undialable(self) -> bool:
        return bool(self.records[0]["undialable"])

    @cached_property
    def _by_kind(self) -> dict[str, list[Record]]:
        return by_kind(self.records)

    def __getitem__(self, kind: str) -> list[Record]:
        return self._by_kind[kind]

    def harmed(self, start: float, end: float) -> list[Record]:
        return [f for f in self.faults if f["t"] <= end and f["until"] >= start]


def by_kind(records: list[Record]) -> dict[str, list[Record]]:
    kinds = defaultdict(list)
    for record in records:
        kinds[record["kind"]].append(record)
    return kinds


class History:
    def __init__(self, files: Files) -> None:
        files = {stem: records for stem, records in files.items() if records}
        self.lives = {s: Life(s, r) for s, r in files.items() if r[0]["kind"] == "start"}
        self.notes = by_kind([r for s in files if s not in self.lives for r in files[s]])
        self.plan = min(self.notes["plan"], key=lambda plan: plan["end"])
        self.job = next(iter(self.lives.values())).records[0]
        self.faults = [
            fault | {"until": fault["t"] + fault["lasts_s"]}
            for fault in self.notes["fault"] + self.notes["outside"]
            if fault["fault"] != "promote"
        ]
        self.promoted = {f["life"]: f["t"] for f in self.notes["fault"] if f["fault"] == "promote"}
        self.lost: list[tuple[Life, int, Record]] = []  # Steps that a recovery did not keep.
        self.lost_states: set[tuple[int, str]] = set()  # Their (step, digest).
        needed = [note for note in self.notes["recover"] if note["needed"]]
        for disaster, recovery in zip(self.notes["disaster"], needed, strict=False):
            span = {"t": disaster["t"], "until": recovery["t"]}
            self.faults.append({"fault": "disaster", "names": [], "may_stall": True} | span)
            if recovery["step"] is not None:
                self._drop_lost_steps(recovery | {"since": disaster["t"]})
        self.applies: dict[int, list[tuple[Life, Record]]] = defaultdict(list)
        self.offers: dict[tuple[str, int], list[tuple[Life, Record]]] = defaultdict(list)
        for life in sorted(self.lives.values(), key=lambda life: life.id):
            life.faults = [
                f
                for f in self.faults
                if f.get("life") == life.id or life.name in f.get("names", ())
            ]
            for record in life["apply"]:
                self.applies[record["step"]].append((life, record))
            for record in life["offer"]:
                self.offers[life.name, record["step"] + 1].append((life, record))
        self.updates: dict[int, Record] = {}
        self.times: dict[int, float] = {}  # When half of those who applied a step had done so.
        for step, applies in sorted(self.applies.items()):
            common = Counter(r["hash"] for _, r in applies).most_common(1)[0][0]
            self.updates[step] = next(r for _, r in applies if r["hash"] == common)
            self.times[step] = median(r["t"] for _, r in applies)

    def _drop_lost_steps(self, recovery: Record) -> None:
        """A worker may have applied a step of the old run that the new one does not have."""

        def lost(record: Record) -> bool:
            old = record["t"] < recovery["since"] + 4
            return bool(old and record["kind"] == "apply" and record["step"] > recovery["step"])

        for life in self.lives.values():
            # A repair that was rolling those steps is undone, and its worker goes on.
            life.records[:] = [r for r in life.records if not (lost(r) and r["partial"])]
            for index, record in enumerate(life.records):
                if lost(record):
                    self.lost.append((life, record["step"], recovery))
                    states = (r for r in life.records[index:] if r["kind"] == "state")
                    self.lost_states |= {(r["step"], r["digest"]) for r in states}
                    del life.records[index:]
                    break

    def offer(self, name: str, step: int) -> tuple[Life, Record] | None:
        """The gradient of this name that the step could use."""
        return next(((x, r) for x, r in reversed(self.offers[name, step]) if r["ranked"]), None)

    def digest(self, step: int) -> str | None:
        return self.truth.get(step, (None, None))[1]

    def recovered(self, life: Life, now: float) -> bool:
        """Whether this worker has just followed the others into a recovered run."""
        start = life.records[0]["t"]
        return any(
            f["fault"] == "disaster" and start < f["until"] for f in self.stalls(now - 10, now)
        )

    def stalls(self, start: float, end: float) -> list[Record]:
        return [fault for fault in self.outside(start, end) if fault["may_stall"]]

    @cached_property
    def truth(self) -> dict[int, tuple[str, str]]:
        """Each step's key and digest."""
        model = Model(self.job["state_bytes"], self.job["seed"])
        truth = {}
        with ThreadPoolExecutor(4) as pool:
            while True:
                truth[model.step] = model.key, model.digest(pool.map)
                if model.step + 1 not in self.updates:
                    return truth
                model.advance(self.updates[model.step + 1]["hash"])

    def outside(self, start: float, end: float) -> list[Record]:
        """Faults that came from beyond the supervisors, such as partitions."""
        return [f for f in self.faults if "names" in f and f["t"] <= end and f["until"] >= start]

    def network_faults(self, start: float, end: float) -> list[Record]:
        cuts = [f for f in self.faults if f["fault"].startswith("cut") and "life" in f]
        return self.outside(start, end) + [f for f in cuts if f["t"] <= end and f["until"] >= start]

    def around(self, start: float, end: float) -> str:
        near = [f for f in self.faults if f["t"] <= end and f["until"] >= start]
        return ", ".join(f"{f['fault']} {f.get('life', '')} {f['t'] - start:+.1f} s" for f in near)
