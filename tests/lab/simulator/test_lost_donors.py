"""A worker with a wrong state waits for a donor only while the group knows of one."""

import pytest

from swarmfill.errors import NotReproducible
from swarmfill.lab.simulator.model import Host
from swarmfill.worker.keeping.actions import Marks
from tests.lab.simulator.staging import (
    at_rest,
    group,
    listen,
    run_briskly_until,
    take_steps,
)


def lose_the_donor(world, after_s=0.0, names=("w1",)):
    """`w0` leaves while it repairs the others. Gives the errors with which workers stop."""
    errors, fail, said = {}, world.failed, listen(world)
    world.failed = lambda worker, error: (errors.setdefault(worker, error), fail(worker, error))
    at_rest(world)
    for place, name in enumerate(names):  # Equal changes would be taken for the program's.
        world.fault(name, "has a bit flipped")
        world.workers[name].flip_bit(mask=1 << place)
    run_briskly_until(world, lambda: {*said("pulls")} >= {*names})
    world.timeline.run(after_s)
    world.leave("w0")
    return errors


@pytest.mark.parametrize("after_s", [0.0, 0.5])
@pytest.mark.parametrize("names", [["w1"], ["w1", "w2"]])
def test_changed_workers_stop_with_marked_files_once_their_only_donor_has_left(names, after_s):
    take_steps(world := group("a" * (1 + len(names)), transfer_s=1.5), 4)
    changed = [world.workers[name] for name in names]
    errors = lose_the_donor(world, after_s, names)
    world.timeline.run(55)
    for worker in changed:
        assert isinstance(errors[worker], NotReproducible) and "has gone" in str(errors[worker])
        assert {each.write.marks for each in worker.keeping.files} == {Marks.ALL}


def test_it_waits_however_long_a_standby_is_paused():
    world = group("aa", transfer_s=1.5)
    world.join(Host("spare"), standby=True)
    take_steps(world, 12)
    world.pause("spare", 200)
    errors = lose_the_donor(world)
    world.timeline.run(195)
    assert not errors and len(world.live()) == 2


@pytest.mark.parametrize(
    ("pause_s", "trainer_only", "stops"),
    [(50, False, False), (200, False, True), (200, True, False)],
)
def test_a_dropped_worker_is_waited_for_a_minute_or_while_it_is_heard(pause_s, trainer_only, stops):
    take_steps(world := group("aaa", transfer_s=1.5), 4)
    world.pause("w2", pause_s, trainer_only)
    world.run_until(lambda: "w2" not in world.checker.latest.members, "it is not dropped")
    errors = lose_the_donor(world)
    world.timeline.run(150)
    assert bool(errors) == stops
