"""Two live processes with one name and one address keep their own links."""

import dataclasses
import time

import pytest

import swarmfill
from swarmfill.ops import wire
from tests.group.rig import play as play
from tests.ops.runs import run as run
from tests.ports import free_address


def test_a_successor_keeps_its_place_beside_an_idle_predecessor_with_its_address(run):
    def join():
        own = {"listen": free_address(), "advertise": shared}
        return swarmfill.join({}, id, dataclasses.replace(run.config("b", a), **own))

    shared = free_address()
    with run.found("a") as a, join():
        time.sleep(3)
        with join():
            time.sleep(8)
            assert len(run.ask(a, wire.AskStatus(), wire.Status).group.members) == 2


def follow_as_namesake(group, elder, source):
    group.keys[f"w{len(group.workers) + 1}"] = elder.credentials
    (namesake := group.add(elder.address)).follow(source)
    return namesake


def test_a_namesake_that_only_follows_costs_the_member_no_link(play):
    async def story(group):
        workers = await group.found(3)
        await group.until(lambda: workers[0].step > 250)  # Its links are past their first seconds.
        first, before = workers[0].service, workers[0].service.view.members["w3"]
        first._links.on_lost = (lost := []).append
        namesake = follow_as_namesake(group, workers[2], workers[0])
        goal = namesake.step + 100
        await group.until(lambda: lost or min(namesake.step, workers[2].step) > goal)
        assert not lost and first.view.members["w3"] == before

    play(story)


@pytest.mark.parametrize("place", [0, 2], ids=["the leader", "another member"])
def test_of_two_that_both_stay_the_later_is_told(play, place):
    async def story(group):
        workers = await group.found(3)
        twins = [workers[place], follow_as_namesake(group, workers[place], workers[1])]
        await group.take_turns(twins)
        await group.train(workers)

    play(story)
