"""A bit flips in a group that has one or two proven members, and no right copy may be lost in
silence."""

import dataclasses
import functools

import pytest

from swarmfill import roots
from swarmfill.group.events import AuditResult
from swarmfill.group.leader import proven_members, selecting
from swarmfill.group.leader.root_collector import RootCollector
from swarmfill.group.paxos import recovery
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from swarmfill.roots import Lineage
from swarmfill.worker.life.state import LifeState
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    flip,
    flip_in_apply,
    group,
    hosts,
    joined,
    listen,
    run_briskly_until,
    take_steps,
    unsealed,
    view,
)


def proven_newcomers_repair_the_founder():
    world = group("a", step_s=1.5)
    joiners = joined(world, "aaa", proven=True)
    flip(world, "w0")
    world.settle()
    assert world.workers["w0"].life.pulls == 1
    assert all(each.training and each.life.pulls == 1 for each in joiners)


def copies_of_this_very_step_repair_the_founder():
    """No `apply` of theirs can be to blame."""
    world = group("a", step_s=1.5)
    joiners = joined(world, "aaa", proven=False)
    flip(world, "w0")
    world.settle()
    assert world.workers["w0"].life.pulls == 1 and not world.checker.truth.excuses
    assert all(each.training and each.life.pulls == 1 for each in joiners)


def unproven_newcomers_keep_their_copies(standby=False):
    world = group("a", step_s=1.5)
    joiners, said = joined(world, "aaa", proven=False, standby=standby), listen(world)
    step = view(world).step
    # Inside its `apply`, so that their own first one is as likely to blame.
    run_briskly_until(world, lambda: world.workers["w0"].step > step)
    flip(world, "w0")
    take_steps(world, 3)
    run = world.checker.runs[view(world).run]
    assert sorted(said("from the only proven member, w0")) == ["w1", "w2", "w3"]
    assert all(run.has_lost(each.step, each.state) for each in joiners)
    world.settle()


def misbuilt_newcomers_cost_the_founder_nothing():
    world = group("a", step_s=1.5)
    said = listen(world)
    world.fault("the joiners", "have a wrong apply")
    for number in range(1, 5):
        world.join(Host(f"w{number}", defect="apply"))
    world.timeline.run(5)
    world.settle()
    assert sorted(said("from the only proven member")) == ["w1", "w2", "w3", "w4"]
    assert world.workers["w0"].life.pulls == 0 and not world.checker.truth.excuses


def newcomer_breaks_a_pairs_tie():
    world = group("aa", **unsealed(1.5))
    joined(world, "a", proven=True, first=2)
    flip(world, "w1")
    world.settle()
    assert len(view(world).members) == 3 and not world.checker.truth.excuses


def stopped(regions, dead):
    world = group(regions)
    take_steps(world, 3)
    standbys = [world.join(host, standby=True) for host in hosts("aa", first=len(regions))]
    world.timeline.run(3)
    for name in dead:
        world.kill(name, silent=True)
    world.timeline.run(5)
    return world, standbys


def origin_flips_once_it_has_been_chosen():
    world, standbys = stopped("aaa", ["w1", "w2"])
    world.recover(world.live())
    flip(world, "w0")
    world.pause("w3", 1.0), world.pause("w4", 1.0)
    world.timeline.run(8)
    assert all(each.life.pulls == 1 and each.training for each in standbys)
    world.settle()
    assert world.workers["w0"].life.pulls == 1


def last_proven_member_is_corrupt_beside_two_standbys():
    world, _ = stopped("aaa", ["w1", "w2"])
    flip(world, "w0")
    world.settle()
    assert world.checker.recoveries == 1 and not world.checker.truth.excuses


def outvoted_voter_is_cut_off_from_the_last_copies(transfer_s=1.0):
    world = group("a", step_s=1.5, transfer_s=transfer_s)  # By default it is cut in mid-repair.
    joined(world, "aa", proven=True)
    flip(world, "w0")
    run_briskly_until(world, lambda: "w0" in view(world).unproven)
    world.cut(["w0"], ["w1", "w2"])
    world.timeline.run(8)
    world.settle()
    assert len(view(world).slots) == 3


def last_proven_member_leaves_a_misfit_and_a_sound_newcomer():
    world = group("a", step_s=1.5)
    world.fault("w1", "has a wrong length")
    world.join(Host("w1", defect="length"))
    take_steps(world, 4)
    joined(world, "a", proven=True, first=2)
    world.leave("w0")
    run_briskly_until(world, lambda: "w0" not in view(world).members)
    assert view(world).unproven == ("w1",)


def plain_audit_result(step, finding):
    return AuditResult(step, finding.root)


def without_lineage(step, claims, logged=b"", weigh=roots.weigh):
    return weigh(step, [each._replace(lineage=Lineage()) for each in claims], logged)


def without_proof(step, claims, logged=b"", weigh=roots.weigh):
    unseated = [each._replace(proven=each.seniority == 0) for each in claims]
    return without_lineage(step, unseated, logged, weigh)


def no_flaws(*_):
    return proven_members._Flaws(*[False] * 5)


def most_proven_members(candidates):
    return max(candidates, key=lambda held: sum(each.proven_member for each in candidates[held]))


STANDBYS = functools.partial(unproven_newcomers_keep_their_copies, standby=True)
RULES = {
    "the proven have a say": (proven_newcomers_repair_the_founder, roots, "weigh", without_proof),
    "copies have a say": (
        copies_of_this_very_step_repair_the_founder,
        roots,
        "weigh",
        without_lineage,
    ),
    "members": (
        unproven_newcomers_keep_their_copies,
        selecting,
        "_audit_result",
        plain_audit_result,
    ),
    "standbys": (STANDBYS, selecting, "_audit_result", plain_audit_result),
    "a tie waits": (newcomer_breaks_a_pairs_tie, RootCollector, "root_reports", lambda *_: {}),
    "survivors": (origin_flips_once_it_has_been_chosen, recovery.Succession, "outvoted", True),
    "no lone origin": (
        last_proven_member_is_corrupt_beside_two_standbys,
        recovery,
        "_best",
        most_proven_members,
    ),
    "the last copies are asked back": (
        outvoted_voter_is_cut_off_from_the_last_copies,
        LifeState,
        "is_needed",
        False,
    ),
    "the heir": (
        last_proven_member_leaves_a_misfit_and_a_sound_newcomer,
        proven_members.ProvenMembers,
        "_flaws",
        no_flaws,
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(rule):
    assert_needs_its_rule(*RULES[rule])


def test_misbuilt_newcomers_look_the_same_and_cost_the_founder_nothing(caplog):
    misbuilt_newcomers_cost_the_founder_nothing()
    assert "other bytes than w0, the only proven member" in caplog.text


def test_copies_that_have_no_rank_yet_outvote_the_founder_before_its_bit_spreads():
    world = group("a", hash_s=0.04, transfer_s=1.5)
    take_steps(world, 5)  # So an audit falls between their admission and their rank.
    joiners = [world.join(host) for host in hosts("aaa", 1)]
    run_briskly_until(world, lambda: all(each.sidecar.donor.held for each in joiners))
    flip(world, "w0")
    take_steps(world, 1)
    world.job = dataclasses.replace(world.job, transfer_s=0.6)
    world.join(Host("w4"))
    take_steps(world, 8)
    world.settle()
    pulls = [each.life.pulls for each in world.workers.values()]
    assert pulls == [1, 1, 1, 1, 1] and not world.checker.truth.excuses


def test_an_outvoted_voter_whose_repair_is_quick_can_be_cut_off_too():
    outvoted_voter_is_cut_off_from_the_last_copies(transfer_s=0.2)


def test_a_pair_that_differs_stops_and_is_excused_once():
    world = group("aa")
    take_steps(world, 3)
    flip_in_apply(world, "w1")
    step = world.workers["w1"].step
    world.settle()
    assert [each.what for each in world.checker.truth.excuses] == [
        f"step {step} was declared a tie"
    ]


def test_states_are_judged_again_after_an_excuse():
    world = group("a")
    flip_in_apply(world, "w0")
    take_steps(world, 3)
    world.settle()
    assert len(world.checker.truth.excuses) == 1
    world.workers["w0"].state = (0, 0, 0, 0)
    with pytest.raises(Violation, match="wrong step"):
        take_steps(world, 2)


def test_a_learner_that_does_not_know_why_steps_have_stopped_holds_up_no_recovery():
    member = recovery.Survivor("w0", "run", True, True, "majority", 7, (7, b"a"))
    learner = member._replace(name="w1", member=False, proven_member=False, cause="waiting")
    assert recovery.choose([member, learner]).name == "w0"
    for survivors in ([learner], [member, learner._replace(step=8)]):
        with pytest.raises(recovery.SwarmfillError, match="alive"):
            recovery.choose(survivors)


def test_a_sound_newcomer_waits_for_the_only_proven_member_says_so_and_then_goes_on():
    world = group("a", step_s=1.5)
    (newcomer,) = joined(world, "a", proven=False)
    run_briskly_until(world, lambda: "w1" in view(world).ranked)
    world.pause("w0", 60.0, trainer_only=True)
    step = view(world).step
    world.timeline.run(30)
    assert view(world).step == step and newcomer.sidecar.status.stall_cause == "jury"
    assert "Waiting for: w0" in newcomer.sidecar.stalled
    world.timeline.run(25)
    assert view(world).step > step + 3
    world.settle()
    assert [each.life.pulls for each in world.workers.values()] == [0, 1]
