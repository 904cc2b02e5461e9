"""A pull that spans a recovery ends with the state that the operator chose."""

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import flip, group, run_briskly_until, take_steps


def test_a_joiner_does_not_keep_the_bytes_from_before_its_donor_changed():
    take_steps(world := group("aaa", step_s=5.0), 3)
    world.kill("w0", silent=True), world.kill("w2", silent=True)
    joiner = world.join(Host("new"), ("w0", "w1", "w2"))
    world.timeline.run(4)
    flip(world, "w1")
    world.timeline.run(2)
    world.recover([world.workers["w1"]])
    run_briskly_until(world, lambda: joiner.life.is_verified)
    assert not joiner.life.verification.disputes and not joiner.corrupt
