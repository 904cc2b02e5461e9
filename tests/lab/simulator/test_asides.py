"""A change of voters does not wait for a gradient that fills a link."""

from collections import Counter

import pytest

from swarmfill.group.messages import Aside, Envelope, Part
from tests.lab.simulator.staging import group, next_step, slow_down, take_steps, view, watch


def with_full_uplinks(regions):
    """The gradients of w3 and w4 have 14 s to go."""
    world = group(regions, update_bytes=4_000_000)
    next_step(world)
    slow_down(world, ["w3", "w4"], 0.002)
    world.fault("two links", "are slow")
    world.timeline.run(2)
    return world


@pytest.mark.parametrize("silent", [False, True])
@pytest.mark.parametrize("regions", ["abcde", "aaaaa"])
@pytest.mark.parametrize(("dead", "last"), [(("w1", "w2"), "w0"), (("w0", "w1"), "w2")])
def test_dead_voters_are_replaced_although_the_other_voters_uplinks_are_full(
    dead, last, regions, silent
):
    world = with_full_uplinks(regions)
    for name in dead:
        world.kill(name, silent)
    world.timeline.run(6)
    assert {*view(world).voters} == {last, "w3", "w4"}
    world.kill(last, silent)
    slow_down(world, ["w3", "w4"], 25.0)
    take_steps(world, 5)


def count_messages(world):
    sent = Counter()
    watch(world, lambda sender, receiver, body, size: sent.update([type(body)]))
    return sent


def test_a_gradient_that_is_overtaken_is_not_sent_again():
    world = with_full_uplinks("abcde")
    sent, step = count_messages(world), view(world).step
    world.kill("w1"), world.kill("w2")
    world.run_until(lambda: view(world).step > step, "no step is taken", look_s=0.01)
    assert sent[Aside] and not sent[Part]


def test_slow_links_alone_cost_no_connections():
    world = with_full_uplinks("abcde")
    sent = count_messages(world)
    take_steps(world, 2)
    assert not sent[Aside]


def test_a_late_aside_of_an_earlier_process_does_not_displace_its_successor():
    world = group("aaa")
    take_steps(world, 5)
    sidecar = world.workers["w0"].sidecar
    late = Envelope(view(world).run, 1, Aside(1e9, ("w2",), None))
    sidecar.node.receive("w1", "w1", late, b"", sidecar.now)
    assert sidecar.node.context.confirms("w1")
    assert not sidecar.node.context.peer("w1").state.failed
