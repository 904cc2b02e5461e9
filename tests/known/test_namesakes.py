"""Known bugs of workers that share a name and an address."""

import dataclasses
import time

import pytest

import swarmfill
from swarmfill.ops import wire
from tests.ops.runs import run as run
from tests.ports import free_address


@pytest.mark.xfail(strict=False, reason="journal/bugs/namesakes-at-one-address.md")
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
