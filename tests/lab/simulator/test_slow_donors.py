"""A whole pull may give up its step for a slow donor's sake, but not again and again."""

import itertools

from swarmfill.lab.simulator.model import Host, Job
from tests.lab.simulator.staging import tight_group

JOB = {"transfer_s": 20.0}


def test_donors_that_stall_in_turn_do_not_get_a_join_refused():
    world = tight_group(3, Job(**JOB).state_bytes // 2, **JOB)
    donors = itertools.cycle(each.name for each in world.live())
    world.fault("the links", "stall in turn")
    joiner = world.join(Host("new"))
    while not joiner.join_s and world.timeline.now < 150:
        world.network.send_shares = {next(donors): 0.001}
        world.timeline.run(2)
    assert joiner.join_s and joiner.pulls.pulled.retries <= 3
