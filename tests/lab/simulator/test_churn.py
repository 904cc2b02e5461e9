"""What keeps steps on time while members come and go, in simulated time."""

import math
from collections import Counter
from dataclasses import replace

import pytest

from swarmfill.group.members import warming
from swarmfill.group.messages import Decided, Offer, Part, Warm
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, hosts, run_briskly_until, take_steps, view, watch


@pytest.fixture(autouse=True)
def updates_seem_large(monkeypatch):
    """The simulator's payloads are a few bytes, which stand for 256 KB."""
    monkeypatch.setattr("swarmfill.group.members.warming.Warmer._enough_bytes", lambda _: 256 << 10)


@pytest.mark.parametrize("seed", range(3))
def test_no_sum_crosses_a_cold_link_while_the_seniors_leave_one_by_one(seed):
    world, cold = group("abcd" * 5, seed), []
    take_steps(world, 5)

    def see(sender, receiver, body, size):
        far = world.network.rtt_s(sender, receiver) > 0.01
        if far and isinstance(body, Part):
            peer = world.workers[sender].sidecar.node.context.peers.table[receiver]
            cold.extend([(sender, receiver)] * (peer.warmed_bytes < 100_000))

    watch(world, see)
    for number, host in enumerate(hosts("abcd" * 7, first=20)):
        world.leave(f"w{number}")
        world.join(host, [f"w{number + each}" for each in range(8, 14)])
        world.timeline.run(0.7)
    assert not cold and not {f"w{number}" for number in range(20)} & view(world).members.keys()


def test_warming_stops_where_the_rate_is_the_limit():
    world, warmed = group("ab"), Counter()
    watch(world, lambda a, b, body, size: warmed.update({a: size * isinstance(body, Warm)}))
    world.fault("w3", "has a slow link")
    for host in (Host("w2", "c"), replace(Host("w3", "d"), gbps=0.008)):
        world.join(host)
    take_steps(world, 12)
    assert warmed["w3"] < warmed["w2"] / 2


@pytest.mark.parametrize(
    ("region", "large", "count"), [("d", True, 1), ("a", True, 0), ("d", False, 0)]
)
def test_only_a_far_joiner_of_a_large_state_is_sent_filler(monkeypatch, region, large, count):
    world, sent = group("aa"), []
    take_steps(world, 3)
    monkeypatch.setattr(warming, "_LARGE_STATE_BYTES", 0 if large else math.inf)
    monkeypatch.setattr(warming, "_LEAST_BYTES", 0)
    monkeypatch.setattr(
        "swarmfill.group.node.machine.feed_all", lambda *_: None
    )  # No update goes yet.
    filler = "w0", "w2", Warm(echo=False)
    watch(world, lambda a, b, body, size: sent.extend([size] * ((a, b, body) == filler)))
    world.join(Host("w2", region), ["w0"], standby=True)
    world.timeline.run(2.0)
    assert len(sent) == count and all(sent)


def test_a_learner_holds_an_update_before_it_is_decided_and_is_sent_it_once():
    world, sent = group("abc"), Counter()
    learner = world.join(Host("w3", "d"), ["w0"], standby=True).sidecar.node
    take_steps(world, 6)
    run_briskly_until(world, lambda: not learner.replica.proposal)
    run_briskly_until(world, lambda: learner.replica.proposal)
    assert world.workers["w0"].sidecar.node.view.index == learner.view.index
    watch(world, lambda a, b, body, size: sent.update([type(body)] * (b == "w3" and size > 0)))
    step = learner.view.step
    take_steps(world, 6)
    assert learner.view.step >= step + 5 and sent[Offer] >= 5 and not sent[Decided]


def test_a_newcomer_with_a_far_source_starts_its_first_step_with_its_parent():
    world = group("aabbcc")
    take_steps(world, 6)
    joiner = world.join(Host("w6", "c"), ["w2"]).sidecar.node
    parent = world.workers[view(world).trees["c"][0]].sidecar.node
    run_briskly_until(world, lambda: "w6" in parent.view.ranked)
    world.timeline.run(0.005)
    assert "w6" in joiner.view.ranked


def test_a_crowd_of_learners_is_fed_in_turns_and_after_the_members(monkeypatch):
    monkeypatch.setattr("swarmfill.group.catchup.sender._TURN_BYTES", 1)
    world, sent = group("aaaaa"), Counter()
    learners = [world.join(host, ["w0"], standby=True) for host in hosts("a" * 12, first=5)]
    take_steps(world, 8)

    def see(sender, receiver, body, size):
        if sender == "w0" and size and isinstance(body, Offer | Decided):
            sent[world.timeline.now] += 1

    watch(world, see)
    take_steps(world, 6)
    assert sum(sent.values()) >= 5 * 16 and max(sent.values()) <= 4
    assert all(each.sidecar.node.view.step >= view(world).step - 1 for each in learners)
