"""A worker that has fallen behind finds the members that have gone on."""

from swarmfill.bulk.rendezvous import priority
from swarmfill.lab.simulator.model import Host
from swarmfill.transfer.fetch.join import Join
from tests.lab.simulator.staging import (
    flip,
    group,
    next_step,
    run_briskly_until,
    take_steps,
)

GUARDED = {"part_bytes": (1 << 18,) * 4, "claim": "exact"}


def test_a_learner_asks_a_member_that_is_ahead_although_that_one_has_stalled():
    """The damaged leader waits for the standby's root. Only it knows that the updates are gone."""
    world = group("aa", log_steps=1, **GUARDED)
    spare = world.join(Host("spare"), standby=True)
    take_steps(world, 3)
    world.cut(["w1", "spare"], ["w0"])
    take_steps(world, 20)
    flip(world, "w0")
    run_briskly_until(world, lambda: world.workers["w0"].sidecar.stalled)
    world.network.cuts -= {("w0", "w1"), ("w1", "w0")}
    run_briskly_until(world, lambda: world.workers["w1"].sidecar.node.view is None)
    world.heal()
    world.timeline.run(10)
    assert spare.sidecar.node.view is None
    world.settle()
    assert world.checker.recoveries == 1


def test_a_worker_that_fell_behind_tries_the_undialable_members_once_the_open_one_has_left():
    world = group([Host("w0"), *(Host(f"w{n}", nat="A") for n in (1, 2, 3))], log_steps=1)
    spare = world.join(Host("spare", nat="B"), standby=True)
    take_steps(world, 5)
    world.cut(["spare"], ["w0"])
    take_steps(world, 20)
    world.heal()
    run_briskly_until(world, lambda: spare.sidecar.node.view is None)
    world.cut(["spare"], ["w0"])
    world.leave("w0")
    world.timeline.run(5)
    world.settle()  # The operator opens the ports.


def test_a_founder_that_was_dropped_for_hanging_is_called_back_by_members_it_never_knew():
    world = group("aaa")
    world.pause("w0", 12.0, trainer_only=True)
    run_briskly_until(world, lambda: not world.workers["w0"].sidecar.node.member)
    world.cut(["w0"], ["w1", "w2", "new"])
    newcomer = world.join(Host("new"))
    world.run_until(lambda: newcomer.training, "the join did not finish")
    take_steps(world, 3)
    for name in ("w1", "w2"):
        world.leave(name)
    world.timeline.run(10)
    world.settle()


def test_two_newcomers_that_follow_each_other_learn_that_the_majority_is_lost():
    world = group("aaa", step_s=5.0)
    next_step(world)
    pair = [world.join(Host(name)) for name in ("x", "y")]
    run_briskly_until(world, lambda: all(each.life.member for each in pair))
    for worker, other in zip(pair, "yx", strict=True):
        worker.node._follower.source = other
    for name in ("w1", "w2"):
        world.kill(name)
    world.timeline.run(5)
    assert [each.sidecar.status.stall_cause for each in pair] == ["majority"] * 2
    world.settle()


def test_a_joiner_does_not_wait_at_every_update_for_a_peer_that_has_died():
    """That peer comes first for most slices, so the others never make up half of an update."""
    world = group("aaa", transfer_s=6.0)
    names = sorted(("x", "y"), key=lambda name: priority(name, 0))
    joiner, peer = (world.join(Host(name, "b")) for name in names)
    run_briskly_until(world, lambda: joiner.node._follower.fetcher.sharers.addresses)
    joiner.node._follower._lone_large_bytes = joiner.node._follower.whole_bytes = 0
    run_briskly_until(world, lambda: joiner.life.pulls)
    world.kill(peer.name, silent=True)
    world.pause(joiner.name, 0.5)
    world.timeline.run(15)
    assert joiner.training


def test_a_group_with_no_state_says_so_however_long_its_steps_took():
    world = group("aaa", step_s=8.0)
    world.run_until(lambda: world.checker.latest.step > 4, "the run has stopped")
    world.fault("w2", "has a bit flipped, and its repair never ends")
    world.workers["w2"].pulls.perform = lambda *_: None
    world.workers["w2"].flip_bit()
    world.run_until(lambda: not world.workers["w2"].life.is_verified, "it is not outvoted")
    for name in ("w0", "w1"):
        world.leave(name)
    world.timeline.run(15)
    assert "no member holds the state" in world.workers["w2"].sidecar.status.stalled


def test_a_repair_follows_a_donor_that_withdrew_just_after_it_had_served(monkeypatch):
    world = group("a", log_steps=10)
    spare = world.join(Host("spare"), ["w0"], standby=True)
    take_steps(world, 3)
    pin, followed = Join._pin, []

    def pin_after_a_withdrawal(join, *terms):
        join.roster.members["w0"].fail("it has withdrawn its state", join.now)
        join.roster.known.clear()
        return pin(join, *terms)

    monkeypatch.setattr(Join, "_pin", pin_after_a_withdrawal)
    monkeypatch.setattr(spare, "_follow", lambda run, step, sources: followed.append(sources))
    world.pause("spare", 8.0)
    world.run_until(lambda: followed, "it never pulled")
    assert followed[0][0] == "w0"
