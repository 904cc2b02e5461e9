"""What the members say while a run gathers its founders."""

import pytest

from swarmfill.group.node.stalls import Stalls
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.worker import Worker
from swarmfill.lab.simulator.world import World
from tests.lab.simulator.staging import group, run_briskly_until, take_steps, view


def test_a_long_founding_is_reported_now_and_then_and_is_no_overdue_step(monkeypatch):
    said, poll = {}, Stalls.poll

    def record(stalls, *arguments):
        before = stalls.current
        poll(stalls, *arguments)
        if stalls.current != before and stalls.current.reason:
            said.setdefault(stalls, []).append(stalls.current.cause)

    monkeypatch.setattr(Stalls, "poll", record)
    world = World(0, Job())
    founder, *others = (Host(f"w{number}") for number in range(13))
    world.network.hosts[founder.name] = founder
    world.workers[founder.name] = Worker(world, founder, (), founding_size=13)
    world.timeline.run(11)
    for host in others:
        world.join(host, (founder.name,))
        world.timeline.run(0.5)
    world.run_until(lambda: len(world.checker.step_times) > 3, "the run did not start")
    assert {cause for causes in said.values() for cause in causes} == {"founding"}
    assert max(map(len, said.values())) <= 3


@pytest.mark.parametrize("rejects", [False, True])
def test_the_founder_may_die_before_two_other_founders_are_found_undialable(rejects):
    undialable = [Host(name, name, nat=name, rejects=rejects) for name in "hi"]
    world = group([Host("w0"), Host("w1"), *undialable])
    world.kill("w0")
    step = view(world).step
    world.timeline.run(10)
    assert view(world).step > step + 3


@pytest.mark.parametrize("undialable", ["h", "hi", "hijklmnop"])
def test_the_founder_may_die_while_the_last_founders_are_being_tried(undialable):
    world, size = World(0, Job()), 3 + len(undialable)
    world.network.hosts["w0"] = Host("w0")
    world.workers["w0"] = Worker(world, Host("w0"), (), founding_size=size)
    for name in ("w1", "w2"):
        world.join(Host(name), ("w0",))
    world.timeline.run(6)
    for name in undialable:
        world.join(Host(name, name, nat=name), ("w0",))
    run_briskly_until(world, lambda: len(view(world).members) == size)
    world.timeline.run(0.7)
    world.kill("w0")
    take_steps(world, 5)


@pytest.mark.parametrize("on_events", [False, True])
def test_no_founder_is_seated_untried_although_a_crowd_arrives_together(on_events):
    hidden = [Host(f"h{n}", "far", nat="lab") for n in range(8)]
    world = World(0, Job(on_events=on_events))
    world.launch([*(Host(f"w{n}") for n in range(72)), *hidden])
    world.run_until(lambda: view(world) and view(world).started, "it has not started", 0.02)
    assert not {each.name for each in hidden} - {*view(world).undialable}


def gathering(size, names, stable=""):
    world = World(0, Job())
    world.network.hosts["w0"] = Host("w0")
    world.workers["w0"] = Worker(world, Host("w0"), (), founding_size=size)
    for name in names:
        world.join(Host(name), ("w0",))
    for name in stable:
        world.join(Host(name, stable=True), ("w0",), standby=True)
    world.timeline.run(6)
    assert not view(world).started
    return world


@pytest.mark.parametrize("silent", [False, True])
@pytest.mark.parametrize(("stable", "dead"), [("", ["w0"]), ("xyz", ["w0", "a", "b"])])
def test_the_founder_may_die_while_the_run_waits_for_latecomers(stable, dead, silent):
    world = gathering(4, "ab", stable)
    assert {*view(world).voters} == ({*stable} or {"w0", "a", "b"})
    for name in dead:
        world.kill(name, silent)
    world.timeline.run(5)
    for number in range(len(dead) + 1):
        world.join(Host(f"late{number}"), (*stable,) or ("a",))
    take_steps(world, 5)
    assert len(view(world).ranked) == 4 and not world.checker.recoveries


def test_a_stable_standby_that_is_promoted_completes_the_founding():
    world = gathering(3, "a", "xyz")
    world.workers["y"].promote()
    take_steps(world, 3)
    assert {*view(world).ranked} == {"w0", "a", "y"}


@pytest.mark.parametrize("goes", [World.leave, World.kill])
def test_a_founding_member_may_go_just_after_it_has_come(goes):
    world = gathering(4, ["w1"])
    world.join(Host("w2"), ("w0",))
    run_briskly_until(world, lambda: "w2" in view(world).members)
    goes(world, "w2")
    run_briskly_until(world, lambda: "w2" not in view(world).members)
    for name in ("w3", "w4"):
        world.join(Host(name), ("w0",))
    world.run_until(lambda: len(world.checker.step_times) > 3, "the run did not start")
    assert {*view(world).ranked} == {"w0", "w1", "w3", "w4"}
