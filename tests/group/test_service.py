"""Groups on real sockets."""

import asyncio
import errno
import time

import numpy as np
import pytest

from swarmfill.group import events
from swarmfill.group.io import dialing
from swarmfill.group.io.dialing import NEAR_SOURCES
from swarmfill.group.io.links import Hello
from swarmfill.net.link import Service, connect
from swarmfill.roots import Lineage
from tests.group.rig import play as play


@pytest.mark.parametrize("size", [1, 2, 3, 15])
def test_every_founding_member_is_in_the_first_weighted_sum(play, size):
    async def story(group):
        workers = await group.found(size)
        first = workers[0].steps[1]
        numbers = range(1, size + 1)
        assert len(first.contributors) == size and first.used
        assert first.weight == sum(numbers)
        assert set(np.frombuffer(first.payload, np.float32)) == {sum(n * n for n in numbers)}
        assert sorted(worker.standing.rank for worker in workers) == list(range(size))

    play(story)


def test_a_gather_is_in_rank_order(play):
    async def story(group):
        first = (await group.found(4, "gather"))[0].steps[1]
        assert first.sizes == (4000,) * 4
        numbers = np.frombuffer(first.payload, np.float32)[::1000]
        assert tuple(f"w{number:.0f}" for number in numbers) == first.contributors

    play(story)


def test_a_learner_follows_through_another_name_for_its_source_and_is_admitted(play):
    async def story(group):
        workers = await group.found(3)
        joiner = group.add()
        joiner.follow(workers[1], f"localhost:{workers[1].listener.port}")
        await group.until(lambda: len(joiner.steps) > 5)
        assert joiner.service.run_id() is None and not joiner.standing.member
        joiner.service.submit(events.Admit())
        await group.train([*workers, joiner])
        assert joiner.service.run_id() == workers[0].service.run_id()
        assert len(joiner.service.status().members) == 4

    play(story)


def test_the_group_outlives_its_proposer_and_every_founder(play):
    async def story(group):
        first, *rest = await group.found(3)
        first.kill()
        await group.train(rest)
        joiner = group.add()
        joiner.follow(rest[0])
        joiner.service.submit(events.Admit())
        await group.train([*rest, joiner])
        for worker in rest:
            worker.service.submit(events.Leave())
        await group.until(lambda: all(worker.got(events.Left) for worker in rest))
        for worker in rest:
            worker.kill()
        await group.train([joiner])
        joiner.service.submit(events.Leave())
        await group.until(lambda: joiner.got(events.Left))

    play(story)


def test_a_minority_stalls_until_it_is_recovered(play):
    async def story(group):
        workers = await group.found(5)
        for worker in workers[:3]:
            worker.kill()
        behind, ahead = sorted(workers[3:], key=lambda worker: worker.step)
        await group.until(lambda: all(w.service.status().stalled for w in (behind, ahead)))
        assert "2 of the 5 voters" in ahead.got(events.Stalled)[-1].reason
        behind, ahead = sorted(workers[3:], key=lambda worker: worker.step)
        old_run = ahead.standing.run
        del group.workers[:3]  # The dead may know of a step that no survivor does.
        ahead.service.recover([behind.address])
        await group.train([ahead])
        await group.until(lambda: behind.got(events.Behind))
        assert behind.got(events.Behind)[0].run == ahead.standing.run != old_run
        behind.follow(ahead)
        behind.service.submit(events.Admit())
        await group.train([ahead, behind])

    play(story)


def test_a_malformed_message_drops_only_its_link(play):
    async def story(group):
        workers = await group.found(3)
        link = await connect(workers[0].address, Service.GROUP, group.add().credentials)
        link.send(Hello("127.0.0.1:1", 0))
        link.send({"not": "a message"})
        await group.until(lambda: link.closed)
        await group.train(workers)

    play(story)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_joiner_follows_over_the_link_that_it_opened_ahead(play, monkeypatch, host):
    async def story(group):
        (founder,), joiner = await group.found(1), group.add()
        address = f"{host}:{founder.listener.port}"
        joiner.service.take_over(dialing.approach([address], joiner.credentials))
        await group.until(lambda: joiner.service.status().traffic.bytes_received)
        monkeypatch.setattr(dialing, "connect", None)
        joiner.follow(founder, address)
        await group.until(lambda: joiner.steps)

    play(story)


def test_a_joiner_opens_links_ahead_to_a_few_neighbors_and_never_to_itself(play, caplog):
    async def story(group):
        workers, joiner = await group.found(6), group.add()
        own = [joiner.address, f"localhost:{joiner.listener.port}"]
        for neighbors in (own, [each.address for each in workers]):
            joiner.service.take_over(dialing.approach(neighbors, joiner.credentials))
        await group.until(lambda: not joiner.service._links._waiting)
        assert len(joiner.service._links._open) == NEAR_SOURCES
        assert "advertises" not in caplog.text

    play(story)


def test_a_repaired_member_that_trails_the_head_is_waited_for_again(play):
    async def story(group):
        *others, slow = await group.found(3)
        submit, watch = slow.service.submit, slow.service._node._trainer

        def trail(command):
            if isinstance(command, events.Applied):
                submit(events.Applied(max(command.step - 1, 0)))

        slow.service.submit = trail
        await group.train(others)  # Its last gradient would end the repair.
        submit(events.Reloading())
        for _ in range(5):
            await group.train(others)
        assert watch.repairing
        submit(events.RootReport(slow.step, b"", True, Lineage()))
        await group.until(lambda: not watch.repairing)

    play(story)


@pytest.mark.parametrize("starts", [1, 3])
def test_of_two_workers_with_one_name_the_later_is_told_however_slowly_they_take_turns(
    play, starts
):
    async def story(group):
        workers = await group.found(3)
        for number in range(4, 4 + starts):
            group.keys[f"w{number}"] = group.keys["w3"]
            await start_twin(group, workers)

    async def start_twin(group, workers):
        twins = [workers[2], group.add()]
        twins[1].follow(workers[0])
        await group.take_turns(twins)

    play(story)


def test_a_worker_that_lags_does_not_find_a_reachable_member_undialable(play, monkeypatch):
    async def lag():
        while True:
            time.sleep(2 * dialing.KNOCK_S)
            await asyncio.sleep(0)

    async def story(group):
        one, other = group.add(), group.add()
        lagging = asyncio.create_task(lag())
        assert await dialing.knock("w2", other.address, one.credentials) is not False
        lagging.cancel()

    monkeypatch.setattr(dialing, "KNOCK_S", 0.01)
    play(story)


@pytest.mark.parametrize(("number", "verdict"), [(errno.EMFILE, None), (errno.ECONNREFUSED, False)])
def test_a_knock_that_fails_for_the_knockers_own_shortage_accuses_nobody(
    play, monkeypatch, number, verdict
):
    async def connect(*_):
        raise OSError(number, "no connection")

    async def story(group):
        one, other = group.add(), group.add()
        assert await dialing.knock("w2", other.address, one.credentials) is verdict

    monkeypatch.setattr(dialing, "connect", connect)
    play(story)
