"""Joiners of one step pass shards to each other when their donor is too slow for all."""

import contextlib
import functools
import gc
import weakref
from concurrent.futures import ThreadPoolExecutor

from swarmfill.state.tree import Tree
from swarmfill.transfer import Server, StateReader
from swarmfill.transfer.fetch.supplier import Supplier
from tests.transfer.proxy import Proxy
from tests.transfer.rig import Follower, blank, make_state, same
from tests.transfer.streams import wait_until

STATE = make_state(5, 48_000_000)


def test_two_joiners_of_a_slow_donor_serve_each_other_and_then_let_go(rig, monkeypatch, request):
    (member,), publish, offered = rig.start(STATE), StateReader.publish, []

    def watched(state_reader, step, capture, *rest):
        offered.append(weakref.ref(capture))
        publish(state_reader, step, capture, *rest)

    def observed(supplier, *arguments, observe=Supplier.observe):
        """A pause can make a peer's first shards look slow, and it would then get no more."""
        observe(supplier, *arguments)
        if supplier.offer.peer:
            supplier.flow.rate = max(supplier.flow.rate, 15e6)

    monkeypatch.setattr(StateReader, "publish", watched)
    monkeypatch.setattr(Supplier, "observe", observed)
    request.addfinalizer(gc.enable)
    gc.disable()

    def progressed(number, progress):
        """The donor stays slow beside the peers, even on a machine that is slow to run those."""
        from_peer = progress.bytes_by_source.get(f"j{1 - number}", 0)
        lagging[number] = from_peer < 0.2 * progress.verified_bytes - 1e6
        lagging[number] &= progress.verified_bytes < progress.total_bytes
        proxy.rate = 4e6 if any(lagging.values()) else 15e6

    def join(number):
        sidecar, ours = sidecars[number], blank(STATE)
        options = {"state_reader": sidecar.state_reader, "address": sidecar.address}
        with rig.puller([proxy.address], f"j{number}", **options) as puller:
            pulled = puller.pull(Tree(ours), on_progress=functools.partial(progressed, number))
        assert same(ours, STATE) and pulled.retries == 0
        wait_until(lambda: not sidecar.statistics().snapshots)
        return pulled.bytes_by_source.get(f"j{1 - number}", 0) / pulled.state_bytes

    sidecars = [
        Server(rig.credentials(f"j{number}"), "127.0.0.1:0", group=Follower()) for number in (0, 1)
    ]
    proxy, lagging = Proxy(member.address, rate=15e6), {0: False, 1: False}
    with sidecars[0], sidecars[1], contextlib.closing(proxy), ThreadPoolExecutor() as pool:
        shares = list(pool.map(join, (0, 1)))
        assert sum(shares) > 0.4 and all(shares)
        wait_until(lambda: offered and all(each() is None for each in offered))
