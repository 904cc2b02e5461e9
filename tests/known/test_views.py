"""Known bugs of waits and tuning. Each test asserts what should happen."""

import contextlib
import math
import os
import signal

import numpy as np
import pytest

import swarmfill
from swarmfill.lab import scenario
from swarmfill.transfer.fetch.wall import Wall
from tests.faults.playing import Played
from tests.net.hosts import eventually, followers, host  # noqa: F401
from tests.transfer import saving
from tests.transfer.conftest import rig  # noqa: F401
from tests.transfer.links import Donor, Run, lognormal
from tests.transfer.rig import blank, training
from tests.worker.groups import Trainer, group  # noqa: F401


def known(reason, strict=True):
    return pytest.mark.xfail(reason=reason, strict=strict, raises=AssertionError)


@known("a follower that is killed outright leaves a copy that nobody refreshes", strict=False)
def test_a_tuned_port_follows_a_new_gateway_after_its_follower_was_killed(host):  # noqa: F811
    host.ip("route add default via 10.1.0.2")
    host.tune()
    eventually(lambda: len(followers(host)) > 1)
    for pid in followers(host):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    host.ip("route replace default via 10.1.0.3")
    assert host.route("192.0.2.1")["gateway"] == "10.1.0.3"


@known("a crowd on one machine takes the cores that the steps need", strict=False)
def test_a_crowd_on_the_same_donors_costs_the_group_under_a_second(tmp_path):
    members, joiners = ("w0", "w1", "w2"), [f"j{number}" for number in range(8)]
    crowd = scenario.Scenario(
        state_bytes=12_000_000,
        tensors=60,
        update_bytes=13_000,
        step_ms=400,
        duration_ms=60_000,
        hosts=tuple(
            scenario.Host(name, name[0], 0.125, member=name in members)
            for name in (*members, *joiners)
        ),
        regions=tuple(scenario.Link(a, b, 0.25, 40) for a, b in ("ww", "wj", "jj")),
        events=tuple(scenario.Join(name, members, at_ms=3000) for name in joiners),
    )
    steps = Played(crowd, tmp_path, timed=False).steps_between(2000, math.inf)
    assert max(np.diff([each.at_ms for each in steps])) < 1000


@known("links of 5 Gbps need 3.2 s for it")
def test_2_gb_join_within_2_s():
    donors = [Donor(5, 2, pool_bytes=200_000_000) for _ in range(3)]
    assert Run(lognormal(2_000_000_000), donors, nic_gbps=5).finish(limit_s=2).ledger.landed


@known("the donors stay at the step when their budgets cannot hold it", strict=False)
def test_training_does_not_wait_for_a_checkpoint_under_a_small_budget(rig, caplog):  # noqa: F811
    members = rig.start(saving.STATE, budget_bytes=saving.SIZE // 10)
    with training(members, 0.05):
        saving.save(rig, members, blank(saving.STATE))
    assert "waits" not in caplog.text


@known("it has no rank until its first commit")
def test_a_joiners_first_gradient_counts(group):  # noqa: F811
    group.start()
    joiner = Trainer()
    with swarmfill.join(joiner.state, joiner.apply, group.config("new")) as worker:
        assert worker.commit(np.ones(4)).used


@known("only a wait of 4 s tells a NAT from a partition")
def test_the_first_joiner_from_outside_a_nat_waits_under_2_s():
    wall = Wall()
    wall.begin(0.0)
    wall.watch("a", 2.0)
    assert wall.stands
