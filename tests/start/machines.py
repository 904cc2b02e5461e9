"""Machines with real checkpoints, and what a restart of them decides."""

import msgspec
import numpy as np
import pytest

from swarmfill.descent import Descent, Origin
from swarmfill.net.credentials import Credentials
from swarmfill.ops import wire
from swarmfill.start import notes
from swarmfill.start.choosing import decide
from swarmfill.start.holdings import Holdings
from swarmfill.state.tree import Tree
from swarmfill.worker.saving.saver import Saver
from tests.checkpoint.folders import run_id
from tests.ops.runs import run as run

FIRST = Origin(run_id("r"))


class Machine:
    def __init__(self, run, name):
        self.name, self._credentials = name, Credentials.load(run.keys[name])
        self.folder = run.file.parent / f"notes-{name}"
        self.file = run.file.parent / f"saved-{name}/c.safetensors"
        self.file.parent.mkdir()

    def save(self, letter, step, descent=None, value=1.0, at_s=1.0, path=None):
        descent = descent or Descent()
        saver = Saver(
            self._credentials, "step", lambda: run_id(letter), descent_of=lambda _: descent
        )
        saver.publish(step, Tree({"w": np.array([value, step] * 50)}).capture())
        saver.entered_at_s = at_s
        return saver.save(path or self.file, stalled=True)

    def hand_over(self, step):
        note = notes.Note("copy", FIRST.run.hex(), step, "a", (), 2, 1, "mean", True)
        notes.begin(self.folder, note.spent())
        self.save("r", step, path=self.folder / "copy")


@pytest.fixture
def pair(run):
    return Machine(run, "a"), Machine(run, "b")


def outcome(machines):
    """The chosen step, or the reason for the wait."""
    holdings, wanted = [Holdings(each.file, each.folder) for each in machines], []
    while True:
        answers = {}
        for life, (each, held) in enumerate(zip(machines, holdings, strict=True)):
            ballot = (note := notes.read(each.folder)) and wire.Ballot(each.name, note, True)
            own = each.name, life, "list", None, True, False, (*held.read(wanted),), ballot
            text = msgspec.msgpack.encode(wire.Empty(*own, entered=notes.last_run(each.folder)))
            answers[each.name] = msgspec.msgpack.decode(text, type=wire.Empty)
        decision = decide(answers, answers["a"])
        if not (wanted := [each.state.where for each in decision.unread]):
            return decision.chosen.state.step if decision.chosen else decision.reason
