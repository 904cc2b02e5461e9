"""Name servers that are slow, silent or have changed their minds."""

import asyncio
import queue
import socket

import pytest

from swarmfill.net import names


class Resolver:
    """Each lookup waits for the next of `answers`."""

    def __init__(self):
        self.answers, self.asked = queue.SimpleQueue(), 0

    def __call__(self, host, port, type, flags):
        if flags & socket.AI_NUMERICHOST:
            raise socket.gaierror(socket.EAI_NONAME, "not numeric")
        self.asked += 1
        if isinstance(answer := self.answers.get(timeout=60), int):
            raise socket.gaierror(answer, "no answer")
        return [(socket.AF_INET, type, 0, "", (each, port)) for each in answer]


@pytest.fixture
def resolver(monkeypatch):
    monkeypatch.setattr(names, "_latest", {})
    monkeypatch.setattr(socket, "getaddrinfo", resolver := Resolver())
    return resolver


async def hosts():
    return [target[0] for _, target in await names.resolve("a.test", 7400)]


def test_a_slow_lookup_outlives_its_caller_and_is_shared(resolver):
    async def main():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(hosts(), 0.01)
        callers = asyncio.gather(hosts(), hosts())
        await asyncio.sleep(0)
        resolver.answers.put(["127.0.0.2", "127.0.0.3"])
        assert await callers == [["127.0.0.2", "127.0.0.3"]] * 2

    asyncio.run(main())
    assert resolver.asked == 1


def test_a_known_name_does_not_wait_for_a_silent_server(resolver):
    resolver.answers.put(["127.0.0.2"])
    assert asyncio.run(hosts()) == asyncio.run(hosts()) == ["127.0.0.2"]
    resolver.answers.put(["127.0.0.3"])


def test_an_answer_replaces_the_last_and_a_failure_of_the_servers_does_not(resolver, monkeypatch):
    monkeypatch.setattr(names, "_PATIENCE_S", 60)
    for answer in (["127.0.0.2"], ["127.0.0.3"], socket.EAI_AGAIN, socket.EAI_AGAIN):
        resolver.answers.put(answer)
        assert asyncio.run(hosts()) == (answer if isinstance(answer, list) else ["127.0.0.3"])
    for answer in (socket.EAI_NONAME, socket.EAI_AGAIN):
        resolver.answers.put(answer)
        with pytest.raises(socket.gaierror):
            asyncio.run(hosts())


def test_a_name_of_several_workers_leads_to_each_and_keeps_its_family_first():
    four = [(socket.AF_INET, (f"127.0.0.{number}", 1)) for number in (1, 2, 3)]
    six = socket.AF_INET6, ("::1", 1, 0, 0)
    orders = [names.shuffled([four[0], six, *four[1:]]) for _ in range(200)]
    assert {order[0] for order in orders} == {*four}
    assert all({*order[:3]} == {*four} and order[3:] == [six] for order in orders)
