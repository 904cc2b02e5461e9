"""Each rule has a story that holds with it, and fails once the rule is patched out."""

import pytest

from swarmfill.errors import JoinRefused, ProtocolError
from swarmfill.group import events, records, voters
from swarmfill.group.inquiry import Inquiry
from swarmfill.group.messages import Envelope, Offer, Prepare, Promise, Send, Vote, Wish
from swarmfill.group.node import Node
from swarmfill.group.paxos import Paxos
from swarmfill.group.petitioner import Petitioner
from swarmfill.group.reduction import Round
from swarmfill.group.sums import Sum
from swarmfill.group.trainer import TrainerWatch
from swarmfill.lab.simulator.checker import Violation
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.network import Weather
from swarmfill.transfer.leases import LeaseTable
from swarmfill.transfer.pinning import Pinning
from swarmfill.worker.life import Life
from tests.simulator.staging import contributors, group, hosts, run_briskly_until, take_steps, view


def answers(world, sender, receiver, body, payload=b""):
    """What `receiver` says at once to a message made by hand."""
    context, sidecar = world.workers[sender].sidecar.node.context, world.workers[receiver].sidecar
    envelope = Envelope(context.run, context.me.incarnation, body)
    try:
        sidecar.node.receive(sender, sender, envelope, payload, sidecar.now)
    except ProtocolError:
        return []
    return [each.envelope.body for each in sidecar.node.poll(sidecar.now) if isinstance(each, Send)]


def founder_restarts_while_cut_off():
    world = group("aaa")
    world.cut(["w0"], ["w1", "w2"])
    world.join(Host("w0"))
    world.timeline.run(15)
    world.settle()


def join_or_else_found(life, standby=False, join=Life.join):
    try:
        yield from join(life, standby)
    except JoinRefused:
        yield from life.found(events.Found(0, "mean", 1, 0))


def old_run_meets_the_recovered_one():
    world = group("aaa")
    world.cut(["w2"], ["w0", "w1"])
    world.timeline.run(1.5)
    world.checker.recoveries += 1
    world.workers["w2"].sidecar.node.recover([], world.workers["w2"].sidecar.now)
    world.heal()
    world.timeline.run(0.1)
    step = world.workers["w2"].life.step
    world.timeline.run(5)
    assert list(view(world).members) == ["w2"] and world.workers["w2"].life.step > step + 10


def offer_arrives_without_its_update():
    world = group("abb")
    leader = world.workers["w0"].sidecar.node.replica
    run_briskly_until(world, lambda: leader.proposal and leader.proposal.payload)
    offer = Offer(leader.proposal.ballot, leader.proposal.record)
    assert not any(isinstance(body, Vote) for body in answers(world, "w0", "w1", offer))
    whole = answers(world, "w0", "w1", offer, leader.proposal.payload)
    assert any(isinstance(body, Vote) for body in whole)


def only_voter_leaves():
    world = group("ab")
    world.leave("w0")
    world.settle()


def sleeper_asks_about_an_old_record():
    world = group("aaa")
    old_index = view(world).index
    world.cut(["w1"], ["w0", "w2"])
    world.timeline.run(2)  # Now w1 would promise anybody.
    said = answers(world, "w2", "w1", Prepare(old_index, (9, "w2"), b""))
    assert not any(isinstance(body, Promise) for body in said)
    said = answers(
        world, "w2", "w1", Prepare(world.workers["w1"].sidecar.node.view.index + 1, (9, "w2"), b"")
    )
    assert any(isinstance(body, Promise) for body in said)


def things_change_while_a_proposal_is_out():
    world = group("abc")
    leader = world.workers["w0"].sidecar.node.replica
    world.join(Host("w3"), standby=True)
    world.timeline.run(1)
    run_briskly_until(world, lambda: leader.proposal and leader.proposal.payload)
    run_briskly_until(world, lambda: not leader.proposal)
    # The step's proposal reaches only w1, which decides it and can tell nobody.
    world.cut(["w0", "w1"], ["w2"], one_way=True)
    run_briskly_until(world, lambda: leader.proposal and leader.proposal.payload)
    world.cut(["w1"], ["w0"], one_way=True)
    world.workers["w3"].promote()
    world.timeline.run(0.05)
    world.network.cuts.remove(("w0", "w2"))
    world.timeline.run(0.6)
    world.settle()


def one_of_two_dies():
    world = group("aa")
    world.kill("w1")
    take_steps(world, 3)


def fresh_joiners_outnumber_the_founders_and_die():
    world = group("aaa")
    joiners = [world.join(host) for host in hosts("aaaaaa", first=3)]
    world.run_until(lambda: all(each.training for each in joiners), "they did not join")
    take_steps(world, 1)
    for joiner in joiners:
        world.kill(joiner.name)
    take_steps(world, 3)


def parts_arrive_twice():
    world = group("a" * 12)
    world.network.weather = Weather(duplication=0.5, late_s=0.001)
    take_steps(world, 5)


def head_dies():
    world = group("aaabb")
    head, child = view(world).trees["b"]
    step = view(world).step
    world.kill(head, silent=True)
    take_steps(world, 3)
    assert all(child in contributors(world, each) for each in (step + 1, step + 2))


def heads_only(round, leader, sealed, enough, send=Round._send_direct):
    if round._context.me.name in round._context.topology.heads:
        send(round, leader, sealed, enough)


def one_link_fails():
    world = group("aaaaa")
    world.cut(["w0"], ["w4"])
    member = view(world).members["w4"]
    take_steps(world, 20)
    assert view(world).members.get("w4") == member


def donor_freezes_for_long():
    world = group("aaaaaaaaa", freeze_s=4.0)
    world.join(Host("w9"), ["w1"])
    world.settle()


def joins_overlap():
    world = group("aaa", transfer_s=2.0)
    first = world.join(Host("w3"))
    world.timeline.run(1.0)
    world.join(Host("w4"))
    world.settle()
    assert first.retries == 0


def nearest_donor_is_corrupt():
    world = group("abb", hash_s=1.0)  # No audit finds it first.
    take_steps(world, 3)
    world.fault("w0", "has a bit flipped")
    world.workers["w0"].flip_bit()
    take_steps(world, 1)
    world.join(Host("w3"), ["w0", "w1", "w2"])
    world.settle()


def first_vote_decides(pinning, chosen, now):
    pinning.verdict = next(iter(pinning.votes), None)


def replay_goes_wrong():
    world = group("aaa", transfer_s=1.0)
    world.fault("w3", "replays wrongly")
    joiner = world.join(Host("w3"))
    run_briskly_until(world, lambda: joiner.state)
    joiner.state = (0, *joiner.state[1:])
    joiner.corrupt = True
    run_briskly_until(world, lambda: "w3" in view(world).members)
    assert not joiner.corrupt


def joiner_takes_its_time():
    world = group("aaa", transfer_s=1.0)
    world.join(Host("w3"))
    world.settle()


def joiner_hangs_on_the_doorstep():
    world = group("aaa")
    world.join(Host("w3", "b"))
    run_briskly_until(world, lambda: "w3" in view(world).members)
    world.pause("w3", 30.0, trainer_only=True)
    world.timeline.run(2)
    assert "w3" not in view(world).slots


def nothing(*_):
    return iter(())


RULES = {
    "join never founds": (founder_restarts_while_cut_off, Life, "join", join_or_else_found),
    "messages carry the run": (old_run_meets_the_recovered_one, Node, "_is_ours", lambda *_: True),
    "hold before accepting": (offer_arrives_without_its_update, records, "_check_update", nothing),
    "leavers stay": (
        only_voter_leaves,
        Petitioner,
        "_may_go",
        lambda self: not self._context.member,
    ),
    "no old promise": (sleeper_asks_about_an_old_record, Paxos, "_counts", lambda *_: True),
    "one value a ballot": (
        things_change_while_a_proposal_is_out,
        Paxos,
        "may_propose",
        lambda paxos: paxos._elected,
    ),
    "odd voters": (one_of_two_dies, voters, "seats", lambda count: count),
    "seasoned voters": (
        fresh_joiners_outnumber_the_founders_and_die,
        records,
        "SEASONING_STEPS",
        0,
    ),
    "disjoint sums": (parts_arrive_twice, Sum, "overlaps", lambda *_: False),
    "direct sends": (head_dies, Round, "_send_direct", heads_only),
    "several probes": (one_link_fails, Inquiry, "_corroborated", lambda *_: True),
    "freezes extend": (donor_freezes_for_long, TrainerWatch, "freezing", nothing),
    "the pin": (joins_overlap, LeaseTable, "_free_slot", lambda *_, **__: 0),
    "the snapshot's digest": (nearest_donor_is_corrupt, Pinning, "_judge", first_vote_decides),
    "the replay's digest": (replay_goes_wrong, Life, "_compare_replay", nothing),
    "the commit gate": (
        joiner_takes_its_time,
        Petitioner,
        "_wish",
        lambda self, wish=Petitioner._wish: wish(self) if self._context.member else Wish.ADMIT,
    ),
    "rank only the living": (
        joiner_hangs_on_the_doorstep,
        Petitioner,
        "_wish",
        lambda self, wish=Petitioner._wish: Wish.RANK if self._context.member else wish(self),
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(rule, monkeypatch):
    story, owner, name, mutant = RULES[rule]
    story()
    monkeypatch.setattr(owner, name, mutant)
    with pytest.raises((Violation, AssertionError, ProtocolError)) as failure:
        story()
    print(rule, "->", str(failure.value).splitlines()[0])
