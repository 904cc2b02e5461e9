"""A real donor of parts, and joiners on loopback that are odd, malformed or gone."""

import asyncio
import contextlib
import functools
import random

import numpy as np
import pytest

from swarmfill import _native
from swarmfill.net import listener, tcp
from swarmfill.net.link import Service, connect
from swarmfill.state.parts import Parts
from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader, standalone, wire
from swarmfill.transfer.division import Division
from swarmfill.transfer.fetch import rolling
from swarmfill.transfer.fetch.check import Check
from swarmfill.transfer.fetch.roster import Roster
from tests.transfer.rig import blank, make_state, roll, same
from tests.transfer.streams import wait_until

PARTS = {str(n): f"arrays.{n}" for n in range(24)}
STATE = make_state(5)
KEY = bytes(range(_native.KEY_BYTES))


def layout_of(state):
    return Division(Tree(state).capture().describe().tensors, Parts(PARTS)).shape.layout


@pytest.fixture
def rig(rig, monkeypatch):
    monkeypatch.setattr(
        standalone, "StateReader", functools.partial(StateReader, parts=Parts(PARTS))
    )
    return rig


def join(rig, members, theirs):
    with rig.puller(members) as puller:
        pulled = roll(puller, Tree(ours := blank(theirs), parts=PARTS))
    assert same(ours, theirs)
    return pulled


@contextlib.asynccontextmanager
async def opened(rig, member):
    async with asyncio.timeout(20):
        link = await connect(member.address, Service.TRANSFER, rig.credentials("j1"))
        link.send(wire.Open(1, b"join", None, KEY))
        yield link, await heard(link, wire.Opened)
        link.abort()


async def heard(link, kind):
    while not isinstance(answer := (await link.receive(wire.ANSWERS))[0], kind):
        assert not isinstance(answer, wire.Refused), answer.reason
    return answer


def take(*shards, step=0):
    return wire.Order(1, layout_of(STATE), takes=(wire.Take(0, shards, step, False),))


def test_a_donor_that_has_not_been_read_since_its_state_grew_serves_the_new_layout(rig):
    (member,), grown = rig.start(STATE), make_state(7, tensors=24)

    async def ask():
        member.publish(STATE | {"step": 6})
        async with opened(rig, member) as (link, _):
            member.publish(grown)  # The third step, at which it does not look by itself.
            link.send(wire.Watch(layout_of(grown), (1,)))
            assert (await heard(link, wire.Roots)).layout == layout_of(grown)
            link.send(wire.Watch(layout_of(STATE), (1,)))
            assert (await heard(link, wire.OtherLayout)).layout == layout_of(STATE)

    asyncio.run(ask())


def test_a_joiner_hears_when_proven_members_have_gone(rig):
    stayer, leaver = rig.start(STATE, STATE)

    async def ask():
        async with opened(rig, stayer) as (link, first):
            rig.kill(leaver)
            rig.members.remove(leaver)
            stayer.publish(STATE | {"step": 6})
            return first.credit.proven_members, (
                await heard(link, wire.Opened)
            ).credit.proven_members

    assert asyncio.run(ask()) == (2, 1)


@pytest.mark.parametrize(
    ("shards", "step"), [((999,), None), ((0, 999), None), ((0, 0, 0), 5), ((0,) * 999, 5)]
)
def test_an_order_of_shards_that_are_not_there_disturbs_no_other_joiner(rig, shards, step):
    (member,) = rig.start(STATE)

    async def ask():
        async with opened(rig, member) as (good, _), opened(rig, member) as (bad, _):
            bad.send(take(*shards))
            assert (await heard(bad, wire.Taken)).steps == {0: step}
            good.send(take(1))
            assert (await heard(good, wire.Taken)).steps == {0: 5}

    asyncio.run(ask())
    wait_until(lambda: member.pool.free == member.pool.ready)


def test_joiners_that_left_while_waiting_for_a_later_step_hold_no_place(rig):
    (member,) = rig.start(STATE)

    async def ask():
        async with opened(rig, member) as (link, _):
            for _ in range(80):
                link.send(wire.Open(1, b"join", None, KEY))
                link.send(wire.Describe(99, False))
                link.send(take(0, 1, 2, step=99))
                await heard(link, wire.Opened)
        async with opened(rig, member) as (link, _):
            link.send(take(1))
            assert (await heard(link, wire.Taken)).steps == {0: 5}

    asyncio.run(ask())


def test_a_reader_that_does_not_read_for_a_while_loses_no_message(rig):
    (member,), count = rig.start(STATE), 1500
    state_reader = member.server.state_reader

    async def flood():
        async with opened(rig, member) as (link, _):
            with state_reader._lock:
                for last in range(count - 300, count + 1):
                    link.send(wire.Watch(layout_of(STATE), tuple(range(last))))
                    await asyncio.sleep(0.002)
            while [len(each.terms.part_groups) for each in state_reader._queue.reads.values()] != [
                count
            ]:
                await asyncio.sleep(0.005)

    asyncio.run(flood())


def test_only_a_checkpoint_can_have_the_trainer_stay(rig):
    (member,) = rig.start(STATE)

    async def ask():
        async with opened(rig, member) as (link, _):
            link.send(wire.Stay(5))
            link.send(take(0))
            await heard(link, wire.Taken)
            assert not member.server.state_reader._queue.stay

    asyncio.run(ask())


def test_a_state_that_is_mostly_common_can_be_pulled_whole(rig):
    state = STATE | {"common": np.ones(15_000_000, np.uint8)}
    rig.pull(ours := blank(state) | {"common": 0 * state["common"]}, rig.start(state))
    assert same(ours, state) and ours["common"].all()


def random_request(dice):
    def shards():
        return tuple(dice.choices(range(dice.choice((5, 60, 500))), k=dice.randrange(12)))

    def flag():
        return dice.random() < 0.4

    layout, step = (
        dice.choices((layout_of(STATE), b""), (20, 1))[0],
        dice.choice((0, 5, 9, 1 << 60)),
    )
    takes = tuple(wire.Take(dice.randrange(9), shards(), step, flag(), flag()) for _ in range(2))
    sends = tuple((n, dice.randrange(3), dice.randbytes(dice.randrange(40))) for n in shards())
    steering = dice.choice((0, 1 << 40)), dice.randint(1, 255), dice.choice((0.0, 1e300))
    return dice.choices(
        (
            wire.Order(dice.choice((1, 1, 2)), layout, steering, takes, shards(), shards(), sends),
            wire.Watch(layout, shards(), dice.choice((None, step))),
            wire.Open(1, b"", None, dice.choice((KEY, None)), False, flag()),
            wire.Describe(step, flag()),
            wire.Reserve(dice.choice((0, 9, 1 << 31))),
            wire.Stay(step),
            wire.Close(),
        ),
        (10, 3, 2, 2, 1, 1, 0.3),
    )[0]


@pytest.mark.parametrize("seed", range(4))
def test_random_requests_between_steps_leave_the_donor_whole(rig, caplog, seed):
    dice, (member,) = random.Random(seed), rig.start(STATE, budget_bytes=2 << 20)

    async def misbehave():
        for _ in range(20):
            async with opened(rig, member) as (link, _):
                for _ in range(15):
                    link.send(random_request(dice))
                    await asyncio.sleep(dice.choice((0, 0, 0.002)))
                if dice.random() < 0.2:
                    member.server.withdraw()
                member.publish(STATE | {"step": member.state["step"] + 1})

    asyncio.run(misbehave())
    join(rig, [member], member.state)
    server = member.server._donor._server
    wait_until(
        lambda: (
            not (server.sessions or server.orders.busy) and member.pool.free == member.pool.ready
        )
    )
    assert not [each for each in caplog.records if each.exc_info], caplog.text


def test_a_donor_is_tuned_though_the_handshake_has_shrunk_its_links_window(rig, monkeypatch):
    monkeypatch.setattr(listener, "_pace_by_window", lambda _: True)
    monkeypatch.setattr(tcp, "window_segments", lambda _: 2)

    async def ask(member):
        async with opened(rig, member) as (_, answer):
            return answer.tuned

    assert asyncio.run(ask(*rig.start(STATE)))


def start_with_a_corrupt_first(rig):
    corrupt = make_state(5)
    max(corrupt["arrays"], key=np.size)[0] += 1
    return rig.start(corrupt, STATE, STATE)[0]


def test_a_corrupt_donor_of_one_part_is_outvoted_and_only_that_part_fetched_again(rig):
    pulled = join(rig, [start_with_a_corrupt_first(rig)], STATE)
    assert pulled.outvoted == ("w0",) and pulled.bytes_by_source["w0"] > pulled.state_bytes / 2


def test_the_next_donor_is_not_blamed_on_the_corrupt_ones_word_while_a_proven_member_is_late(
    rig, monkeypatch
):
    """A witness that is asked to be a donor is no proven member until it has answered again. Here
    w1 is not heard until the part has come from w2, and only w0 has been there to judge it."""
    hear, outlook, mend, released, mends = (
        Roster._hear,
        Check.outlook,
        rolling.Rolling._mend,
        [],
        [],
    )

    def hear_late(self, member, now):
        late = member.name == "w1" and member.donor and not released
        return iter(()) if late else hear(self, member, now)

    def look(self):
        found = outlook(self)
        if mends and "w2" in self.watched and not self.awaited():
            released.append(found)
        return found

    monkeypatch.setattr(Roster, "_hear", hear_late)
    monkeypatch.setattr(Check, "outlook", look)
    monkeypatch.setattr(rolling, "NEIGHBOR_WAIT_S", 60)
    monkeypatch.setattr(rolling.Rolling, "_mend", lambda *both: mends.append(1) or mend(*both))
    pulled = join(rig, [start_with_a_corrupt_first(rig)], STATE)
    assert released and (pulled.outvoted, len(mends)) == (("w0",), 1)
