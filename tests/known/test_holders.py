"""Known bugs of holders and of a run's end. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.world import World
from tests.lab.simulator.staging import group, take_steps
from tests.start import stage
from tests.start.spot import Spot
from tests.start.story import play

SEED = 6


def known(entry):
    return pytest.mark.xfail(reason=entry, strict=False, raises=AssertionError)


class KilledFounder(Spot):
    is_due = False

    async def kills_the_founder(self):
        """It has won the votes, and its run has yet to begin."""
        self.is_due = True
        await self.starts(self.names)
        assert await self.until(lambda: self.live, 200)

    def before_founding(self, name):
        if self.is_due:
            self.is_due = False
            self.crash(self.machines[name])
            raise stage.Killed


@known("killed-founder-keeps-the-holders-votes.md")
def test_a_fleet_goes_on_after_its_founder_was_killed_with_the_votes(tmp_path, caplog):
    script = "hands_over_unattended", "replaces_all", "kills_the_founder"
    play(tmp_path, caplog, SEED, False, script, kind=KilledFounder)


@known("own-loop-paused-at-the-end-waits.md")
def test_a_worker_that_was_paused_while_the_others_left_in_order_ends(monkeypatch):
    ended = []
    monkeypatch.setattr(World, "closed", lambda _, worker, error: ended.append(worker.name))
    take_steps(world := group("aaa"), 6)
    world.pause("w2", 30)
    world.timeline.run(15)
    for name in "w0", "w1":
        world.leave(name)
    world.timeline.run(90)
    assert "w2" in ended
