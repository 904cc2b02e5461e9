"""A copy is attributed to a proven member that really vouched for it."""

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    flip,
    flip_in_apply,
    group,
    listen,
    next_step,
    run_briskly_until,
    unsealed,
    view,
)

GUARDED = {"part_bytes": (1 << 18,) * 4, "claim": "exact"}


def test_a_copy_that_the_only_proven_member_contradicted_is_not_taken_for_its_copy():
    """An evicted member vouched for it. It differs from the proven member's seal, but has no
    flip."""
    world = group("ab", step_s=10.0, transfer_s=6.0, **GUARDED)
    next_step(world)
    world.timeline.run(9.5)
    joiner = world.join(Host("joiner"), ("w0", "w1"))
    flip_in_apply(world, "w0")
    world.timeline.run(0.5)
    world.cut(["w1"], ["w0"])
    run_briskly_until(world, lambda: joiner.sidecar.donor.held)
    assert view(world).proven_members == ["w0"] and not joiner.corrupt
    said = listen(world)
    world.timeline.run(8)
    assert joiner.life.pulls == 1 and said("Its state was left as it is") == ["joiner"]


def test_a_root_counts_for_nothing_once_its_witness_has_withdrawn_that_state():
    """The joiner waits for a second proven member, and the first is outvoted and repaired
    meanwhile."""
    world = group("aaa", part_bytes=(1 << 18,) * 4, transfer_s=0.05, **unsealed(1.5))
    world.cut(["joiner"], ["w1", "w2"])
    next_step(world)
    world.timeline.run(0.05)
    flip(world, "w0")
    joiner = world.join(Host("joiner"), ("w0",))
    run_briskly_until(world, lambda: joiner.pulled)
    assert not world.workers["w0"].corrupt and not joiner.corrupt
