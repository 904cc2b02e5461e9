"""Each rule has a story that holds with it, and fails once the rule is patched out."""

import msgspec
import pytest

from swarmfill.errors import JoinRefused, ProtocolError
from swarmfill.group import events
from swarmfill.group.allreduce.round import Round
from swarmfill.group.allreduce.sums import Sum
from swarmfill.group.catchup.learner import Failure
from swarmfill.group.context import Context
from swarmfill.group.leader import selecting, voters
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.leader.proven_members import ProvenMembers, ProvenSet
from swarmfill.group.log import records
from swarmfill.group.members.stragglers import TrainerWatch
from swarmfill.group.messages import Envelope, Offer, Prepare, Promise, RequestKind, Send, Vote
from swarmfill.group.node import status
from swarmfill.group.node.lifecycle import Requester
from swarmfill.group.node.machine import Node
from swarmfill.group.node.stalls import Stalls
from swarmfill.group.paxos import recovery
from swarmfill.group.paxos.instance import Paxos
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.network import Weather
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.division import whole_root
from swarmfill.transfer.fetch.vote import Vote as RootVote
from swarmfill.transfer.serve.pool import ShardPool
from swarmfill.worker.life import Life
from swarmfill.worker.life.verifying import Verifying
from tests.lab.simulator.staging import (
    contributors,
    group,
    hosts,
    run_briskly_until,
    slow_step,
    take_steps,
    view,
)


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
    world.checker.recovered(world.workers["w2"], [])
    world.workers["w2"].sidecar.node.recover([], world.workers["w2"].sidecar.now)
    world.heal()
    world.timeline.run(0.1)
    step = world.workers["w2"].life.step
    world.timeline.run(5)
    assert list(view(world).members) == ["w2"] and world.workers["w2"].life.step > step + 10


def offer_arrives_without_its_update():
    world = group("abb", update_bytes=8 << 10)  # So small, it is accepted as it arrives.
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


def things_change_while_a_proposal_is_out(update_bytes=8 << 10):
    world = group("abc", update_bytes=update_bytes)
    leader = world.workers["w0"].sidecar.node.replica
    world.join(Host("w3"), standby=True)
    world.timeline.run(1)
    run_briskly_until(world, lambda: leader.proposal and leader.proposal.payload)
    run_briskly_until(world, lambda: not leader.proposal)
    # The step's proposal reaches only w1, which decides it and can tell nobody.
    world.cut(["w0", "w1"], ["w2"], one_way=True)
    run_briskly_until(world, lambda: leader.proposal and leader.proposal.payload)
    world.cut(["w1"], ["w0", "w3"], one_way=True)
    world.workers["w3"].promote()
    run_briskly_until(world, lambda: "w3" in leader.office._requests)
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
    world = group("aaaaaaaaa", freeze_s=4.0, discovery=False)
    world.join(Host("w9"), ["w1"])
    world.settle()


def joins_overlap():
    world = group("aaa", transfer_s=2.0)
    first = world.join(Host("w3"))
    world.timeline.run(1.0)
    world.join(Host("w4"))
    world.settle()
    assert first.pulls.pulled.retries == 0


def nearest_donor_is_corrupt():
    world = group("abb", hash_s=1.0, seals=False)
    take_steps(world, 3)
    slow_step(world)  # No audit finds it first.
    world.fault("w0", "has a bit flipped")
    world.workers["w0"].flip_bit()
    world.join(Host("w3"), ["w0", "w1", "w2"])
    world.settle()


def first_vote_decides(vote, now, poll=RootVote.poll):
    trouble = poll(vote, now)
    if vote._votes:
        vote._votes = dict([next(iter(vote._votes.items()))])
        (vote.roots,) = (each.roots for each in vote._votes.values())
        vote.root = whole_root(vote.roots)
    return trouble


def hand_out_slots_in_use(pool, layout, shards, step, take=ShardPool.take):
    pool._free = list(range(pool.ready))
    return take(pool, layout, shards, step)


def replay_goes_wrong():
    world = group("aaa", transfer_s=1.0)
    world.fault("w3", "replays wrongly")
    joiner = world.join(Host("w3"))
    run_briskly_until(world, lambda: joiner.life.pulls)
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


def odd_joiners_outnumber_the_members(defect="apply"):
    world = group("aa")
    take_steps(world, 3)
    world.fault("the joiners", f"have a wrong {defect}")
    for number in range(2, 7):
        world.join(Host(f"w{number}", defect=defect), ["w0", "w1"])
    world.timeline.run(10)
    assert not world.checker.truth.excuses and world.workers["w0"].life.pulls == 0
    world.settle()


def seat_everybody(*_):
    return ProvenSet(())


def only_proven_member_pauses_beside_a_wrong_length():
    world = group("a")
    world.fault("w1", "has a wrong length")
    world.join(Host("w1", defect="length"))
    take_steps(world, 5)
    world.pause("w0", 12.0, trainer_only=True)
    world.timeline.run(10)
    assert all(each.sidecar.status.stall_cause == "jury" for each in world.live())
    assert "Waiting for: w0" in world.workers["w1"].sidecar.stalled
    world.settle()
    assert not world.checker.truth.excuses


def commonest_length(kinds, *_):
    return max(kinds, key=lambda kind: kinds[kind].bit_count()).length


def bit_flips_in_a_member():
    world = group("aaa")
    take_steps(world, 3)
    world.fault("w1", "has a bit flipped")
    world.workers["w1"].flip_bit()
    world.settle()
    assert not world.checker.truth.excuses


def rootless(reduction, rank, contribution, *rest, of=Sum.of):
    return of(reduction, rank, msgspec.structs.replace(contribution, root=b""), *rest)


def survivor_is_corrupt():
    world = group("a" * 9)
    take_steps(world, 3)
    for number in range(4, 9):
        world.kill(f"w{number}", silent=True)
    world.timeline.run(3)
    world.workers["w0"].flip_bit()
    world.settle()
    assert world.checker.recoveries == 1 and not world.checker.truth.excuses


def cut_off_member_is_recovered_and_the_cut_heals():
    world = group("aaaaa")
    world.cut(["w4"], world.workers)
    world.timeline.run(5)
    old = view(world).run
    world.recover([world.workers["w4"]])
    world.timeline.run(3)
    world.heal()
    world.timeline.run(15)
    assert world.checker.recoveries == 1
    assert all(world.workers[f"w{number}"].life.run == old for number in range(4))


def always_move(node, address, moved):
    node._fall_behind(Failure("moved"), (address,), moved)


def stop_with_survivors(names):
    world = group("a" * 7)
    for name in world.workers.keys() - set(names):
        world.kill(name, silent=True)
    world.timeline.run(5)
    return world


def two_operators_recover_at_once():
    world = stop_with_survivors(["w0", "w1", "w2"])
    world.workers["w1"].sidecar.node.succession.reserve("w0")  # The first has got this far.
    world.recover([world.workers["w1"], world.workers["w2"]])
    assert world.checker.recoveries == 0
    world.settle()
    assert world.checker.recoveries == 1


def survivor_wakes_long_after_the_recovery():
    world = stop_with_survivors(["w0", "w1", "w2"])
    world.cut(["w2"], world.workers)
    world.recover([world.workers["w0"], world.workers["w1"]])
    world.timeline.run(60)
    world.heal()
    world.timeline.run(30)
    assert sorted(view(world).slots) == ["w0", "w1", "w2"]


def summon_only_at_first(succession, address, run, summon=recovery.Succession.summon):
    if succession._context.view.index == 0:
        summon(succession, address, run)


def every_trainer_hangs():
    world = group("aab")
    take_steps(world, 3)
    for name in world.workers:
        world.pause(name, 20.0, trainer_only=True)
    world.timeline.run(15)
    assert all("no trainer has given" in worker.sidecar.stalled for worker in world.live())
    world.settle()
    assert not any(worker.sidecar.stalled for worker in world.live())


def member_wakes_with_an_old_view():
    world = group("aaa")
    world.pause("w2", 5.0)
    world.timeline.run(4.9)
    world.cut(["w2"], ["w0", "w1"])
    world.timeline.run(0.4)
    assert world.workers["w2"].sidecar.status.stall_cause == "waking"
    world.settle()
    assert not world.workers["w2"].sidecar.status.stalled


def one_of_a_pair_falls_behind_the_log():
    world = group("aa", log_steps=1, step_s=0.0)
    take_steps(world, 5)
    world.fault("w1", "has to reload")
    worker = world.workers["w1"]
    worker.sidecar._notify(
        events.Behind("the updates are gone", view(world).run, ("w0",), member=True)
    )
    world.timeline.run(2)
    assert (
        worker.life.pulls == 2
        and worker.training
        and "w1" in contributors(world, view(world).step - 1)
    )
    views = world.checker.runs[view(world).run].views.values()
    assert all("w1" in each.members for each in views if each.step), "it was dropped meanwhile"


def count_the_puller(node, asker, credit=status.credit):
    return credit(node, "")


def nothing(*_):
    return iter(())


def member_is_evicted_while_it_repairs_itself():
    world = group("aaa")
    take_steps(world, 3)
    world.fault("w2", "has a bit flipped")
    world.workers["w2"].flip_bit()
    run_briskly_until(world, lambda: not world.workers["w2"].sidecar.donor.held)
    world.cut(["w2"], ["w0", "w1"])
    world.timeline.run(4)
    world.settle()


def trust_a_stale_view(node, command, now, obey=Node.command):
    if not (isinstance(command, events.Admit) and node.member):
        obey(node, command, now)


RULES = {
    "a request for admission stands": (
        member_is_evicted_while_it_repairs_itself,
        Node,
        "command",
        trust_a_stale_view,
    ),
    "newcomers have no say": (
        lambda: odd_joiners_outnumber_the_members("length"),
        ProvenMembers,
        "proven_set",
        seat_everybody,
    ),
    "the run's length": (
        lambda: odd_joiners_outnumber_the_members("length"),
        selecting,
        "_choose_length",
        commonest_length,
    ),
    "wait for the proven members": (
        only_proven_member_pauses_beside_a_wrong_length,
        selecting,
        "_choose_length",
        commonest_length,
    ),
    "roots go with gradients": (bit_flips_in_a_member, Sum, "of", rootless),
    "compare the survivors": (
        survivor_is_corrupt,
        recovery,
        "_best",
        lambda candidates: next(iter(candidates)),
    ),
    "a live group stays": (
        cut_off_member_is_recovered_and_the_cut_heals,
        Node,
        "_move",
        always_move,
    ),
    "one recovery": (two_operators_recover_at_once, recovery.Succession, "reserve", nothing),
    "late survivors": (
        survivor_wakes_long_after_the_recovery,
        recovery.Succession,
        "summon",
        summon_only_at_first,
    ),
    "every stop is said": (every_trainer_hangs, Stalls, "_overdue_s", lambda *_: 1e9),
    "no old view": (member_wakes_with_an_old_view, Context, "unconfirmed", lambda _: False),
    "a puller is no witness": (
        one_of_a_pair_falls_behind_the_log,
        status,
        "credit",
        count_the_puller,
    ),
    "join never founds": (founder_restarts_while_cut_off, Life, "join", join_or_else_found),
    "messages carry the run": (old_run_meets_the_recovered_one, Node, "_is_ours", lambda *_: True),
    "hold before accepting": (offer_arrives_without_its_update, records, "_check_update", nothing),
    "leavers stay": (
        only_voter_leaves,
        Requester,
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
    "the pin": (joins_overlap, ShardPool, "take", hand_out_slots_in_use),
    "the snapshot's digest": (nearest_donor_is_corrupt, RootVote, "poll", first_vote_decides),
    "the replay's digest": (replay_goes_wrong, Verifying, "_compare_replay", nothing),
    "the commit gate": (
        joiner_takes_its_time,
        Requester,
        "_request_kind",
        lambda self, kind=Requester._request_kind: (
            kind(self) if self._context.member else RequestKind.ADMIT
        ),
    ),
    "rank only the living": (
        joiner_hangs_on_the_doorstep,
        Requester,
        "_request_kind",
        lambda self, kind=Requester._request_kind: (
            RequestKind.RANK if self._context.member else kind(self)
        ),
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


def test_things_may_change_while_a_bulky_proposal_spreads():
    things_change_while_a_proposal_is_out(256 << 10)


def test_newcomers_with_another_apply_cost_the_members_nothing_however_many():
    odd_joiners_outnumber_the_members()
