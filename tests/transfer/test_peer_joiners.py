"""Joiners of one step pass shards to each other when their donor is too slow for all."""

import contextlib
import gc
import weakref
from concurrent.futures import ThreadPoolExecutor

from swarmfill.state.tree import Tree
from swarmfill.transfer import Server, StateReader
from tests.transfer.proxy import Proxy
from tests.transfer.rig import Follower, blank, make_state, same
from tests.transfer.streams import wait_until

STATE = make_state(5, 48_000_000)


def test_two_joiners_of_a_slow_donor_serve_each_other_and_then_let_go(rig, monkeypatch, request):
    (member,), publish, offered = rig.start(STATE), StateReader.publish, []

    def watched(state_reader, step, capture, *rest):
        offered.append(weakref.ref(capture))
        publish(state_reader, step, capture, *rest)

    monkeypatch.setattr(StateReader, "publish", watched)
    request.addfinalizer(gc.enable)
    gc.disable()

    def join(number):
        sidecar, ours = sidecars[number], blank(STATE)
        options = {"state_reader": sidecar.state_reader, "address": sidecar.address}
        with rig.puller([proxy.address], f"j{number}", **options) as puller:
            pulled = puller.pull(Tree(ours))
        assert same(ours, STATE) and pulled.retries == 0
        wait_until(lambda: not sidecar.statistics().snapshots)
        return pulled.bytes_by_source.get(f"j{1 - number}", 0) / pulled.state_bytes

    sidecars = [
        Server(rig.credentials(f"j{number}"), "127.0.0.1:0", group=Follower()) for number in (0, 1)
    ]
    proxy = Proxy(member.address, rate=15e6)
    with sidecars[0], sidecars[1], contextlib.closing(proxy), ThreadPoolExecutor() as pool:
        shares = list(pool.map(join, (0, 1)))
        assert any(shares)  # tests/known/test_peer_joiners.py says how large they should be.
        wait_until(lambda: offered and all(each() is None for each in offered))
