"""Links lead to the worker that was meant, whoever else has its address."""

import asyncio
import socket
import time

import pytest
import uvloop

from swarmfill.group.context import Context
from swarmfill.group.io import detours, dialing, links, step_streams
from swarmfill.group.io.links import Links
from swarmfill.group.log.records import Member
from swarmfill.group.members.neighbors import Neighbors
from swarmfill.net import names
from swarmfill.net.authority import throwaway_run
from swarmfill.net.link import Service
from tests.group.link_ends import End, numbered, until


class Known(End):
    """It has a view of who advertises what."""

    def __init__(self, folder):
        super().__init__(folder)
        self.members, self.refusals, self.introductions, self.greetings = {}, [], [], []

    def advertise(self, address):
        self.links = Links(self.credentials, address, self)
        self.listener.handle(Service.GROUP, self.links.accept)
        return address

    def advertisers(self, address):
        return [name for name, each in self.members.items() if each == address]

    def on_disconnected(self, address, refused):
        self.refusals.append((address, refused))

    def on_introduced(self, dialled, advertised):
        self.introductions.append(advertised)

    def on_greeted(self, address, name, hello):
        self.greetings.append((name, hello.run, hello.incarnation))


@pytest.fixture
def play(tmp_path, monkeypatch):
    monkeypatch.setattr(detours, "_advertised", {})
    monkeypatch.setattr(detours, "_needed", set())

    async def main(story):
        ends = [Known(folder) for folder in throwaway_run(tmp_path, ["a", "b"]).values()]
        await story(*ends)
        for end in ends:
            end.links.close()
            end.listener.close()

    return lambda story: uvloop.run(main(story))


def test_a_dial_that_another_worker_answers_has_failed_and_costs_that_one_nothing(play):
    async def story(a, b):
        a.members["gone"] = former = f"{b.address}#gone"
        a.links.send(former, numbered(0), b"")
        await until(lambda: a.refusals or b.got)
        assert a.refusals == [(former, True)]
        assert not (a.introductions or b.greetings or b.got)

    play(story)


def test_a_replacement_that_advertises_a_former_members_very_address_is_reached(play):
    async def story(a, b):
        a.members["gone"] = b.address
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: a.refusals or b.got)
        assert b.got

    play(story)


def test_a_dial_has_failed_if_the_member_has_come_back_under_another_address(play):
    async def story(a, b):
        a.members["b"] = b.address
        b.advertise(f"{b.address}#b")
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: a.refusals or a.introductions)
        assert (a.refusals, a.introductions) == ([(b.address, True)], [])
        assert not (b.greetings or b.got)

    play(story)


def test_a_former_members_address_is_not_dialled_again_once_its_heir_has_a_link(play):
    async def story(a, b):
        stale = f"{b.address}#left"
        for number in range(3):
            a.links.send(stale, numbered(number), b"")
            await until(lambda: len(b.got) > number and a.introductions)  # noqa: B023
        assert len(b.greetings) == 1

    play(story)


def test_a_neighbor_is_known_by_the_name_of_whoever_has_taken_its_machine():
    neighbors = Neighbors(Context(Member("me", 1, "me", "")), ["host:1"])
    neighbors.introduced("host:1", "host:1#left")
    neighbors.introduced("host:1#left", "host:1#new")
    assert neighbors.addresses() == ["host:1#new"]


def test_each_end_of_a_new_link_learns_the_others_run_and_incarnation(play):
    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: a.greetings and b.greetings)
        assert (a.greetings, b.greetings) == ([("b", b"run", 1)], [("a", b"run", 1)])

    play(story)


def test_a_member_in_a_container_is_dialled_at_the_address_that_it_was_listed_by(play):
    async def story(a, b):
        inside = b.advertise(f"{a.address}#b")  # Every container has the same address.
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: a.introductions and b.got)
        a.members["b"] = inside
        assert await dialing.knock("b", inside, a.credentials)
        assert detours.way_to(inside) == b.address
        a.links.drop(inside)
        await until(lambda: a.refusals)
        a.links.send(inside, numbered(1), b"")
        await until(lambda: len(b.got) == 2 or len(a.refusals) == 2)
        assert len(b.got) == 2

    play(story)


def test_a_services_name_is_not_used_for_a_member_whose_own_address_works(play):
    async def story(a, b):
        detours.note(a.address, b.address)
        assert await dialing.knock("b", b.address, a.credentials)
        assert detours.way_to(b.address) == b.address

    play(story)


@pytest.mark.parametrize("dead_first", [True, False])
def test_streams_take_only_the_address_of_a_host_that_answers(play, monkeypatch, dead_first):
    class Dialled(list):
        def dial(self, host, port, count):
            self.extend([host] * count)

    async def story(a, b):
        async def resolve(host, port):
            hosts = ["127.0.0.2", "127.0.0.1"][:: 1 if dead_first else -1]
            return [(socket.AF_INET, (each, port)) for each in hosts]

        monkeypatch.setattr(names, "resolve", resolve)
        step_streams._dial(dialled := Dialled(), f"both:{b.listener.port}", 6)
        await asyncio.gather(*step_streams._dialing)
        assert dialled == ["127.0.0.1"] * 6

    play(story)


@pytest.mark.parametrize("ending", [True, False])
def test_an_idle_link_is_kept_only_if_a_certificate_is_about_to_end(play, monkeypatch, ending):
    monkeypatch.setattr(links, "_ENDING_S", 1e9 * ending)
    monkeypatch.setattr(links, "_KEEP_S", 0.0)
    monkeypatch.setattr(links, "_KEPT_S", 60.0)

    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: b.got and a.greetings)
        link, before = a.links._open[b.address][0].link, time.monotonic()
        b.links.keep_alive()
        await until(lambda: link.last_heard > before or not ending)
        a.links.release(b.address)
        a.links.send(b.address, numbered(1), b"")
        await until(lambda: len(b.got) == 2 or a.refusals)
        assert link.closed != ending

    play(story)
