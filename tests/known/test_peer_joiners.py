"""Two joiners share a slow donor's state, at a fixed rate and with nothing patched."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmfill.state.tree import Tree
from swarmfill.transfer import Server
from tests.transfer.conftest import rig as rig
from tests.transfer.proxy import Proxy
from tests.transfer.rig import Follower, blank, make_state, same


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="journal/bugs/slow-peer-is-not-measured-again.md"
)
def test_two_joiners_of_a_slow_donor_get_a_fifth_of_the_state_from_each_other(rig):
    def join(number):
        sidecar, ours = sidecars[number], blank(state)
        options = {"state_reader": sidecar.state_reader, "address": sidecar.address}
        with rig.puller([proxy.address], f"j{number}", **options) as puller:
            pulled = puller.pull(Tree(ours))
        assert same(ours, state) and pulled.retries == 0
        return pulled.bytes_by_source.get(f"j{1 - number}", 0) / pulled.state_bytes

    (member,) = rig.start(state := make_state(5, 48_000_000))
    sidecars = [Server(rig.credentials(f"j{at}"), "127.0.0.1:0", group=Follower()) for at in (0, 1)]
    proxy = Proxy(member.address, rate=15e6)
    with sidecars[0], sidecars[1], contextlib.closing(proxy), ThreadPoolExecutor() as pool:
        shares = list(pool.map(join, (0, 1)))
    assert sum(shares) > 0.4 and all(shares)
