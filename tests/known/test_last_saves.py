"""Work that is lost with its last workers. Each test asserts what a user would wish for."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, next_step, run_briskly_until, slow_down, view


def known(entry):
    return pytest.mark.xfail(reason=f"journal/bugs/{entry}.md", strict=False)


@known("unawaited-heir-lacks-the-last-steps")
def test_a_kill_beside_a_slow_standby_loses_no_confirmed_step():
    world = group("a", update_bytes=4_000_000)
    spare = world.join(Host("spare"), standby=True)
    world.timeline.run(5)
    next_step(world)
    slow_down(world, ["spare"], 0.01)
    step = view(world).step + 1
    run_briskly_until(world, lambda: world.workers["w0"].step == step)
    world.kill("w0")
    world.timeline.run(20)
    assert spare.step >= step
