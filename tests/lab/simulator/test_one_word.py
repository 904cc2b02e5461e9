"""A copy that rests on one proven member's word is no second opinion, whoever counts it."""

import dataclasses

import pytest

from swarmfill.group.events import AskSecond, Reloading
from swarmfill.group.members import seconds
from swarmfill.group.messages import Inquire, RequestKind
from swarmfill.group.paxos import recovery
from swarmfill.lab.simulator import model, story
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.world import World
from tests.lab.simulator.staging import (
    LAB,
    between_audits,
    flip,
    group,
    hosts,
    joined,
    keeps_its_first_state,
    listen,
    next_step,
    run_briskly_until,
    slow_step,
    take_steps,
    unsealed,
    view,
)


def outsider_copies_the_seniors_flip(place, standby, **job):
    world = between_audits(LAB, **job)
    world.fault("w0", "has a bit flipped")
    world.workers["w0"].flip_bit(place)
    outsider = world.join(Host("out"), ("w0",), standby=standby)
    run_briskly_until(world, lambda: outsider.sidecar.node.context.root_report)
    world.timeline.run(1.0 if standby else 0.1)
    return world


def assert_the_two_right_proven_members_win(world, neighbors):
    said = listen(world)
    insider = world.join(Host("in", nat="A"), neighbors, standby=True)
    run_briskly_until(world, lambda: insider.sidecar.node.context.root_report)
    world.timeline.run(10)
    assert not said("fails") and world.workers["w0"].life.pulls == 1


@pytest.mark.parametrize(
    "seed",
    [
        830305529,
        830406693,
        940100448,
        940005139,
        320200199,
        2200020162,
        2200030832,
        2200032398,
        320500136,
    ],
)
def test_the_seeds_that_once_failed(seed):
    story.play(seed)


def test_a_copy_breaks_no_tie():
    world = between_audits([Host("w0"), Host("w1", "b", nat="B")])
    flip(world, "w0")
    world.join(Host("new"))
    world.timeline.run(20)
    assert world.checker.runs[view(world).run].tied


def test_a_later_join_elsewhere_does_not_make_a_copy_a_second():
    assert_the_two_right_proven_members_win(outsider_copies_the_seniors_flip(3, True), ("w1", "w2"))


@pytest.mark.parametrize("place", [1, 2, 3])
def test_a_proven_member_is_no_witness_to_a_part_from_its_own_copy(place):
    job = {"part_bytes": (100 << 20,) * 6, "discovery": False}
    assert_the_two_right_proven_members_win(
        outsider_copies_the_seniors_flip(place, False, **job), ("out",)
    )


def test_a_copy_does_not_decide_a_recovery():
    survivors = [
        recovery.Survivor(name, "run", True, name != "copy", "majority", 7, (7, root))
        for name, root in (("w0", b"wrong"), ("copy", b"wrong"), ("w1", b"right"))
    ]
    with pytest.raises(recovery.SwarmfillError, match="--from"):
        recovery.choose(survivors)


def proven_member_flips_after_giving_its_root(copies):
    """It waits for a newcomer, which holds the right state and hangs."""
    world = group("a", step_s=1.5, discovery=False)
    joined(world, "a", proven=False)
    run_briskly_until(world, lambda: "w1" in view(world).ranked)
    world.timeline.run(0.05)
    world.pause("w1", 45.0, trainer_only=True)
    world.timeline.run(1.6)
    flip(world, "w0")
    for number in range(copies):
        world.join(Host(f"c{number}"), ("w0",))
    return world


@pytest.mark.parametrize("copies", [1, 2])
def test_a_proven_members_first_root_stays_its_vote_against_copies_of_its_flip(copies):
    world = proven_member_flips_after_giving_its_root(copies)
    said = listen(world)
    world.timeline.run(50)
    world.settle()
    assert keeps_its_first_state(world) and not said("fails")


def test_a_member_that_pulls_again_asks_for_no_rank():
    """With one it would pass for a holder of the state, and the real holder would not be let in."""
    world = group("aa", step_s=5.0)
    next_step(world)
    node = world.join(Host("new")).sidecar.node
    run_briskly_until(world, lambda: node._requester._request_kind() is RequestKind.RANK)
    world.workers["new"].sidecar.submit(Reloading())
    assert node._requester._request_kind() is None


def test_a_flip_in_a_member_that_was_evicted_after_it_gave_its_gradient_ends_no_run():
    world = group("aaaaa")
    take_steps(world, 3)
    next_step(world)
    world.timeline.run(0.05)
    said, others = listen(world), ["w0", "w1", "w2", "w3"]
    for name in others:
        world.pause(name, 20.0, trainer_only=True)
    world.timeline.run(1)
    world.cut(["w4"], others)
    world.run_until(lambda: "w4" not in view(world).members, "it was not evicted")
    flip(world, "w4")
    world.heal()
    world.timeline.run(25)
    world.settle()
    assert keeps_its_first_state(world) and not said("fails") and len(view(world).ranked) == 5


def test_one_copy_of_this_very_step_shows_that_its_donor_has_flipped_since():
    world = group("a", step_s=1.5)
    (copy,) = joined(world, "a", proven=False)
    flip(world, "w0")
    world.settle()
    assert keeps_its_first_state(world) and copy.training and copy.life.pulls == 1


def recovered_beside(standbys, compute_s=0.2, **job):
    world = group([dataclasses.replace(each, compute_s=compute_s) for each in hosts("aaa")], **job)
    take_steps(world, 3)
    for name in standbys:
        world.join(Host(name), standby=True)
    world.timeline.run(3)
    world.kill("w1", silent=True), world.kill("w2", silent=True)
    world.timeline.run(5 + compute_s)
    world.recover(world.live())
    flip(world, "w0")
    return world


def test_a_recovered_run_remembers_the_root_that_it_began_from():
    world = recovered_beside(["spare"])
    world.timeline.run(8)
    world.settle()
    assert keeps_its_first_state(world) and world.workers["w0"].life.pulls == 1


def test_the_last_copy_keeps_its_seal_through_a_recovery_and_puts_one_bit_back():
    world = recovered_beside([])
    said, step = listen(world), view(world).step
    world.timeline.run(8)
    assert said("puts a flipped bit back") and keeps_its_first_state(world)
    assert not world.checker.runs[view(world).run].updates[step + 1][0]


def test_the_last_copy_stops_the_run_if_it_is_known_to_have_flipped():
    world = recovered_beside([])
    world.workers["w0"].flip_bit(mask=4)  # Two bits cannot be put back.
    said, step = listen(world), view(world).step
    world.timeline.run(8)
    assert said("fails")[0] == "w0" and not world.checker.runs[view(world).run].updates.get(
        step + 1
    )


def test_a_joiner_that_waits_in_a_stopped_run_joins_the_recovered_one():
    world = group("aaa", part_bytes=(3 << 16,) * 6)
    world.kill("w0", silent=True), world.kill("w2", silent=True)
    world.timeline.run(5)
    joiner, said = world.join(Host("new"), ("w0", "w1", "w2")), listen(world)
    world.timeline.run(5)
    world.recover(world.live())
    world.timeline.run(15)
    assert joiner.training and not said("fails")


def test_an_outvoted_donor_whose_trainer_hangs_serves_no_more():
    world = group([Host("w0", compute_s=0.05), Host("w1"), Host("w2")], **unsealed())
    next_step(world)
    flip(world, "w0")
    run_briskly_until(world, lambda: world.workers["w0"].last_root[0] == view(world).step)
    world.pause("w0", 20.0, trainer_only=True)
    run_briskly_until(world, lambda: "w0" in view(world).unproven)
    world.timeline.run(0.5)
    assert world.workers["w0"].sidecar.donor._server._membership.objection(None, False, False)


@pytest.mark.parametrize("job", [{}, {"part_bytes": (8 << 20,) * 3}], ids=["whole", "in parts"])
def test_a_join_through_a_flipped_proven_member_does_not_return_its_state(job):
    world = between_audits(LAB, **job)
    flip(world, "w0")
    outsider = world.join(Host("out"), ("w0",))
    world.run_until(lambda: outsider.join_s, "it did not join", look_s=0.01)
    assert not outsider.corrupt and not world.checker.truth.excuses


def test_a_second_proven_member_is_asked_with_no_wait_for_a_step():
    world = group(LAB, step_s=40.0)
    next_step(world)
    outsider, step = world.join(Host("out"), ("w0",)), view(world).step
    world.timeline.run(6)
    assert outsider.join_s and view(world).step == step and outsider.lineage.compared


def test_a_sound_outsider_is_not_stopped_for_its_only_witness_whose_apply_is_wrong():
    world = between_audits(LAB)
    world.fault("w0", "has an apply that differs")
    world.workers["w0"].defect = "apply"
    world.job = dataclasses.replace(world.job, transfer_s=1.5)
    said = listen(world)
    world.join(Host("out"), ("w0",))
    world.timeline.run(12)
    assert "out" not in said("`apply` must give")


def test_a_join_does_not_wait_for_a_second_proven_member_that_cannot_say():
    world = group(LAB)
    for name in ("w1", "w2"):
        world.workers[name].sidecar.donor._server.examine = lambda answer, _: answer(None)
    world.join(Host("out"), ("w0",))
    run_briskly_until(world, lambda: world.workers["out"].life.pulls)
    world.timeline.run(1)
    assert world.workers["out"].join_s


def outsider_pulls_from_a_flipped_gateway(seed):
    undialable = [Host(f"w{number}", nat="A") for number in range(3, 9)]
    world = group([*LAB, *undialable], seed, **unsealed(20.0))
    take_steps(world, 3)
    world.timeline.run(1)
    flip(world, "w0")
    outsider = world.join(Host("out"), ("w0",))
    return world, outsider


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize("dead", [3, 7])
def test_proven_members_that_died_silently_do_not_use_up_a_joiners_turns(dead, seed):
    world, outsider = outsider_pulls_from_a_flipped_gateway(seed)
    run_briskly_until(world, lambda: outsider.life.pulls)
    for name in view(world).proven_members[1 : 1 + dead]:
        world.kill(name, silent=True)
    run_briskly_until(world, lambda: outsider.life.is_verified)
    assert outsider.corrupt and outsider.life.verification.disputes


def test_proven_members_that_cannot_say_do_not_end_the_wait_for_one_that_can():
    world, outsider = outsider_pulls_from_a_flipped_gateway(0)
    proven_members = view(world).proven_members
    for name in proven_members[1:3] + proven_members[4:]:
        world.workers[name].sidecar.donor._server.examine = lambda answer, _: answer(None)
    run_briskly_until(world, lambda: outsider.life.is_verified)
    assert outsider.corrupt and outsider.life.verification.disputes


def test_no_turn_is_lost_when_proven_members_have_gone_since_the_last():
    world = group([*LAB, *(Host(f"w{number}", nat="A") for number in (3, 4))])
    take_steps(world, 6)
    gateway, sent = world.workers["w0"].sidecar.node.context, []
    gateway.send = lambda peer, body, *_: sent.append(peer.address)
    seconds.receive(gateway, gateway.peers.at("out"), Inquire(1, "w0", turn=4))
    assert sent == [view(world).proven_members[1]]


def test_a_founder_is_idle_only_until_a_gradient_of_its_is_used():
    world = group("aa")
    views = world.checker.runs[view(world).run].views.values()
    assert {(each.step > 0, each.idle_founder) for each in views} == {(False, "w0"), (True, "")}


def test_the_only_proven_members_flip_at_rest_does_not_beat_a_newcomers_right_state():
    world = group("a", step_s=1.5)
    (newcomer,) = joined(world, "a", proven=False)
    take_steps(world, 1)
    flip(world, "w0")
    world.timeline.run(5)
    assert keeps_its_first_state(world) and newcomer.training and not world.checker.truth.excuses


def test_a_dead_proven_members_flip_does_not_stop_every_live_worker():
    world = World(0, model.Job(step_s=1.5))
    world.launch(hosts("aaa"))
    run_briskly_until(world, lambda: world.workers["w0"].step == 1)
    world.timeline.run(0.1)
    flip(world, "w0")
    said = listen(world)
    run_briskly_until(world, lambda: view(world).step == 2)
    world.kill("w0")
    world.timeline.run(10)
    assert not said("fails") and view(world).step > 4 and keeps_its_first_state(world)


@pytest.mark.parametrize("late_s", [0.0, 2.0])
@pytest.mark.parametrize("mask", [0xFF, 1])
def test_a_lone_workers_first_change_outside_apply_is_not_undone_by_a_standby(mask, late_s):
    """A flip looks the same. So the trainer stops with its state, and the standby takes over."""
    world = group("a", step_s=1.5)
    spare, trainer = world.join(Host("spare"), standby=True), world.workers["w0"]
    take_steps(world, 4)
    next_step(world)
    world.pause("spare", late_s, trainer_only=True)
    world.timeline.run(0.1)
    world.fault("w0", "changes its state")
    trainer.flip_bit(mask=mask)
    changed, said = trainer.state, listen(world)
    world.timeline.run(10)
    assert said("fails") == said("fails: This worker's state changed outside `apply`") == ["w0"]
    assert trainer.state == changed and not trainer.life.pulls
    assert spare.training and keeps_its_first_state(world) and not world.checker.truth.excuses


def test_a_lone_worker_that_changes_its_state_outside_apply_stops_and_keeps_the_change():
    world = group("a", step_s=1.5)
    next_step(world)
    world.timeline.run(0.1)
    world.fault("w0", "changes its state")
    (trainer := world.workers["w0"]).flip_bit(mask=0xFF)
    changed, step, said = trainer.state, trainer.step, listen(world)
    world.timeline.run(5)
    assert said("with no update") == ["w0"] and (trainer.step, trainer.state) == (step, changed)


@pytest.mark.parametrize("job", [{}, {"part_bytes": (1 << 18,) * 3}], ids=["whole", "in parts"])
def test_a_join_does_not_return_a_state_that_has_flipped_since_a_recovery(job):
    world = recovered_beside(["spare"], compute_s=5.0, **job)
    joiner = world.join(Host("new"), ("w0",))
    world.run_until(lambda: joiner.join_s, "it did not join", look_s=0.01)
    assert not joiner.corrupt and not world.checker.truth.excuses


@pytest.mark.parametrize("standbys", [[], ["spare"]])
def test_nor_does_a_checkpoint_hold_it(standbys):
    world = recovered_beside(standbys, compute_s=5.0)
    flipped, said = world.workers["w0"].state, listen(world)
    checkpoint = Checkpoint(world, "a", ("w0",))
    world.timeline.run(4)
    assert not (checkpoint.pulled and checkpoint.state == flipped)
    assert checkpoint.lane.dead and (checkpoint.pulled or said("has changed since its root"))


def test_a_checkpoint_from_outside_a_nat_is_not_the_one_open_proven_members_flip():
    world = between_audits(LAB, 60.0)
    flip(world, "w0")
    checkpoint = Checkpoint(world, "a", ("w0",))
    world.timeline.run(10)
    run = world.checker.runs[view(world).run]
    assert not checkpoint.pulled or run.is_right(checkpoint.step, checkpoint.state)


@pytest.mark.parametrize("step_s", [0.02, 0.4, 40.0])
def test_an_undialable_proven_member_confirms_a_checkpoint_from_outside(step_s):
    world = group([dataclasses.replace(each, compute_s=0.01) for each in LAB], step_s=step_s)
    world.timeline.run(8)
    checkpoint = Checkpoint(world, "a", ("w0",))
    world.timeline.run(8)
    assert checkpoint.pulled.witnesses[0] == "w0" and len(checkpoint.pulled.witnesses) > 1


@pytest.mark.parametrize("flipped", [False, True])
def test_an_undialable_proven_member_that_hangs_or_is_wrong_costs_no_checkpoint(flipped):
    world = between_audits(LAB, 60.0)
    flip(world, "w1") if flipped else world.pause("w1", 30.0)
    world.pause("w2", 30.0 * (not flipped))
    checkpoint = Checkpoint(world, "a", ("w0",))
    world.timeline.run(28)
    assert checkpoint.pulled.witnesses == (("w0", "w2") if flipped else ("w0",))


def test_a_sound_joiner_is_not_stopped_for_witnesses_that_run_another_program():
    """They are all that it can reach at first."""
    hosts_ = [Host(f"w{number}", "bbaaaa"[number]) for number in range(6)]
    world = between_audits(hosts_, discovery=False)
    world.fault("four proven members", "have an apply that differs")
    for each in world.live()[2:]:
        each.defect, each.differs_at = "apply", view(world).step + 1
    slow_step(world)
    world.job = dataclasses.replace(world.job, transfer_s=1.0)
    said, joiner = listen(world), world.join(Host("new"), ("w2", "w3", "w4"))
    world.timeline.run(20)
    assert "new" not in said("`apply` must give") and not joiner.erred
    assert world.workers["new"].training and not world.workers["new"].corrupt


@pytest.mark.parametrize("victim", ["w0", "w1"])
def test_one_proven_members_bytes_and_anothers_root_are_two_words(victim):
    world = group("ab", hash_s=0.25, transfer_s=0.01, part_bytes=(1 << 12,) * 2)
    take_steps(world, 20)
    standby = world.join(Host("spare"), standby=True)
    run_briskly_until(world, lambda: standby.sidecar.donor.held)
    assert len(standby.pulls.pulled.witnesses) == 1
    take_steps(world, 2)
    flip(world, victim)
    said = listen(world)
    world.timeline.run(30)
    assert not said("fails") and keeps_its_first_state(world)


@pytest.mark.parametrize("place", [1, 4])
def test_a_donor_that_was_asked_about_its_own_parts_is_no_second_witness(place):
    """The joiner's own parts fail the first check, so their donors are asked in the next."""
    world = between_audits(LAB, part_bytes=(8 << 20,) * 6)
    for each in world.live():
        each.host = dataclasses.replace(each.host, compute_s=8.0)
    next_step(world)
    world.timeline.run(2)
    world.join(Host("first"), ("w0",))
    world.timeline.run(1.5)
    world.fault("w0", "has a bit flipped")
    world.workers["w0"].flip_bit(place)
    said, joiner = listen(world), world.join(Host("out"), ("w0", "first"))
    joiner.state = world.job.first_state
    run_briskly_until(world, lambda: joiner.pulls.pulled)
    assert joiner.pulls.pulled.bytes_by_source["first"]
    world.timeline.run(45)
    assert not said("fails") and keeps_its_first_state(world) and joiner.training
    assert not world.checker.truth.excuses


def test_a_joiner_that_applies_an_update_to_reach_its_second_witness_seals_it():
    world = group([Host("w0"), Host("w1", nat="A")])
    take_steps(world, 5)
    joiner = world.join(Host("new"), ("w0",))
    tell, asked_at = joiner.tell, []

    def ask_for_the_next_step(command):
        if isinstance(command, AskSecond):
            asked_at.append(command.step)
            command = AskSecond(command.step + 1, command.donor, command.turn)
        tell(command)

    joiner.tell = ask_for_the_next_step
    run_briskly_until(world, lambda: joiner.verified_step is not None)
    assert joiner.step == asked_at[0] + 1 and joiner.life.check.is_sealed


@pytest.mark.parametrize("was_outvoted", [False, True])
def test_the_judge_counts_the_stop_of_a_last_trainer_that_put_a_bit_back(was_outvoted):
    world = group("aaa")
    if was_outvoted:
        flip(world, "w0")
    world.settle()
    world.leave("w1"), world.leave("w2")
    take_steps(world, 3)
    run = world.checker.runs[view(world).run]
    assert (world.workers["w0"] in run.named) == was_outvoted
    said = listen(world)
    flip(world, "w0")
    run_briskly_until(world, lambda: said("fails"))
    assert said("puts a flipped bit back") == ["w0"] and run.tied
    assert [(each.what, each.is_told) for each in world.checker.truth.excuses] == [
        ("w0 stops", True)
    ]
