"""A copy that is pulled before its program calls. The simulated worker refuses any say of one."""

import pytest

from swarmfill.errors import SwarmfillError
from swarmfill.group import events
from swarmfill.lab.simulator.model import Host
from swarmfill.worker.life import early
from tests.lab.simulator.staging import (
    GUARDED,
    flip_at,
    group,
    is_clean,
    listen,
    run_briskly_until,
    take_steps,
    view,
)

MOVES, GIVES_UP = "moves its early copy", "gives up its early copy"


def waiting(world, early_s=30.0, **host):
    """Returns once its copy is complete."""
    worker = world.join(Host("new", **host), early_s=early_s)
    run_briskly_until(world, lambda: worker.life.check.parts)
    return worker


@pytest.mark.parametrize("early_s", [0.01, 0.3, 1.0, *(4 + tenths / 10 for tenths in range(4))])
@pytest.mark.parametrize("standby", [False, True])
def test_a_call_at_any_moment_goes_on_with_the_same_pull(early_s, standby):
    take_steps(world := group("aaa", transfer_s=1.5, **GUARDED), 3)
    said, worker = listen(world), world.join(Host("new"), standby=standby, early_s=early_s)
    world.settle()
    assert (said(MOVES), said("pulls")) == (["new"], ["new"]) and is_clean(world)
    if early_s >= 4 and not standby:
        assert worker.join_s < 0.05, "it waits for no step"


def test_the_stand_ins_apply_proves_nothing_of_the_programs():
    take_steps(world := group("aaa", **GUARDED), 3)
    worker = waiting(world, 8.0)
    run_briskly_until(world, lambda: worker.life.is_verified)
    assert not worker.proven and not worker.life.has_trained


def test_it_takes_no_vote_and_fills_no_vacancy_whatever_its_settings():
    take_steps(world := group("aaa", **GUARDED), 3)
    worker = waiting(world, stable=True, wanted_size=9)
    spare = world.join(Host("spare", wanted_size=4), standby=True)
    take_steps(world, 25)
    assert worker.life.is_early and worker.life.step >= view(world).step - 2
    assert spare.training and "new" not in view(world).members and not view(world).followers


def test_it_is_no_survivor():
    take_steps(world := group("aaa", **GUARDED), 3)
    worker = waiting(world, stable=True)
    for name in "w0", "w1", "w2":
        world.kill(name, silent=True)
    world.timeline.run(8)
    assert isinstance(world.recover([worker]), SwarmfillError)
    assert worker.verified_step is None and not worker.keeping.files


def test_a_flipped_bit_is_fetched_again_and_leaves_no_file():
    take_steps(world := group("aaa", **GUARDED), 3)
    said, worker = listen(world), waiting(world, 10.0)
    flip_at(world, "new", 2)
    worker.seals.verify()
    world.settle()
    assert said(MOVES) == ["new"] and worker.life.pulls == 2 and not worker.keeping.files


def test_a_damaged_one_that_ends_leaves_no_file():
    take_steps(world := group("aaa", **GUARDED), 3)
    worker = waiting(world)
    flip_at(world, "new", 2)
    worker.seals.verify()
    worker.terminate()
    assert not worker.keeping.files


def test_a_handover_ends_it():
    take_steps(world := group("aaa", **GUARDED), 3)
    said, worker = listen(world), waiting(world)
    world.fault("operator", "hands the run over")
    world.workers["w0"].sidecar.submit(events.Handover(("w0",), 60.0, 1.0))
    run_briskly_until(world, lambda: worker.lane.dead)
    assert said("the run is being handed over") == ["new"]


def test_it_ends_if_the_program_never_calls(monkeypatch):
    monkeypatch.setattr(early, "LONGEST_S", 5.0)
    take_steps(world := group("aaa", **GUARDED), 3)
    said, _ = listen(world), waiting(world, 1000.0)
    world.fault("new", "has a program that hangs")
    world.timeline.run(10)
    assert said(GIVES_UP) == ["new"] and not world.workers["w0"].node.context.learners()
