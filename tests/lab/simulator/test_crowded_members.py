"""A crowd spreads over the members, and nobody is refused because others came too."""

from collections import Counter

import pytest

from swarmfill.lab.simulator.line import Line
from swarmfill.lab.simulator.model import Host
from swarmfill.transfer.serve.server import ShardServer
from tests.lab.simulator.staging import group, listen, take_steps
from tests.lab.simulator.swarms import PARTS

SEATS = 2


@pytest.fixture
def served(monkeypatch):
    """The most newcomers that each server has had at once."""
    most, open_session = Counter(), ShardServer.open

    def counted(server, session, now):
        open_session(server, session, now)
        first_pulls = (each for each in server.sessions if not each.request.run)
        most[server] = max(most[server], sum(not each.request.waits for each in first_pulls))

    monkeypatch.setattr("swarmfill.transfer.serve.server.SEATS", SEATS)
    monkeypatch.setattr(ShardServer, "open", counted)
    return most


def let_in(world, count, neighbors=("w0",)):
    said = listen(world)
    world.fault("a crowd", "comes")
    joiners = [world.join(Host(f"j{n}", "ab"[n % 2]), neighbors) for n in range(count)]
    world.run_until(lambda: all(each.join_s for each in joiners), "some did not join")
    assert not said("fails")
    return joiners


@pytest.mark.parametrize("discovery", [False, True])
@pytest.mark.parametrize("parts", [(), PARTS[:8]], ids=["whole", "in parts"])
def test_a_founder_passes_a_crowd_on_to_those_that_are_in(served, parts, discovery):
    world = group("a", part_bytes=parts, discovery=discovery, source_bytes=1 << 30)
    joiners = let_in(world, 16)
    assert max(served.values()) == SEATS
    assert sum("w0" not in each.pulls.pulled.bytes_by_source for each in joiners) >= 4


def test_a_joiner_waits_for_as_long_as_the_pulls_ahead_of_it_take(served):
    world = group("a", part_bytes=PARTS[:8], transfer_s=40.0, source_bytes=1 << 30)
    assert let_in(world, SEATS + 1)[-1].life.pulls == 1 and max(served.values()) == SEATS


@pytest.mark.parametrize(("sources", "most"), [(0, 3), (2, 5)])
def test_a_small_state_is_not_worth_dialling_everybody(monkeypatch, sources, most):
    world = group("ab" * 5, part_bytes=PARTS, source_bytes=int(sum(PARTS) / (sources + 0.5)))
    take_steps(world, 4)
    dialled, dial = Counter(), Line.__init__

    def counted(line, world, joiner, *rest):
        dialled[joiner] += 1
        dial(line, world, joiner, *rest)

    monkeypatch.setattr(Line, "__init__", counted)
    let_in(world, 12)
    assert max(dialled.values()) <= most


def test_a_joiner_waits_for_members_that_are_cut_off_during_its_pull():
    world = group("aaa", part_bytes=PARTS, transfer_s=2.0)
    take_steps(world, 4)
    said, joiner = listen(world), world.join(Host("new", "z"), ["w0"])
    world.timeline.run(1)
    world.cut(["new"], ["w0", "w1", "w2"])
    world.timeline.run(90)
    world.heal()
    world.run_until(lambda: joiner.join_s or said("fails"), "it did not join")
    assert not said("fails")


@pytest.mark.parametrize("after_s", [-3, 0.5], ids=["before it comes", "during its pull"])
def test_a_joiner_in_a_region_that_is_cut_off_waits_for_it_to_come_back(after_s):
    world = group("aabbcc", part_bytes=PARTS[:8], transfer_s=1.0)
    take_steps(world, 6)
    said, sides = listen(world), (["w4", "w5", "new"], ["w0", "w1", "w2", "w3"])
    world.timeline.later(3 + after_s, world.cut, *sides)
    world.timeline.run(3)
    joiner = world.join(Host("new", "c"), ["w4", "w5"])
    world.timeline.run(150)
    world.heal()
    world.run_until(lambda: joiner.join_s or said("fails"), "it did not join")
    assert not said("fails")


def test_a_joiner_whose_donors_have_died_silently_asks_its_other_neighbors():
    """The last of them was no member when the pull began."""
    world = group("aaa", part_bytes=PARTS, transfer_s=2.0)
    take_steps(world, 4)
    said, joiner = listen(world), world.join(Host("new", "z"), ["w0", "later"])
    world.timeline.run(1)
    world.cut(["new"], ["w0", "w1", "w2"])
    world.timeline.run(30)
    world.join(Host("later"))
    world.timeline.run(30)
    assert "later" in joiner.pulls.pulled.bytes_by_source and not said("fails")
