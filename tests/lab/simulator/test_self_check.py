"""A worker checks itself, and the log holds the roots. Each rule has a story that needs it."""

import dataclasses
import functools

import msgspec
import pytest

from swarmfill.group.allreduce.round import Round
from swarmfill.group.events import Contribute
from swarmfill.group.leader.proposer import Leader
from swarmfill.group.members import seconds
from swarmfill.group.messages import Inquire
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from swarmfill.roots import Lineage, Seals, rule
from swarmfill.worker.checking.self_check import SelfCheck
from swarmfill.worker.life.auditing import Auditing
from swarmfill.worker.life.verifying import Verifying
from tests.lab.simulator.nats import unheard_standby
from tests.lab.simulator.staging import (
    GUARDED,
    LAB,
    assert_needs_its_rule,
    at_rest,
    between_audits,
    contributors,
    flip,
    flip_at,
    flip_in_apply,
    gaps_s,
    group,
    is_clean,
    joined,
    keeps_its_first_state,
    listen,
    next_step,
    run_briskly_until,
    take_steps,
    view,
)

JOBS = {"small": {}, "guarded": GUARDED}


def pair_is_repaired_with_no_vote(job=None, name="w0", place=0):
    world = group("aa", **job or {})
    take_steps(world, 3)
    at_rest(world)
    said, pulls = listen(world), world.workers[name].life.pulls
    flip_at(world, name, place)
    world.settle()
    assert is_clean(world) and not said("fails") and world.workers[name].life.pulls == pulls + 1


def bit_flips_between_the_gradient_and_the_update():
    world = group([Host("w0", compute_s=0.05), Host("w1")])
    take_steps(world, 3)
    next_step(world)
    run_briskly_until(world, lambda: world.workers["w0"].sidecar.node.replica.round.entered)
    flip(world, "w0")
    world.settle()
    assert is_clean(world) and world.workers["w0"].life.pulls == 1


def both_change_the_state_alike():
    """It is their program's doing, which no repair from a standby may undo in silence."""
    world = group("aa")
    spare = world.join(Host("spare"), standby=True)
    take_steps(world, 6)
    at_rest(world)
    said, pair = listen(world), [world.workers[name] for name in ("w0", "w1")]
    for each in pair:
        each.flip_bit(mask=0xFF)
    kept = [(each.state, each.life.pulls) for each in pair]
    world.checker.calm = False
    world.timeline.run(15)
    assert sorted(said("fails: This worker's state changed outside `apply`")) == ["w0", "w1"]
    assert [(each.state, each.life.pulls) for each in pair] == kept
    assert spare.training and keeps_its_first_state(world)


def sole_trainer_changes_its_state_beside_a_standby():
    world = group("a", step_s=1.5)
    world.join(Host("spare"), standby=True)
    take_steps(world, 4)
    at_rest(world)
    trainer = world.workers["w0"]
    flip(world, "w0")
    changed = trainer.state
    world.timeline.run(10)
    assert trainer.lane.dead and trainer.state == changed and world.workers["spare"].training


def lone_worker_flips():
    at_rest(world := group("a"))
    flip(world, "w0")
    world.timeline.run(5)
    assert not any(each.training for each in world.live()) or keeps_its_first_state(world)


def joiner_copies_the_only_members_flip():
    take_steps(world := group("a", step_s=5.0), 2)
    at_rest(world)
    flip(world, "w0")
    joiner = world.join(Host("new"))
    world.timeline.run(3)
    assert not joiner.join_s or joiner.state != world.workers["w0"].state


def joiners_copy_a_flip_that_their_donor_has_yet_to_notice():
    world = group("a", step_s=1.5, discovery=False)
    joined(world, "a", proven=False)
    run_briskly_until(world, lambda: "w1" in view(world).ranked)
    world.timeline.run(0.05)
    world.pause("w1", 8.0, trainer_only=True)
    world.timeline.run(1.6)
    flip(world, "w0")
    said = listen(world)
    for number in range(2):
        world.join(Host(f"c{number}"), ("w0",))
    world.timeline.run(15)
    world.settle()
    assert keeps_its_first_state(world) and not said("fails")
    # The wait for w1 also saves that run, so the rule is asked by itself too.
    donor = rule.Claim("w0", b"sealed", True, Lineage(sealed=True))
    copy = rule.Claim("c0", b"flipped", False, Lineage.of_copy(7, "w0"))
    assert rule.weigh(7, [donor, copy]).repaired == ("c0",)


def juniors_run_another_program_while_two_seniors_hang():
    world = group([Host("w0"), Host("w1"), *(Host(f"j{n}", differs_at=12) for n in range(3))])
    run_briskly_until(world, lambda: all(each.step == 12 for each in world.live()))
    world.timeline.run(0.05)
    for name in ("w0", "w1"):
        world.pause(name, 4.0, trainer_only=True)
    said = listen(world)
    world.timeline.run(10)
    assert not said("whether their program")  # The seals have told the leader that.
    assert contributors(world, 13) <= {"w0", "w1"}
    assert sorted(said("another program")) == ["j0", "j1", "j2"]


def two_newcomers_with_another_apply_join_a_lone_founder(job=None):
    world = group("a", step_s=1.5, **job or {})
    next_step(world)
    world.fault("the joiners", "have another apply")
    # They go wrong in the common state, which every update writes.
    differs_at = len(world.job.part_group_bytes)
    world.run_until(lambda: view(world).step >= differs_at, "the group has stopped")
    at_rest(world)
    said = listen(world)
    joiners = [world.join(Host(name, differs_at=differs_at)) for name in ("w1", "w2")]
    world.run_until(lambda: all(each.lane.dead for each in joiners), "they were not stopped")
    assert sorted(said("from the only proven member")) == ["w1", "w2"]
    assert joiners[0].state == joiners[1].state and not world.workers["w0"].life.pulls
    world.settle()
    assert is_clean(world)


def outsider_joins_in_a_slow_step():
    world = group(LAB, **GUARDED, step_s=40.0)
    next_step(world)
    outsider, step = world.join(Host("out"), ("w0",)), view(world).step
    world.timeline.run(3)
    assert outsider.sidecar.donor.held and view(world).step == step == view(world).roots.step


def never(*_, **__):
    return iter(())


def agrees(*_):
    return True
    yield


def everybody_is_proven(step, root, votes, candidate=rule._candidate):
    proven = (
        each._replace(proven=True, lineage=msgspec.structs.replace(each.lineage, on_trial=()))
        for each in votes
    )
    return candidate(step, root, [*proven])


NEWCOMERS = two_newcomers_with_another_apply_join_a_lone_founder
RULES = {
    "a seal": (pair_is_repaired_with_no_vote, SelfCheck, "changed", False),
    "a lone worker's seal": (lone_worker_flips, SelfCheck, "changed", False),
    "the only member's seal": (
        joiner_copies_the_only_members_flip,
        Verifying,
        "_has_its_donors_seal",
        agrees,
    ),
    "a part's seal": (
        functools.partial(pair_is_repaired_with_no_vote, GUARDED, place=3),
        Seals,
        "_compare",
        lambda *_: None,
    ),
    "a check before the update": (
        bit_flips_between_the_gradient_and_the_update,
        SelfCheck,
        "inspect",
        never,
    ),
    "a change that two make": (both_change_the_state_alike, rule, "_editors", lambda *_: []),
    "a sole trainer's change": (
        sole_trainer_changes_its_state_beside_a_standby,
        rule,
        "_editors",
        lambda *_: [],
    ),
    "its heir": (
        sole_trainer_changes_its_state_beside_a_standby,
        Auditing,
        "_await_successor",
        never,
    ),
    "a copy has no vote against a seal": (
        joiners_copy_a_flip_that_their_donor_has_yet_to_notice,
        rule,
        "_copied_a_change",
        lambda *_: False,
    ),
    "a hung trainer's seal votes": (
        juniors_run_another_program_while_two_seniors_hang,
        Round,
        "_last_word",
        lambda _: {},
    ),
    "only a proven apply votes": (NEWCOMERS, rule, "_candidate", everybody_is_proven),
    "also on parts": (
        functools.partial(NEWCOMERS, GUARDED),
        rule,
        "_candidate",
        everybody_is_proven,
    ),
    "early roots": (
        outsider_joins_in_a_slow_step,
        Leader,
        "_early_audit_result",
        lambda *_: None,
    ),
}


@pytest.mark.parametrize("name", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(name):
    assert_needs_its_rule(*RULES[name])


def test_the_judge_excuses_no_flip_that_its_holder_could_have_found(monkeypatch):
    monkeypatch.setattr(SelfCheck, "changed", False)
    with pytest.raises(Violation, match="could have checked it"):
        pair_is_repaired_with_no_vote()


@pytest.mark.parametrize("place", [0, 1, 8])
@pytest.mark.parametrize("name", ["w0", "w1"])
def test_a_guarded_part_is_repaired_by_fetching_it_alone(name, place):
    world = group("aa", **GUARDED, transfer_s=0.05)
    take_steps(world, 3)
    at_rest(world)
    flip_at(world, name, place)
    world.settle()
    pulls = world.workers[name].pulls
    fetched = pulls.repaired_bytes if place else sum(pulls.pulled.bytes_by_source.values())
    assert is_clean(world) and 0 < fetched <= world.job.part_bytes[0] * (1 if place else 8)


@pytest.mark.parametrize("place", [0, 4])
def test_a_lone_guarded_worker_stops_and_gives_its_flip_to_nobody(place):
    world = group("a", **GUARDED)
    at_rest(world)
    founder, said = world.workers["w0"], listen(world)
    flip_at(world, "w0", place)
    joiner, checkpoint = world.join(Host("w1")), Checkpoint(world, "a", ("w0",))
    world.timeline.run(20)
    assert founder.lane.dead and said(f"changed in part {place} at step") == ["w0"]
    assert not (joiner.join_s or checkpoint.pulled)


def test_a_guarded_worker_that_was_dropped_comes_back_with_no_witness():
    world = group("aaa", **GUARDED)
    take_steps(world, 3)
    world.pause("w2", 8.0)
    world.roots.clear()  # The whole roots that donors have hashed.
    world.run_until(lambda: "w2" not in view(world).members, "it was not dropped")
    world.settle()
    assert not world.roots and world.workers["w2"].life.pulls == 1


def test_a_pair_that_is_damaged_after_it_gave_its_roots_stops_and_does_not_wait_for_ever():
    world = group("aa", **GUARDED, step_s=40.0)
    next_step(world)
    world.timeline.run(0.5)  # The roots are about to be logged between steps.
    pair, said = world.live(), listen(world)
    for each in pair:
        flip_at(world, each.name, 1)
        each.seals.verify()
    world.timeline.run(110)
    assert sorted(said("with no update")) == ["w0", "w1"]


def test_a_standby_repairs_the_only_trainer_of_a_guarded_state():
    world = group("a", **GUARDED)
    world.join(Host("spare"), standby=True)
    take_steps(world, 6)
    at_rest(world)
    said = listen(world)
    flip_at(world, "w0", 2)
    world.run_until(lambda: not world.workers["w0"].corrupt, "it was not repaired")
    world.settle()
    assert is_clean(world) and not said("fails")


def test_the_log_holds_each_parts_root_with_those_who_computed_it():
    world = group("aaa", **GUARDED)
    take_steps(world, 30)
    table, states = view(world).roots, world.checker.runs[view(world).run].states
    assert table.step == view(world).step - 1 and len(table.parts) == 9
    for part, logged in table.parts.items():
        steps = range(logged.since, table.step + 1)
        assert {model.root_of((states[step][part],)) for step in steps} == {logged.root}
        assert len(logged.by) == 3 or logged.since <= 1


@pytest.mark.parametrize("job", JOBS)
def test_a_flip_beside_a_hung_senior_proven_member_costs_one_short_gap(job):
    world = group("aaaa", **JOBS[job])
    take_steps(world, 6)
    next_step(world)
    since = len(world.checker.step_times) - 1
    world.pause("w0", 20.0, trainer_only=True)
    world.timeline.run(0.05)
    flip(world, "w1")
    take_steps(world, 2)
    assert max(gaps_s(world, since)) < 3


def test_no_gradient_from_a_large_guarded_states_flipped_part_counts():
    world = group("aab", **GUARDED)
    take_steps(world, 3)
    at_rest(world)
    step = view(world).step
    flip_at(world, "w1", step % 9)  # The part that it is about to offer.
    worker, tell, given = world.workers["w1"], world.workers["w1"].tell, []

    def noted(command):
        if isinstance(command, Contribute):
            given.append(worker.corrupt)
        tell(command)

    worker.tell = noted
    take_steps(world, 2)
    assert "w1" not in contributors(world, step + 1) or (given and not any(given))


def test_a_flip_inside_the_only_proven_members_apply_overwrites_no_newcomer():
    """Nothing can tell it from a newcomer with another `apply`."""
    world = group("a", step_s=1.5)
    (newcomer,), said = joined(world, "a", proven=False), listen(world)
    flip_in_apply(world, "w0")
    world.timeline.run(5)
    run = world.checker.runs[view(world).run]
    assert said("from the only proven member, w0") == ["w1"] and newcomer.life.held
    assert run.lost_first(newcomer.step, newcomer.state) and newcomer.life.pulls == 1


def test_a_last_standby_that_flips_stops_and_says_that_its_own_bytes_changed():
    world = group("a", step_s=1.5)
    take_steps(world, 3)
    next_step(world)
    spare = world.join(Host("spare", stable=True), standby=True)
    run_briskly_until(world, lambda: "spare" in view(world).members)
    world.timeline.run(0.1)
    said = listen(world)
    flip(world, "spare")
    world.leave("w0")
    world.timeline.run(2)
    joiner = world.join(Host("w1"), ("spare",))
    world.timeline.run(10)
    assert spare.lane.dead and said("with no update") == ["spare"] and not joiner.join_s


def test_a_standby_that_cannot_reach_the_proposer_is_repaired_within_30_s():
    world, spare = unheard_standby()
    flip(world, "spare")
    world.timeline.run(30)
    assert not spare.corrupt


@pytest.mark.parametrize("step_s", [12.0, 25.0])
def test_an_outsider_that_is_outvoted_with_its_proven_member_joins_although_steps_are_slow(step_s):
    world = group(LAB)
    world.timeline.run(8)
    for each in world.live():
        each.host = dataclasses.replace(each.host, compute_s=step_s)
    next_step(world)
    next_step(world)
    world.timeline.run(0.5)
    flip(world, "w0")
    joiner = world.join(Host("out"), ("w0",))
    world.timeline.run(6 * step_s + 20)
    assert joiner.training and not joiner.corrupt


def test_a_worker_that_has_restarted_under_a_proven_members_name_seconds_no_checkpoint():
    world = group("aa")
    world.kill("w0", silent=True)  # The only voter, so that it keeps its seat.
    restarted = world.join(Host("w0"), ("w1",))
    run_briskly_until(world, lambda: restarted.sidecar.node.view)
    context, sent = restarted.sidecar.node.context, []
    context.send = lambda _, body: sent.append(body.root)
    seconds.receive(context, context.peers.at("w1"), Inquire(view(world).step, "w1", 0, "w1"))
    assert sent == [b""]


def test_a_founder_that_flips_twice_keeps_a_right_copy():
    """The second flip undoes the first, and a joiner has copied the state after each."""
    world = group("a", step_s=1.5)
    take_steps(world, 3)
    at_rest(world)
    founder, said = world.workers["w0"], listen(world)
    for name in ("w1", "w2"):
        flip(world, "w0")
        founder.corrupt = name == "w1"
        copy = world.join(Host(name), ("w0",))
        run_briskly_until(world, lambda copy=copy: copy.sidecar.donor.held)
    world.settle()
    assert keeps_its_first_state(world) and not (founder.life.pulls or said("fails"))


def test_a_second_proven_member_that_comes_within_reach_during_the_wait_is_asked():
    world = between_audits(LAB, 60.0)
    flip(world, "w0")
    outsider = world.join(Host("out"), ("w0",))
    world.timeline.run(3.5)
    world.cut(["w0"], ["w1", "w2"])
    world.pause("w1", 7.0), world.pause("w2", 7.0)
    world.timeline.run(7)
    world.heal()
    world.timeline.run(20)
    assert outsider.life.verification.disputes and not outsider.join_s


def test_a_run_whose_juniors_differ_is_recovered_from_its_senior():
    """The operator is asked, and is told whose state the longest-serving proven member holds."""
    world = group("aa", hash_s=2.0)
    for number in range(2, 9):
        world.join(Host(f"w{number}", differs_at=30))
    world.fault("the joiners", "have an apply that differs from step 30")
    run_briskly_until(world, lambda: all(each.step == 30 for each in world.live()))
    for name in [each for each in view(world).voters if each not in ("w0", "w1")][:5]:
        world.kill(name, silent=True)
    lines = []
    world._tracer = lines.append
    world.settle()
    (question,) = (line for line in lines if "different programs: w0, w1 at step 30; " in line)
    assert "longest-serving" in question and is_clean(world)


def test_the_judge_sees_an_offer_from_a_damaged_part():
    def story():
        world = group("aab", **GUARDED)
        take_steps(world, 3)
        at_rest(world)
        flip_at(world, "w1", view(world).step % 9)
        world.workers["w1"].wild = True
        take_steps(world, 1)

    assert_needs_its_rule(story, Seals, "_compare", lambda *_: None)


def test_the_judge_does_not_let_a_sound_copy_pass_for_a_damaged_one():
    world = group("aa", **GUARDED)
    at_rest(world)
    world.kill("w0", silent=True)  # The only voter.
    survivor = world.workers["w1"]
    survivor.sealing.scan = lambda parts: dict.fromkeys(parts, b"a wrong hash")
    assert not survivor.seals.verify()
    with pytest.raises(Violation):
        world.settle()
