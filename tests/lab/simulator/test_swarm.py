"""Joiners behind one link divide the state among them, and serve each other."""

import random

import pytest

from swarmfill.lab.simulator import story
from swarmfill.lab.simulator.line import Line
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.target import Target
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.fetch.logged import LogCheck
from swarmfill.transfer.fetch.swarm import SwarmPlanner
from tests.lab.simulator.staging import listen, next_step, run_briskly_until, watch
from tests.lab.simulator.swarms import Refill, beside_a_misread_peer


@pytest.mark.parametrize(("claim", "most"), [("exact", 1.2), ("", 1.4)], ids=["streaming", "dense"])
@pytest.mark.parametrize("count", [2, 9])
def test_each_byte_crosses_about_once(monkeypatch, count, claim, most):
    refill = Refill(monkeypatch, count, claim=claim)
    refill.finish()
    assert refill.crossings < most and all(each.life.pulls == 1 for each in refill.joiners)


def test_a_latecomer_gets_what_has_crossed_from_those_before_it(monkeypatch):
    refill = Refill(monkeypatch, 4)
    refill.world.timeline.run(1.5)
    late = refill.world.join(Host("late", "z"), refill.members)
    refill.finish([*refill.joiners, late])
    assert refill.crossings < 1.2


def test_nobody_waits_for_a_part_that_is_most_of_the_state(monkeypatch):
    refill = Refill(monkeypatch, 3, part_bytes=(1 << 21,))
    refill.world.network.uplinks.clear()
    refill.finish()
    assert all(each.join_s < 1.9 * refill.world.job.transfer_s for each in refill.joiners)


def test_joiners_that_list_each_other_as_neighbors_are_a_swarm_too(monkeypatch):
    refill, names = Refill(monkeypatch, 0), ["j0", "j1", "j2", "j3"]
    refill.finish([refill.world.join(Host(each, "z"), refill.members + names) for each in names])
    assert refill.crossings < 1.3


def with_a_standby(monkeypatch, **job):
    refill = Refill(monkeypatch, 0, **job)
    standby = refill.world.join(Host("spare", "z"), refill.members[:1], standby=True)
    refill.world.run_until(lambda: standby.sidecar.donor.held, "it did not stand by")
    refill.world.timeline.run(1)
    refill.crossed_bytes.clear()
    return refill


@pytest.mark.parametrize("update_kib", [8, 256])
@pytest.mark.parametrize("neighbors", [["w0"], ["w1"], ["w2"], ["spare"], ["spare", "w1"]], ids=str)
def test_a_joiner_takes_the_state_from_a_near_standby(monkeypatch, neighbors, update_kib):
    """The leader, another region's head and that head's child all know of it."""
    refill = with_a_standby(monkeypatch, update_bytes=update_kib << 10)
    joiner = refill.world.join(Host("new", "z"), neighbors)
    refill.finish([joiner])
    assert refill.crossings < 0.1 and "spare" not in joiner.pulls.pulled.witnesses


def test_a_standby_that_has_gone_is_forgotten_everywhere(monkeypatch):
    world = with_a_standby(monkeypatch).world
    world.kill("spare", silent=True)
    world.timeline.run(10)
    assert not any(each.sidecar.donor.learners() for each in world.live())


@pytest.mark.parametrize("first_share", [1, 0.005, 0.001])
def test_an_idle_standby_takes_over_what_a_narrow_link_would_bring_late(monkeypatch, first_share):
    """The members' first orders are half of this state. The standby may be slow at first."""
    refill = with_a_standby(monkeypatch)
    network = refill.world.network
    network.uplinks["z"], network.send_shares["spare"] = 0.05, first_share
    joiner = refill.world.join(Host("new", "z"), refill.members)
    refill.world.timeline.run(3)
    del network.send_shares["spare"]
    refill.finish([joiner])
    assert refill.crossings < 0.35


def test_what_only_a_peer_that_is_passed_over_holds_is_imported(monkeypatch):
    assert beside_a_misread_peer(monkeypatch).world.workers["new"].life.pulls == 1


def beside_a_holder(monkeypatch, seed, regions, stable=False):
    refill = Refill(monkeypatch, 0, seed, regions=regions)
    holder = refill.world.join(Host("m:1", "z", stable=stable), refill.members, standby=True)
    refill.world.run_until(lambda: holder.sidecar.donor.held, "it did not stand by")
    refill.world.timeline.run(2)
    refill.crossed_bytes.clear()
    return refill, refill.world.join(Host("m:2", "z"), refill.members)


@pytest.mark.parametrize("stable", [False, True])
@pytest.mark.parametrize(("seed", "regions"), [(0, "abb"), (1, "abb"), (2, "azz"), (3, "zzz")])
def test_a_joiner_beside_a_holder_takes_nothing_from_other_machines(
    monkeypatch, seed, regions, stable
):
    refill, joiner = beside_a_holder(monkeypatch, seed, regions, stable)
    refill.finish([joiner])
    assert refill.crossings == 0


def test_a_joiner_finds_its_own_holder_among_more_than_it_dials(monkeypatch):
    monkeypatch.setattr("swarmfill.transfer.serve.server._PEERS", 3)
    monkeypatch.setattr("swarmfill.transfer.fetch.rolling.MAX_PEERS", 1)
    refill = Refill(monkeypatch, 0)
    for machine in "abcdm":
        holder = refill.world.join(Host(f"{machine}:1", "a"), refill.members, standby=True)
        refill.world.run_until(lambda each=holder: each.sidecar.donor.held, "it did not stand by")
    refill.world.timeline.run(2)
    refill.finish([joiner := refill.world.join(Host("m:2", "a"), refill.members)])
    assert joiner.pulls.pulled.bytes_by_source["m:1"] > 0.99 * refill.world.job.state_bytes


@pytest.mark.parametrize("after_s", [0.0, 0.6])
@pytest.mark.parametrize("fault", ["dies", "is paused", "hangs"])
def test_a_joiner_turns_to_the_members_if_its_holder_fails(monkeypatch, fault, after_s):
    refill, joiner = beside_a_holder(monkeypatch, 0, "abb")
    refill.world.timeline.run(after_s)
    FAULTS[fault](refill.world, "m:1")
    refill.finish([joiner])
    assert joiner.life.pulls == 1 and joiner.join_s < 6


def test_what_has_come_from_a_peer_that_dies_is_kept_if_another_has_the_rest(monkeypatch):
    refill = Refill(monkeypatch, 0, part_bytes=(1 << 18,) * 8, transfer_s=4.0)
    world = refill.world
    for name in ("s0", "s1"):
        standby = world.join(Host(name, "z"), refill.members, standby=True)
        world.run_until(lambda each=standby: each.sidecar.donor.held, "it did not stand by")
    joiner = world.join(Host("new", "z"), ["s0", "s1"])
    run_briskly_until(world, lambda: joiner.pulls.rolling)
    pull = joiner.pulls.rolling
    run_briskly_until(world, lambda: pull._ledger.used[pull.account.source("s0")] == 1 << 17)
    world.kill("s0")
    refill.finish([joiner])
    assert joiner.pulls.pulled.bytes_by_source.get("s0") == 1 << 17


def test_a_standby_gets_its_updates_from_a_member_that_comes_to_its_region(monkeypatch):
    monkeypatch.setattr("swarmfill.lab.simulator.sidecar.LARGE_BYTES", 0)
    refill, senders = with_a_standby(monkeypatch, regions="abbbbbbbbb"), set()
    refill.finish([refill.world.join(Host("new", "z"), ["w0"])])
    refill.world.timeline.run(3)
    watch(refill.world, lambda sender, to, _, size: to == "spare" and size and senders.add(sender))
    refill.world.timeline.run(3)
    assert senders == {"new"}


FAULTS = {
    "dies": lambda world, name: world.kill(name),
    "dies silently": lambda world, name: world.kill(name, silent=True),
    "is paused": lambda world, name: world.pause(name, 500.0),
    "hangs": lambda world, name: world.pause(name, 500.0, trainer_only=True),
}


def a_third_fails(monkeypatch, fault):
    refill = Refill(monkeypatch, 9)
    refill.world.timeline.run(1.5)
    said = listen(refill.world)
    for victim in refill.joiners[:3]:
        FAULTS[fault](refill.world, victim.name)
    refill.finish(refill.joiners[3:])
    assert refill.crossings < 1.6 and not said("fails")


@pytest.mark.parametrize("fault", FAULTS)
def test_the_rest_join_if_a_third_fails(monkeypatch, fault):
    a_third_fails(monkeypatch, fault)


def test_they_would_wait_for_a_hung_peers_claims_if_none_were_ever_late(monkeypatch):
    monkeypatch.setattr(SwarmPlanner, "_is_late", lambda *_: False)
    refill = Refill(monkeypatch, 2)
    refill.world.timeline.run(1.5)
    FAULTS["hangs"](refill.world, "j0")
    refill.world.timeline.run(15)
    assert not refill.joiners[1].join_s


def test_a_peer_that_sends_very_slowly_does_not_hold_the_other_back(monkeypatch):
    carry = Line.carry

    def slowed(line, room_bytes, senders):
        carry(line, room_bytes / (50 if line.address == "j0" else 1), senders)

    monkeypatch.setattr(Line, "carry", slowed)
    refill = Refill(monkeypatch, 2)
    refill.finish(refill.joiners[1:])
    unshared_s = 2 * refill.world.job.transfer_s / refill.world.network.uplinks["z"]
    assert refill.joiners[1].join_s < unshared_s + 0.5


@pytest.mark.parametrize("name", ["j0", "j1", "j2", "j3"])
def test_a_joiner_does_not_wait_for_updates_from_a_member_that_has_left(monkeypatch, name):
    """The leaver lingers for as long as the joiner asks it, and gets no update meanwhile."""
    monkeypatch.setattr("swarmfill.lab.simulator.sidecar.LARGE_BYTES", 0)
    refill = Refill(monkeypatch, 0, regions="aaaa", update_bytes=1 << 20)
    world = refill.world
    next_step(world)
    world.leave("w0")
    world.timeline.run(0.15)
    refill.finish([joiner := world.join(Host(name), refill.members[::-1])])
    assert joiner.join_s < 2


def a_peer_passes_on_a_flipped_bit(monkeypatch):
    """It flips after the importer has checked that part, and before the others fetch it."""
    refill = Refill(monkeypatch, 4)
    world, (victim, *others) = refill.world, refill.joiners
    run_briskly_until(world, lambda: victim.pulls.rolling)
    pull = victim.pulls.rolling
    run_briskly_until(world, lambda: pull._imported & pull._ours.keys())
    victim.flip_bit(part := max(pull._imported & pull._ours.keys()))
    wrong = victim.state[part]
    run_briskly_until(world, lambda: any(each.state[part:][:1] == (wrong,) for each in others))
    refill.finish(others)
    assert not any(each.corrupt or each.state[part] == wrong for each in others)
    assert refill.crossings < 1.3 and not world.checker.truth.excuses
    assert all({*each.pulls.pulled.witnesses} <= {*refill.members} for each in others[:1])


def test_what_a_peer_passes_on_is_checked_against_the_log(monkeypatch):
    a_peer_passes_on_a_flipped_bit(monkeypatch)
    monkeypatch.setattr(LogCheck, "judge", lambda *_: None)
    monkeypatch.setattr(
        LogCheck, "has_passed", lambda self, table, _: table.step == self._ledger.step
    )
    monkeypatch.setattr("swarmfill.transfer.fetch.rolling.Rolling._may_check", lambda _: False)
    with pytest.raises((Violation, AssertionError)):
        a_peer_passes_on_a_flipped_bit(monkeypatch)


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds_while_half_of_a_crowd_goes_wrong(seed):
    story.play(seed, swarm=True)


def test_a_crowd_is_sent_nothing_for_the_orders_that_it_gave_before_it_met(monkeypatch):
    refill, steer, allowed = Refill(monkeypatch, 9), Line.steer, {}

    def noted(line, allowed_bytes, *rest):
        if line.address == "w0":
            allowed.setdefault(line.joiner, allowed_bytes)
        steer(line, allowed_bytes, *rest)

    monkeypatch.setattr(Line, "steer", noted)
    monkeypatch.setattr(Target, "guess", lambda self, whole: self._cut.shape)
    refill.finish()
    assert len(allowed) == 9 and sum(map(bool, allowed.values())) <= 2


def test_a_joiner_with_no_part_left_to_order_asks_for_no_room():
    story.play(1300016586)


def test_a_peer_that_once_measured_as_very_slow_is_used_again(monkeypatch):
    assert beside_a_misread_peer(monkeypatch).crossings < 0.5


def test_each_byte_crosses_about_once_into_a_large_crowd_that_is_short_of_cores(monkeypatch):
    refill = Refill(monkeypatch, 20, on_events=True)
    world, chance = refill.world, random.Random(0)
    for _ in range(35):
        world.pause(chance.choice(refill.joiners).name, 0.6)
        world.timeline.run(0.1)
    refill.finish()
    assert refill.crossings < 1.2


@pytest.mark.parametrize("seed", range(3))
def test_every_promise_holds_while_half_of_a_crowd_that_takes_turns_goes_wrong(monkeypatch, seed):
    monkeypatch.setattr("swarmfill.transfer.wire.CROWDS_PEERS", 2)
    monkeypatch.setattr("swarmfill.transfer.serve.turns._PEERS_TURNS", 1)
    monkeypatch.setattr("swarmfill.group.catchup.sharing._STAR_PEERS", 2)
    story.play(seed, swarm=True)
