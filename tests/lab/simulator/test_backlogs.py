"""A standby can produce every step that it has voted for."""

import pytest

from swarmfill.group.node.status import Traffic, describe
from swarmfill.lab.simulator import worker
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, take_steps, view

HOLDERS = {"h0", "h1", "h2"}


@pytest.fixture
def world(monkeypatch):
    """Its standbys hold the votes, and apply nothing for a minute, as in a save with no room."""
    monkeypatch.setattr(worker, "_BACKLOG_BYTES", 52_000)  # Fifty of the simulator's updates.
    world = group("a", log_steps=20)
    for name in sorted(HOLDERS):
        world.join(Host(name, stable=True), standby=True)
    world.run_until(lambda: {*view(world).voters} == HOLDERS, "the standbys get no votes")
    for name in sorted(HOLDERS):
        world.pause(name, 60, trainer_only=True)
    return world


def test_standbys_give_up_their_votes_before_they_would_drop_an_update(world):
    voted = {}
    for _ in range(100):
        voted |= dict.fromkeys(HOLDERS.intersection(view(world).voters), view(world).step)
        take_steps(world, 1)
    assert view(world).voters == ("w0",)
    world.kill("w0")
    world.timeline.run(60)
    assert all(world.workers[name].life.step >= voted[name] for name in HOLDERS)


def test_they_are_shown_as_lagging_and_vote_again_once_they_keep_up(world):
    def lagging(asked):
        members = describe(world.workers[asked].node, Traffic()).members
        return {each.name for each in members if each.lagging}

    world.timeline.run(13)
    assert lagging("w0") == lagging("h0") == HOLDERS
    world.timeline.run(80)
    assert {*view(world).voters} == HOLDERS and not lagging("w0")
