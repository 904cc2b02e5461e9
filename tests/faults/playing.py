"""Plays the scenarios of scenarios/faults with a small state, until they settle."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

from swarmfill.lab import scenario
from swarmfill.lab.cast import Options
from swarmfill.lab.checker.findings import Promise
from swarmfill.lab.director import play
from swarmfill.lab.history import Applied, Committed, Corrupted, Ended, Offered
from swarmfill.lab.report import report_of

FOLDER = Path(__file__).parents[2] / "scenarios" / "faults"
SMALLER = 25
"""The state, the updates and the joiners' links all shrink by this factor."""
PATIENCE_MS = 90_000


def load(name, parts=False):
    """With `parts` its pulls roll, under a budget below the state's size."""
    full = scenario.load(FOLDER / f"{name}.json")
    budget_bytes = full.snapshot_budget_bytes or (full.state_bytes // 2 if parts else None)
    return replace(
        full,
        parts=parts,
        snapshot_budget_bytes=budget_bytes and budget_bytes // SMALLER,
        state_bytes=full.state_bytes // SMALLER,
        tensors=min(full.tensors, 100 if parts else 20),
        update_bytes=full.update_bytes // SMALLER,
        duration_ms=PATIENCE_MS,
        links=tuple(map(_slower, full.links)),
        events=tuple(map(_slower, full.events)),
    )


def _slower(part):
    return replace(part, gbps=part.gbps / SMALLER) if getattr(part, "gbps", None) else part


def settled(run):
    """Every event is over, every flaw dealt with, and exactly the living contribute."""
    fired = run.stage.fired
    if len(fired) < len(run.stage.scenario.events) or not run.applied:
        return False
    if any(x and not x.first(Ended) and x not in run.histories for _, x in run.stage.entries):
        return False
    over_ms = max((at_ms + getattr(event, "for_ms", 0) for at_ms, event in fired), default=0)
    living = [each for each in run.histories if not each.first(Ended)]
    if any(each.defect for each in living):
        return False
    for history in living:
        last = history.all(Committed)[-2:]
        if len(last) < 2 or not all(x.used and run.ms(x.at_s) > over_ms for x in last):
            return False
        spoils = sum(isinstance(x, scenario.Spoil) and history.host in x.hosts for _, x in fired)
        if sum(x.flaw in ("nan", "length") for x in history.all(Offered)[:-2]) < spoils:
            return False
        flipped_s = max((each.at_s for each in history.all(Corrupted)), default=None)
        if flipped_s and not any(x.reloaded and x.at_s > flipped_s for x in history.all(Committed)):
            return False
    step = max(run.applied)
    return {offer.size for _, offer in run.offered[step]} == {len(living)}


class Played:
    """A run that settled with no promise broken, and with all the living on the same bytes.

    Unless it is `timed`, the caller judges what broke the promise of a quick join, in `late`.
    """

    def __init__(self, played, keep, timed=True):
        self.run = play(played, Options(until=settled, keep=keep, log_level="INFO"))
        self.report = report_of(self.run)
        self.joins = {each.host: each for each in self.report.joins}
        self.workers = {each.host: each for each in self.report.workers}
        self.logs = "".join(path.read_text() for path in sorted(keep.glob("*.log")))
        broken = self.report.violations
        self.late = [each for each in broken if not timed and each.promise is Promise.QUICK]
        assert broken == self.late, f"{self.report.violations}\n{self.logs}"
        assert self.run.ms(self.run.end_s) < played.duration_ms, f"never settled\n{self.logs}"
        self.survivors = {each.host for each in self.run.members_at(self.run.end_s)}
        digests = {self.workers[host].final_digest for host in self.survivors}
        assert len(digests) == 1
        assert None not in digests
        if all(each.separable and not each.defect for each in self.run.histories):
            assert "pulled whole" not in self.logs  # A reload has no report to say so in.
            rolled = {each.parts for each in self.report.joins if each.outcome == "committed"}
            assert rolled <= {played.tensors if played.parts else 1}

    def history(self, host):
        return [each for each in self.run.histories if each.host == host][-1]

    def scopes(self, host):
        """For each step that left some parts out, those that it advanced."""
        masks = (each.scope for each in self.history(host).all(Applied) if each.scope is not None)
        return [set(np.flatnonzero(np.unpackbits(np.frombuffer(x, np.uint8)))) for x in masks]

    def steps_between(self, start_ms, end_ms):
        return [each for each in self.report.steps if start_ms < each.at_ms < end_ms]
