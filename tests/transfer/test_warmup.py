"""Streams that are warmed before a pull: the donor's limits, and real links on loopback."""

import asyncio
import contextlib
import socket

import pytest

from swarmfill import _native
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.bulk.flow import JUMP_RATE, Flow, Intake, Reading
from swarmfill.net import address as addresses
from swarmfill.net import tcp
from swarmfill.net.link import Service, connect
from swarmfill.state.tree import Tree
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.serve import donor, warmup
from tests.transfer.rig import blank, make_state, same
from tests.transfer.streams import Port, carry, counters, wait_until

STATE, STATE_BYTES = make_state(5), 6_000_000
KEY = bytes(range(_native.KEY_BYTES))
TICK_S, RTT_S = 0.01, 0.08


class Path:
    """An outlet whose window doubles in each round trip, behind a link with a queue."""

    def __init__(self, rate, queues=True, drops=False):
        self.rate, self.queues, self.drops = rate, queues, drops
        self.shipped = self.allowed = self.sent = self.delivered = self.resent = 0
        self.said = []

    def warm(self, state_bytes, donors=1, paused=lambda now: False):
        """Returns when it ended."""
        work = warmup.Warmup(self, donors, False, self.said.append, 0.0)
        for now in (TICK_S * n for n in range(1000)):
            work.tick(now, None if paused(now) else state_bytes)
            if self.said:
                return now
            wanted = (250_000 + self.delivered) * TICK_S / RTT_S * 0.7
            self.sent += max(0, min(wanted, min(self.shipped, self.allowed) - self.sent))
            self.delivered = min(self.sent, self.delivered + self.rate * TICK_S)
            self.resent = (self.sent - self.delivered) * self.drops
        return None

    def ship(self, serial, label, data, hashes, theirs):
        self.shipped += len(data)

    def steer(self, allowed_bytes, width, rate):
        self.allowed = allowed_bytes

    def recall(self, serial):
        self.shipped = self.sent

    def pad(self, for_s):
        pass

    def counters(self):
        return 16, self.sent

    def path(self):
        queue_s = (self.sent - self.delivered) / self.rate * self.queues
        return self.delivered, self.resent, RTT_S, queue_s


@pytest.mark.parametrize(
    ("state_bytes", "donors", "most_bytes"), [(24e9, 8, warmup.MOST_BYTES), (80e6, 8, 10e6)]
)
def test_a_fast_link_gets_no_more_than_its_share_of_filler(state_bytes, donors, most_bytes):
    (path := Path(3e9)).warm(state_bytes, donors)
    assert most_bytes - BLOCK_BYTES < path.sent <= most_bytes
    assert 0.5 < path.said[0].rate * RTT_S / path.sent < 2


@pytest.mark.parametrize("signs", [(True, False), (False, True)], ids=["a queue", "losses"])
def test_filler_ends_once_it_fills_a_link_and_gives_its_rate(signs):
    (path := Path(12e6, *signs)).warm(24e9)
    assert path.shipped < 4 * path.rate * RTT_S and 0.7 < path.said[0].rate / path.rate < 1.1


def test_filler_ends_in_time_on_a_link_that_gives_no_sign():
    assert Path(2e6, queues=False).warm(24e9) < 1.5


def test_filler_waits_while_a_joiner_is_served():
    alone_s = Path(3e9).warm(24e9)
    assert Path(3e9).warm(24e9, paused=lambda now: 0.2 < now < 3) > alone_s + 2.7


@pytest.mark.parametrize("rate", [JUMP_RATE / 20, 3 * JUMP_RATE])
def test_a_warm_flow_starts_on_all_its_streams_at_their_rate(rate):
    flow = Flow(Reading(RTT_S, 16, 0, tuned=True, warm_rate=rate), Intake())
    flow.observe(0.0, flow.reading, busy=False)
    assert (flow.rate, flow.steering().width) == (rate, 16)


@pytest.fixture
def dialer(rig):
    with contextlib.closing(Dialer(rig.credentials("j0"))) as dialer:
        yield dialer


def warmed(dialer, *members):
    dialer.warm([each.address for each in members])
    wait_until(lambda: sum(each.warm_rate > 0 for each in early(dialer)) == len(members))
    return early(dialer)


def early(dialer):
    return list(dialer._early.copy().values())


def pull(rig, dialer, members):
    with rig.puller(members, dialer=dialer) as puller:
        pulled = puller.pull(Tree(ours := blank(STATE)))
    assert same(ours, STATE)
    return pulled


def test_a_pull_uses_the_warm_streams_and_filler_is_at_most_the_state(rig, dialer):
    members = rig.start(STATE, STATE)
    peers = warmed(dialer, *members)
    statistics = [each.server.statistics() for each in members]
    assert all(each.sent_bytes <= STATE_BYTES / 2 and not each.joins for each in statistics)
    pull(rig, dialer, members)
    assert sum(each.counters.stored_bytes for each in peers) == STATE_BYTES


def test_a_neighbor_that_has_died_since_is_left_out(rig, dialer):
    members = rig.start(STATE, STATE, STATE)
    warmed(dialer, *members)
    rig.kill(rig.members.pop())
    assert "w2" not in pull(rig, dialer, members).bytes_by_source


def test_a_link_that_has_lost_streams_is_made_again(rig, dialer):
    members = rig.start(STATE)
    (peer,) = warmed(dialer, *members)
    peer._inflow.inlet.trim()
    wait_until(lambda: not peer.is_sound)
    pull(rig, dialer, members)
    assert not peer.counters.stored_bytes


def test_a_link_that_has_gone_silent_is_made_again(rig, dialer, monkeypatch):
    members = rig.start(STATE)
    (peer,) = warmed(dialer, *members)
    monkeypatch.setattr(donor.Donor, "_on_request", lambda *_: None)
    for session in members[0].server._donor._connections:
        session.outlet.pad(0)

    async def dial():
        while peer.is_sound:
            await asyncio.sleep(0.01)
        assert not peer.error
        return dialer.dial(members[0].address)

    assert dialer.background.run(dial()) is not peer


def test_a_neighbor_that_comes_up_later_is_warmed_then(rig, dialer, monkeypatch):
    (member,), tries = rig.start(STATE), []

    async def late(*arguments):
        tries.append(None)
        if len(tries) == 1:
            raise ConnectionRefusedError
        return await connect(*arguments)

    monkeypatch.setattr("swarmfill.transfer.fetch.donor_link.connect", late)
    warmed(dialer, member)
    assert len(tries) > 1


def test_every_address_of_a_name_is_warmed(rig, dialer, monkeypatch):
    members = rig.start(STATE, STATE)

    async def resolve(host, port):
        found = [addresses.parse(each.address) for each in members]
        return [(socket.AF_INET, each) for each in (found if host == "all" else [(host, port)])]

    monkeypatch.setattr("swarmfill.net.names.resolve", resolve)
    dialer.warm(["all:7400"])
    wait_until(lambda: sum(each.warm_rate > 0 for each in early(dialer)) == 2)


def test_one_that_only_prepares_takes_no_streams_from_a_joiner(rig, dialer, monkeypatch):
    monkeypatch.setattr("swarmfill.bulk.streams.SENDERS_STREAMS", 16)
    (member,) = rig.start(STATE)
    (peer,) = warmed(dialer, member)
    wait_until(lambda: peer.counters.streams == 16)
    inlet, (host, port) = _native.Inlet(KEY), addresses.parse(member.address)

    async def join():
        link = await connect(member.address, Service.TRANSFER, rig.credentials("j1"))
        link.send(wire.Open(1, b"join", None, KEY))
        await link.receive(wire.ANSWERS)  # A stream that comes before its key waits only so long.
        inlet.dial(host, str(port), 16)
        await asyncio.to_thread(wait_until, lambda: counters(inlet).streams == 16)
        link.abort()

    asyncio.run(join())


def test_idle_streams_without_bbr_are_padded_and_that_counts_as_nothing():
    with Port() as port:
        assert tcp.prefer(port._listener, socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        outlet, inlet = port.connect(1)
        outlet.pad(60)
        carry(outlet, inlet, content := bytes(BLOCK_BYTES))
        before = counters(inlet)
        wait_until(lambda: counters(inlet).read_bytes > before.read_bytes + 300)
        outlet.pad(0)
        wait_until(lambda: counters(inlet).received_bytes == len(content))
        assert not counters(inlet).breaks
