"""Each rule against a wrong state or a lost copy has a story that fails once it is patched out."""

import dataclasses
import functools

import msgspec
import pytest

from swarmfill import roots
from swarmfill.errors import SwarmfillError
from swarmfill.group.conduct import Conduct
from swarmfill.group.leader import proposer, proven_members, selecting
from swarmfill.group.leader.proposer import Leader
from swarmfill.group.leader.root_collector import RootCollector
from swarmfill.group.node.lifecycle import Requester
from swarmfill.group.paxos import recovery
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.world import World
from swarmfill.roots import Lineage, rule
from swarmfill.transfer.fetch.roster import Roster
from swarmfill.worker.checking.self_check import SelfCheck
from swarmfill.worker.checking.verification import AuditRemedy, VerificationStatus
from swarmfill.worker.life.state import LifeState
from swarmfill.worker.saving.custody import Custody
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    flip,
    flip_in_apply,
    group,
    hosts,
    listen,
    next_step,
    run_briskly_until,
    slow_step,
    take_steps,
    unsealed,
    view,
)


def large_group(regions, **job):
    world = group(regions, hash_s=1.0, **job)
    take_steps(world, 3)
    return world


def flipped_bit_makes_a_wild_gradient():
    world = large_group("aab")
    world.workers["w1"].wild = True
    next_step(world)
    world.timeline.run(0.05)
    flip(world, "w1")
    step = view(world).step
    take_steps(world, 3)
    assert contributors(world, step + 1) == {"w0", "w2"} and world.workers["w1"].life.pulls == 2


def bit_flips_after_the_audits_hash():
    world = large_group("aab")
    next_step(world)
    world.timeline.run(0.15)
    world.workers["w1"].wild = True
    flip(world, "w1")
    step = view(world).step
    take_steps(world, 3)
    assert contributors(world, step + 1) == {"w0", "w2"}


def bit_flips_before_any_audit():
    world = World(0, Job(hash_s=1.0, seals=False))
    world.launch(hosts("a"))
    world.run_until(lambda: world.workers["w0"].training, "the run did not start", look_s=0.01)
    assert not view(world).peaks
    world.workers["w0"].wild = True
    flip(world, "w0")
    take_steps(world, 1)


def another_program_vouches_for_a_joiner():
    """It copies them before the audit of their first wrong step."""
    world = group("aa", hash_s=2.0, transfer_s=1.0)
    for number in range(2, 5):
        world.join(Host(f"w{number}", "b", differs_at=30))
    world.fault("the joiners", "have an apply that differs from step 30")
    run_briskly_until(world, lambda: view(world).step == 29)
    slow_step(world)
    misled = world.join(Host("w5", "b", differs_at=30), ("w2", "w3", "w4"))
    run_briskly_until(world, lambda: misled.join_s)
    assert misled.corrupt and not misled.life.verification.confirmed
    joined_at = view(world).step
    next_step(world)
    assert sorted(view(world).proven_members) == ["w0", "w1"]
    run_briskly_until(world, lambda: misled.lane.dead)
    assert view(world).step - joined_at < 30 and "w5" not in view(world).proven_members


def checkpoint_is_pulled_among_another_program():
    world = group("aa", hash_s=2.0)
    for number in range(2, 6):
        world.join(Host(f"w{number}", "b", differs_at=30))
    world.fault("the joiners", "have an apply that differs from step 30")
    run_briskly_until(world, lambda: view(world).step == 29)
    slow_step(world)
    checkpoint = Checkpoint(world, "b", ("w2", "w3", "w4"))
    run_briskly_until(world, lambda: checkpoint.pulled)
    assert len(view(world).proven_members) == 6, "an audit came first"
    assert world.checker.runs[view(world).run].is_right(checkpoint.step, checkpoint.state)


def newcomers_differ_late(hang=None):
    world = group("aa")
    joiners = [world.join(Host(f"w{number}", differs_at=16)) for number in range(2, 5)]
    world.fault("the joiners", "have an apply that differs from step 16")
    run_briskly_until(world, lambda: view(world).step == 16)
    assert len(view(world).proven_members) == 5
    if hang:
        world.pause(hang, 4.0, trainer_only=True)
    take_steps(world, 2)
    assert [each.lane.dead and each.life.pulls for each in joiners] == [1, 1, 1]
    world.settle()
    assert [world.workers[name].life.pulls for name in ("w0", "w1")] == [0, 1]


def senior_proven_member_is_in_repair_as_two_programs_part(update_bytes=8 << 10):
    """The others are two against two, and its repair is slow, if most of them agree at all."""
    world = group("aaa", transfer_s=1.5, update_bytes=update_bytes)
    for number in (3, 4):
        world.join(Host(f"w{number}", differs_at=20))
    world.fault("the joiners", "have an apply that differs from step 20")
    run_briskly_until(world, lambda: view(world).step == 18)
    flip(world, "w0")
    world.pause("w0", 4.0, trainer_only=True)
    world.job = dataclasses.replace(job := world.job, transfer_s=500.0)
    world.timeline.run(70)
    world.job = job
    assert view(world).step > 22
    world.settle()
    assert not world.checker.truth.excuses


def standbys(world, count):
    spares = [world.join(Host(f"s{number}"), standby=True) for number in range(count)]
    world.timeline.run(3)
    return spares


def standby_breaks_a_pairs_tie():
    world = group("aa")
    (spare,) = standbys(world, 1)
    flip_in_apply(world, "w0")
    take_steps(world, 3)
    assert world.workers["w0"].life.pulls == 1 and spare.join_s is None
    assert not world.checker.truth.excuses


def test_two_stories_of_ties_hold_with_updates_that_spread_first():
    third_member_is_away_as_a_bit_flips(256 << 10)
    senior_proven_member_is_in_repair_as_two_programs_part(256 << 10)


def third_member_is_away_as_a_bit_flips(update_bytes=8 << 10):
    world = group("aaa", update_bytes=update_bytes)
    take_steps(world, 3)
    next_step(world)
    world.pause("w2", 10.0)
    flip(world, "w1")
    world.settle()
    assert world.workers["w1"].life.pulls == 2 and not world.checker.truth.excuses


def newcomer_is_outvoted_as_it_is_ranked_and_the_proven_members_leave():
    world = group("aaa", **unsealed(1.5))
    next_step(world)
    world.join(Host("w3"))
    run_briskly_until(world, lambda: "w3" in view(world).members)
    world.timeline.run(0.01)  # It has said all that it will of this step.
    wrong = world.workers["w3"].sidecar.node.context
    wrong.root_report = msgspec.structs.replace(wrong.root_report, root=b"wrong")
    world.join(Host("w4"))
    run_briskly_until(world, lambda: "w4" in view(world).ranked)
    for name in ("w0", "w1", "w2"):
        world.leave(name)
    run_briskly_until(world, lambda: view(world).acting)
    assert view(world).proven_members == ["w4"]


def standbys_outvote_the_only_member():
    world = group("a")
    spares = standbys(world, 2)
    next_step(world)
    flip(world, "w0")
    world.timeline.run(5)
    assert all(each.training and each.life.pulls == 1 for each in spares)
    assert world.workers["w0"].life.pulls == 1 and not world.checker.truth.excuses


def last_right_copy_is_a_dropped_members():
    """The others outvote the voter, and then go."""
    world = group("aaa")
    take_steps(world, 3)
    next_step(world)
    world.cut(["w2"], ["w0", "w1"])
    run_briskly_until(world, lambda: "w2" not in view(world).members)
    newcomer = world.join(Host("w3"))
    take_steps(world, 5)
    flip(world, "w0")
    run_briskly_until(world, lambda: "w0" in view(world).unproven)
    world.kill("w1"), world.kill(newcomer.name)
    world.timeline.run(3)
    world.settle()
    assert sorted(view(world).slots) == ["w0", "w2"] and world.checker.recoveries == 0


def proven_member_is_outvoted_in_its_absence_and_left_alone():
    world = group("aaa", **unsealed())
    (spare,) = standbys(world, 1)
    next_step(world)
    flip(world, "w0")
    world.pause("w0", 4.5, trainer_only=True)
    next_step(world)
    world.leave("w1"), world.leave("w2")
    world.timeline.run(30)
    assert spare.training and world.workers["w0"].life.pulls == 1


def misfits_outvote_the_only_proven_member():
    """A sound newcomer has no rank yet, so that only the misfits give gradients."""
    world = group("a")
    world.fault("the joiners", "have a wrong length")
    for number in range(1, 4):
        world.join(Host(f"w{number}", defect="length"))
    take_steps(world, 5)
    next_step(world)
    world.join(Host("w4"))
    run_briskly_until(world, lambda: "w4" in view(world).members)
    world.pause("w4", 3.0, trainer_only=True)
    world.pause("w0", 0.1, trainer_only=True)
    flip(world, "w0")
    world.timeline.run(8)
    assert world.workers["w0"].life.pulls == 1 and view(world).length == 16
    world.settle()


def heir_turns_out_to_be_a_misfit():
    world = group("a", step_s=1.5)
    next_step(world)
    world.fault("w1", "has a wrong length")
    world.join(Host("w1", defect="length"))
    world.timeline.run(0.1)
    world.join(Host("w2"))
    run_briskly_until(world, lambda: len(view(world).members) == 3)
    world.leave("w0")
    run_briskly_until(world, lambda: view(world).proven_members == ["w1"])
    take_steps(world, 5)
    assert view(world).proven_members == ["w2"] and view(world).length == 16


def standby_replays_an_audit_result_that_was_overturned():
    world = group("a")
    (late, *others), said = standbys(world, 3), listen(world)
    world.cut([late.name], world.workers)
    for each in others:
        world.pause(each.name, 1.0)
    next_step(world)
    flip(world, "w0")
    run_briskly_until(world, lambda: world.workers["w0"].life.pulls == 1)
    world.settle()
    assert not said("fails") and late.life.pulls == 1


def newcomer_copies_the_founders_flipped_bit():
    """Two right copies, which have no rank, then stand against two wrong ones."""
    world = group("a", hash_s=1.0, seals=False)
    take_steps(world, 3)
    spares, said = standbys(world, 2), listen(world)
    slow_step(world, 2.0)
    flip(world, "w0")
    copy = world.join(Host("w1"))
    world.timeline.run(8)
    assert not said("fails") and [each.life.pulls for each in (*spares, copy)] == [1, 1, 2]
    world.settle()


def founder_hangs(size, newcomers):
    world = World(0, Job())
    world.launch(hosts("a" * size))
    world.run_until(lambda: world.workers["w0"].training, "the run did not start", look_s=0.01)
    world.pause("w0", 100.0, trainer_only=True)
    for host in hosts("a" * newcomers, size):
        world.join(host)
    world.timeline.run(95)
    assert view(world).step > 3
    world.settle()


def sources_die_in_a_repair(**job):
    world = group("aaa", log_steps=4, transfer_s=1.5, **job)
    (spare,) = standbys(world, 1)
    world.timeline.run(2)
    world.pause(spare.name, 8.0)
    world.timeline.run(8)
    step = spare.step
    run_briskly_until(world, lambda: not spare.sidecar.donor.held)
    world.timeline.run(0.7)
    for name in ("w0", "w1", "w2"):
        world.kill(name)
    world.settle()
    assert view(world).formers[-1].step >= step and spare.training


def first_root(check, again=False, fresh=False):
    check.root = check._seal = model.root_of(Job().first_state)
    yield from ()


def nothing(*_):
    return iter(())


def by_numbers(step, root, votes, candidate=rule._candidate):
    found = candidate(step, root, votes)
    return found._replace(seniority=-len(found.claims))


def everybody_seconds(step, claims, logged=b"", weigh=roots.weigh):
    claims = [each._replace(lineage=Lineage(0, each.lineage.matched)) for each in claims]
    return weigh(step, claims, logged)


def at_once(step, finding, *_):
    return selecting._Choice(finding.root, selecting._audit_result(step, finding))


def seated_for_good(seating, *arguments, proven_set=proven_members.ProvenMembers.proven_set):
    return proven_set(seating, *arguments)._replace(acting=False)


def commonest(view, kinds):
    return max(kinds, key=lambda kind: kinds[kind].bit_count()).length if kinds else view.length


IN_PARTS = functools.partial(sources_die_in_a_repair, part_bytes=(3 << 16,) * 6)
RULES = {
    "a wild gradient is checked": (
        flipped_bit_makes_a_wild_gradient,
        SelfCheck,
        "inspect",
        nothing,
    ),
    "a hash after the gradient": (bit_flips_after_the_audits_hash, SelfCheck, "inspect", nothing),
    "the first step is audited": (bit_flips_before_any_audit, SelfCheck, "hash", first_root),
    "a copy counts after an audit": (
        another_program_vouches_for_a_joiner,
        VerificationStatus,
        "confirmed",
        property(lambda _: True, lambda *_: None),
    ),
    "a checkpoint asks the senior": (
        checkpoint_is_pulled_among_another_program,
        Roster,
        "seniors",
        {},
    ),
    "two programs": (newcomers_differ_late, rule, "_candidate", by_numbers),
    "wait for the seniors": (
        lambda: newcomers_differ_late("w1"),
        selecting,
        "_choose_root",
        at_once,
    ),
    "no wait for a repair": (
        senior_proven_member_is_in_repair_as_two_programs_part,
        Requester,
        "_blocks_audit_result",
        lambda _: False,
    ),
    "a standby counts": (standby_breaks_a_pairs_tie, RootCollector, "root_reports", lambda *_: {}),
    "a tie waits": (third_member_is_away_as_a_bit_flips, RootCollector, "expected", lambda _: []),
    "no heir in repair": (
        newcomer_is_outvoted_as_it_is_ranked_and_the_proven_members_leave,
        Conduct,
        "after",
        lambda conduct, slots, update, _, after=Conduct.after: after(conduct, slots, update, None),
    ),
    "standbys take over": (standbys_outvote_the_only_member, LifeState, "is_needed", False),
    "the dropped are asked in": (
        last_right_copy_is_a_dropped_members,
        LifeState,
        "is_needed",
        False,
    ),
    "no seat without a state": (
        proven_member_is_outvoted_in_its_absence_and_left_alone,
        proven_members.ProvenMembers,
        "_alone_in_repair",
        lambda _: False,
    ),
    "no proven member, no change": (
        misfits_outvote_the_only_proven_member,
        selecting,
        "_length_without_proven_members",
        commonest,
    ),
    "an heir only acts": (
        heir_turns_out_to_be_a_misfit,
        proven_members.ProvenMembers,
        "proven_set",
        seated_for_good,
    ),
    "dispute": (
        standby_replays_an_audit_result_that_was_overturned,
        VerificationStatus,
        "remedy",
        lambda *_: AuditRemedy.REPAIR,
    ),
    "a copy is no second": (
        newcomer_copies_the_founders_flipped_bit,
        roots,
        "weigh",
        everybody_seconds,
    ),
    "a hung proven member goes": (
        lambda: founder_hangs(5, 0),
        proposer,
        "_HUNG_PROVEN_MEMBER_S",
        1e9,
    ),
    "newcomers get a rank": (
        lambda: founder_hangs(1, 2),
        Leader,
        "_keeps_newcomers_waiting",
        lambda *_: False,
    ),
    "keep the old state": (sources_die_in_a_repair, Custody, "keep", nothing),
    "keep the old parts": (IN_PARTS, Custody, "keep", nothing),
}


@pytest.mark.parametrize("name", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(name):
    assert_needs_its_rule(*RULES[name])


def test_a_sound_gradient_that_is_out_of_line_is_used_at_once():
    world = large_group("aab")
    next_step(world)
    world.timeline.run(0.3)
    world.workers["w1"].spike, first = 100.0, view(world)
    take_steps(world, 6)
    assert view(world).index - first.index == view(world).step - first.step
    assert all(len(contributors(world, first.step + n)) == 3 for n in range(1, 5))


@pytest.mark.parametrize("job", [{}, {"part_bytes": (8 << 20,) * 3}], ids=["whole", "in parts"])
def test_a_copy_knows_on_whose_word_it_was_taken_though_it_lands_before_the_view(job):
    world = group("a", step_s=1.5, transfer_s=0.01, **job)
    next_step(world)
    spares = [world.join(Host(f"s{number}", "b"), standby=True) for number in range(2)]
    world.timeline.run(1.2)
    heard = world.workers["w0"].sidecar.node.context.peers.table
    assert [heard[each.name].state.root_report.lineage.donor for each in spares] == ["w0", "w0"]


def test_a_standby_that_hangs_holds_up_a_disputed_step_once():
    world = group("aaa")
    (spare,) = standbys(world, 1)
    world.pause(spare.name, 60.0, trainer_only=True)
    next_step(world)
    waits_s = []
    for name in ("w0", "w0"):
        flip(world, name)
        began = world.timeline.now
        take_steps(world, 5)
        waits_s.append(world.timeline.now - began)
    assert waits_s[0] > 4 > 3 > waits_s[1]


def test_a_hung_proven_member_is_not_replaced_by_a_worker_of_another_length():
    world = group("a")
    world.fault("w1", "has a wrong length")
    world.join(Host("w1", defect="length"))
    take_steps(world, 5)
    world.pause("w0", 60.0, trainer_only=True)
    world.timeline.run(59)
    assert view(world).proven_members == ["w0"]


def test_a_run_is_not_recovered_at_the_step_of_a_pull_that_has_not_finished():
    world = group("aaa", transfer_s=5.0)
    joiner = world.join(Host("w3"))
    run_briskly_until(world, lambda: joiner.sidecar.node.view)
    with pytest.raises(SwarmfillError, match="does not follow"):
        joiner.sidecar.node.recover([], joiner.sidecar.now)


def test_a_recovery_does_not_choose_between_two_programs_by_their_numbers():
    survivors = [
        recovery.Survivor(f"w{number}", "run", True, True, "majority", 7, (7, root.encode()))
        for number, root in enumerate("aabbb")
    ]
    with pytest.raises(SwarmfillError, match="different programs"):
        recovery.choose(survivors)
    assert recovery.choose(survivors[1:]).name == "w2"
