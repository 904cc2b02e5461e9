"""A founder's link is all that its first joiners have, wherever they are."""

import pytest

from swarmfill.lab.simulator.line import Line
from swarmfill.lab.simulator.model import Host
from swarmfill.transfer.serve.turns import FOUNDERS_TURNS
from tests.lab.simulator.founders_crowd import copies
from tests.lab.simulator.staging import group
from tests.lab.simulator.swarms import PARTS


@pytest.mark.parametrize("star_peers", [16, 4], ids=["few", "crowd"])
def test_the_founder_sends_each_update_once(star_peers):
    assert sum(n for (sender, _), n in copies(star_peers).items() if sender == "w0") == 1


def crowd_on_a_founder(count, seed=0, **job):
    """The founder's link is no faster than a joiner's."""
    job = {"transfer_s": 6.0, "hash_s": 4.0, "shared_uplink": True, "on_events": True} | job
    world = group("a", seed, claim="exact", part_bytes=PARTS[:32], **job)
    world.fault("a crowd", "comes")
    return world, [world.join(Host(f"j{n}", "abcd"[n % 4]), ["w0"]) for n in range(count)]


def finish(world, joiners):
    world.run_until(lambda: all(each.join_s for each in joiners), "some did not join")
    assert all(each.life.pulls == 1 for each in joiners)
    return sorted(each.join_s / world.job.transfer_s for each in joiners)


def test_a_crowd_beyond_the_usual_seats_comes_in_one_wave(monkeypatch):
    monkeypatch.setattr("swarmfill.transfer.serve.server.SEATS", 6)
    times = finish(*crowd_on_a_founder(18))
    assert times[-1] < 1.3 * times[0] and times[-1] < 2.2


def test_the_founder_gives_out_a_few_parts_at_a_time_and_each_once_at_first(monkeypatch):
    given, arrive = [], Line._arrive

    def noted(line, shipment):
        if line.address == "w0":
            given.append(shipment.label[1])
        arrive(line, shipment)

    monkeypatch.setattr(Line, "_arrive", noted)
    world, _ = crowd_on_a_founder(18)
    world.timeline.run(6)
    lines = world.workers["w0"].sidecar.donor._sessions
    assert 0 < sum(bool(each.shipments) for each in lines) <= FOUNDERS_TURNS
    assert len({*given}) > 0.85 * len(given) > 20


@pytest.mark.parametrize("fault", ["dies silently", "is paused", "hangs"])
def test_those_whose_turn_it_is_hold_nobody_up_if_they_fail(fault):
    world, joiners = crowd_on_a_founder(18, transfer_s=3.0)
    world.timeline.run(1)
    victims = {
        line.joiner for line in world.workers["w0"].sidecar.donor._sessions if line.shipments
    }
    for name in victims:
        world.pause(name, 500.0, fault == "hangs") if "dies" not in fault else world.kill(
            name, True
        )
    assert victims and finish(world, [each for each in joiners if each.name not in victims])[-1] < 6


def test_joiners_that_cannot_reach_each_other_do_not_wait_for_turns():
    world, joiners = crowd_on_a_founder(0, shared_uplink=False)
    joiners = [world.join(Host(f"j{n}", nat=f"n{n}"), ["w0"]) for n in range(12)]
    assert finish(world, joiners)[-1] < 1.6
