"""An admission that meets a step's vote."""

import msgspec

from swarmfill.group.messages import Offer
from swarmfill.group.paxos.acceptor import LogReplica
from swarmfill.group.paxos.pipeline import Pipeline
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    group,
    hosts,
    run_briskly_until,
    take_steps,
    watch,
)


def node(world, name):
    return world.workers[name].sidecar.node


def step_being_voted_on(**job):
    """w0 leads, far from the other voters. w5 and w6 stand by beside it."""
    world = group("abbcc", **job)
    for host in hosts("aa", first=5):
        world.join(host, standby=True)
    take_steps(world, 10)
    leader = node(world, "w0").replica
    assert leader.office and len(node(world, "w0").view.voters) == 5
    run_briskly_until(world, lambda: not leader.proposal)
    run_briskly_until(world, lambda: leader.proposal and leader.proposal.payload)
    return world, leader


def admission_takes_one_vote():
    world, _ = step_being_voted_on(update_bytes=8 << 10)  # A bulky one spreads before its vote.
    began = world.timeline.now
    world.workers["w5"].promote()
    run_briskly_until(world, lambda: node(world, "w5").member)
    assert world.timeline.now - began < 2 * world.network.far_s * 0.9
    world.settle()


def second_joiner_asks_after_the_offer():
    world, leader = step_being_voted_on()
    step, heads = leader.proposal, set()

    def see(_sender, _receiver, body, _size):
        if isinstance(body, Offer) and body.record.previous == step.view.head:
            heads.add(msgspec.msgpack.encode((body.ballot, body.record)))

    watch(world, see)
    for name in ("w5", "w6"):
        world.workers[name].promote()
        run_briskly_until(world, lambda name=name: name in leader.office._requests)
    assert leader.proposal is step
    run_briskly_until(world, lambda: node(world, "w5").member and node(world, "w6").member)
    assert len(heads) == 1
    world.settle()


def voter_has_both_offers_and_no_votes():
    world, leader = step_being_voted_on()
    run_briskly_until(world, lambda: not leader.proposal)
    world.timeline.run(0.1)
    voter, offers = node(world, "w1"), []
    watch(world, lambda *sent: offers.append(sent[2]) if isinstance(sent[2], Offer) else None)
    run_briskly_until(world, lambda: leader.proposal and leader.proposal.payload)
    step = leader.proposal
    world.workers["w5"].promote()
    run_briskly_until(world, lambda: any(each.ahead for each in offers))
    voter.replica.take_offer(Offer(step.ballot, step.record), step.payload)
    voter.replica.take_offer(next(each for each in offers if each.ahead), b"")
    voter.replica.poll(leaving=False)
    assert voter.view.head == step.record.previous
    world.settle()


def test_an_admission_does_not_wait_for_the_vote_on_a_step():
    assert_needs_its_rule(admission_takes_one_vote, Pipeline, "extend", lambda *_: None)


def test_the_leader_proposes_what_it_has_offered_and_nothing_else():
    def forget(self, due=Pipeline.due):
        offer = due(self)
        return offer if offer and offer.ballot[1] != self._context.me.name else None

    assert_needs_its_rule(second_joiner_asks_after_the_offer, Pipeline, "due", forget)


def test_an_offer_ahead_is_no_proof_that_the_record_before_it_is_chosen():
    def believe(self, offer, payload, take=LogReplica.take_offer):
        take(self, Offer(offer.ballot, offer.record), payload)

    assert_needs_its_rule(voter_has_both_offers_and_no_votes, LogReplica, "take_offer", believe)
