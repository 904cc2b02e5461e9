"""Joins and checkpoints that compete for the donors' memory and links."""

import dataclasses

import pytest

from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.fetch import rolling, whole
from swarmfill.transfer.fetch.account import PullAccount
from tests.lab.simulator.staging import (
    gaps_s,
    group,
    listen,
    next_step,
    run_briskly_until,
    take_steps,
    tight_group,
)

PARTS = (1 << 16,) * 16
KINDS = pytest.mark.parametrize("parts", [(), PARTS], ids=["whole", "in parts"])


def crowd(world, count, neighbors=()):
    joiners = []
    for number in range(count):
        joiners.append(world.join(Host(f"j{number}"), neighbors))
        world.timeline.run(0.15)
    return joiners


def test_a_crowd_shares_an_opaque_state_that_only_all_pools_together_can_hold():
    world = tight_group(3, Job().state_bytes // 3 + 1, transfer_s=1.5)
    since, joiners = len(world.checker.step_times), crowd(world, 4)
    world.settle()
    assert all(each.life.pulls == 1 for each in joiners) and max(gaps_s(world, since)) < 0.5


def test_a_join_that_fits_no_pools_holds_up_one_step_for_no_longer_than_its_pull():
    world, lines = tight_group(2, Job().state_bytes // 4, transfer_s=1.0), []
    world._tracer, since = lines.append, len(world.checker.step_times)
    world.fault("j0", "is too large")
    (joiner,) = crowd(world, 1)
    world.timeline.run(5)
    assert joiner.training and not any("j0: fails" in line for line in lines)
    *others, longest = sorted(gaps_s(world, since))
    assert max(others) < 0.5 < longest < 2


@pytest.mark.parametrize(("transfer_s", "seed"), [(20.0, 0), (60.0, 0), (60.0, 1), (60.0, 2)])
def test_a_worker_joins_while_training_waits_for_a_checkpoint(transfer_s, seed):
    world = group("aab", seed, part_bytes=PARTS, usual_shards=2, transfer_s=transfer_s)
    take_steps(world, 3)
    checkpoint = Checkpoint(world, "a", ("w0",))
    world.fault("the checkpoint", "is slow")
    run_briskly_until(world, lambda: world.workers["w0"].state_reader.stays)
    said, joiner = listen(world), world.join(Host("j0"))
    world.run_until(lambda: checkpoint.pulled and joiner.training, "the join did not end")
    assert not said("fails")


@KINDS
def test_far_members_take_over_from_a_donor_that_dies_near_the_end(parts):
    world = group("abb", part_bytes=parts, discovery=False)
    take_steps(world, 3)
    joiner = world.join(Host("j0"), ["w0"])
    run_briskly_until(world, lambda: joiner.state and any(joiner.state[1:]))
    world.timeline.run(0.1)
    world.kill("w0")
    world.settle()
    assert joiner.life.pulls == 1 and joiner.join_s < 3


def checkpointed():
    world = group("aab", part_bytes=PARTS, usual_shards=2, transfer_s=4.0)
    take_steps(world, 3)
    return world, Checkpoint(world, "a", ("w0",))


def test_donors_stay_at_a_step_for_a_checkpoint_that_fits_no_pools_and_keep_their_places():
    world, checkpoint = checkpointed()
    world.settle()
    assert checkpoint.pulled and all(each.state_reader.stays for each in world.live())


@pytest.mark.parametrize("fault", ["dies", "dies silently", "hangs"])
def test_training_does_not_wait_long_for_a_checkpoint_that_has_stopped(fault):
    world, checkpoint = checkpointed()
    run_briskly_until(world, lambda: any(checkpoint.state))
    since = len(world.checker.step_times) - 1
    if fault == "hangs":
        world.fault(checkpoint.name, fault)
        checkpoint.lane.stop(30)
    else:
        checkpoint.kill(silent=fault == "dies silently")
    world.timeline.run(20)
    assert max(gaps_s(world, since)) < (2 if fault == "dies" else 7)
    world.settle()


def slow_donor(parts, regions="a"):
    """Audits are rare in it, so none finds a wrong bit first."""
    job = {"transfer_s": 1.5, "hash_s": 1.0, "shared_uplink": True, "discovery": False}
    world = group(regions, part_bytes=parts, **job)
    take_steps(world, 3)
    return world


@KINDS
def test_joiners_serve_each_other_when_their_donor_is_slow(parts):
    world = slow_donor(parts)
    joiners = crowd(world, 5)
    world.settle()
    assert world.checker.parts.relayed and all(each.life.pulls == 1 for each in joiners)


@pytest.mark.parametrize("seed", range(3))
def test_two_joiners_of_a_whole_state_take_much_of_it_from_each_other(seed):
    world = group("a", seed, shared_uplink=True, transfer_s=3.2, step_s=20.0)
    next_step(world)
    first, second = (world.join(Host(name)).pulls for name in ("j0", "j1"))
    world.run_until(lambda: first.pulled and second.pulled, "they did not pull")
    passed_bytes = first.pulled.bytes_by_source["j1"] + second.pulled.bytes_by_source["j0"]
    assert passed_bytes > 0.5 * world.job.state_bytes


def test_a_slow_donor_also_names_the_joiners_that_are_done(monkeypatch):
    world, sources, pulled = slow_donor(PARTS), [], PullAccount.pulled

    def noted(*arguments):
        sources.append((report := pulled(*arguments)).bytes_by_source)
        return report

    world.join(Host("early"), ["w0"])
    world.settle()
    monkeypatch.setattr(PullAccount, "pulled", noted)
    crowd(world, 2, ["w0"])
    world.settle()
    assert any("early" in each for each in sources)


@KINDS
def test_a_corrupt_donors_bytes_do_not_pass_by_way_of_another_joiner(parts):
    world = slow_donor(parts, "abb")
    world.fault("w0", "has a bit flipped")
    for place in range(1, len(world.job.first_state)):
        world.workers["w0"].flip_bit(place)
    take_steps(world, 1)
    relayed, joiners = world.checker.parts.relayed, crowd(world, 5, ["w0"])
    run_briskly_until(world, lambda: all(each.join_s for each in joiners))
    assert world.checker.parts.relayed > relayed and not any(each.corrupt for each in joiners)
    assert not world.checker.truth.excuses and not any(j.pulls.setbacks.fallback for j in joiners)


@pytest.mark.parametrize(("parts", "module"), [((), whole), (PARTS, rolling)])
def test_the_checker_objects_if_a_joiner_gives_what_it_lacks(parts, module, monkeypatch):
    world = slow_donor(parts)
    monkeypatch.setattr(module, "runs_of", lambda _: ())
    with pytest.raises(Violation, match="gives shard"):
        crowd(world, 5)
        world.settle()


def test_a_checkpoint_that_would_trickle_for_long_is_refused_and_training_goes_on():
    world, checkpoint = checkpointed()
    run_briskly_until(world, lambda: world.workers["w0"].state_reader.stays)
    world.fault("the checkpoint", "trickles")
    world.job = dataclasses.replace(world.job, transfer_s=3000.0)
    said, steps = listen(world), len(world.checker.step_times)
    world.run_until(lambda: checkpoint.lane.dead, "training still waits for it")
    take_steps(world, 3)
    assert said("bytes a second") and len(world.checker.step_times) > steps


def test_a_joiner_waits_for_the_room_that_a_slow_checkpoint_holds():
    budget_bytes = sum(PARTS) * 2 // 5
    world = tight_group(3, budget_bytes, part_bytes=PARTS)
    world.job = dataclasses.replace(world.job, transfer_s=240.0)
    checkpoint = Checkpoint(world, "a", ("w1",))
    world.fault("the checkpoint", "is slow")
    world.timeline.run(22)
    said, joiner = listen(world), world.join(Host("j0"))
    world.timeline.run(35)
    assert not (said("fails") or checkpoint.lane.dead)
    world.job = dataclasses.replace(world.job, transfer_s=0.2)
    world.run_until(lambda: checkpoint.pulled and joiner.training, "the join did not end")


def test_a_joiner_does_not_wait_for_each_silent_member_in_turn_to_be_its_third_witness():
    world = group("a" * 16, part_bytes=PARTS, transfer_s=1.5, step_s=20.0, discovery=False)
    world.cut(["joiner"], [name for name in world.workers if name not in ("w0", "w1")])
    joiner = world.join(Host("joiner"), ("w0", "w1"))
    world.timeline.run(0.8)
    joiner.flip_bit(max(joiner.pulls.rolling._ledger.held))
    world.timeline.run(5)
    assert joiner.life.member and not joiner.corrupt


def test_a_far_joiner_that_has_missed_a_step_learns_so_from_all_donors_at_once():
    """They keep that step's shards for another joiner, whose describer this one cannot reach."""
    world = group("a" * 9, step_s=0.4, transfer_s=3.0, discovery=False)
    *donors, describer = world.workers
    world.cut(["far"], [describer])
    next_step(world)
    world.join(Host("near"), (describer, *donors))
    world.timeline.run(0.5)
    far, choices = world.join(Host("far", "b"), donors), []
    for _ in range(200):
        world.timeline.run(0.01)
        choices.append(far.pulls._puller._join._choice)
    lost_s = 0.01 * sum(bool(each and each.shared) for each in choices)
    assert 0 < lost_s < 3 * world.network.far_s
