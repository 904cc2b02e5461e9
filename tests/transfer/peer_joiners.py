"""Two joiners share a slow donor, at a fixed rate and with nothing patched."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from swarmfill.state.tree import Tree
from swarmfill.transfer import Server
from tests.transfer.proxy import Proxy
from tests.transfer.rig import Follower, Rig, blank, make_state, same
from tests.transfer.streams import wait_until


@contextlib.contextmanager
def joined_pair(folder):
    """Gives the share of the state that each got from the other, while their sidecars live."""

    def join(number):
        sidecar, ours = sidecars[number], blank(state)
        options = {"state_reader": sidecar.state_reader, "address": sidecar.address}
        with rig.puller([proxy.address], f"j{number}", **options) as puller:
            pulled = puller.pull(Tree(ours))
        assert same(ours, state) and pulled.retries == 0
        wait_until(lambda: not sidecar.statistics().snapshots)
        return pulled.bytes_by_source.get(f"j{1 - number}", 0) / pulled.state_bytes

    rig, state = Rig(folder), make_state(5, 48_000_000)
    with contextlib.ExitStack() as stack:
        (member,) = rig.start(state)
        stack.callback(rig.kill, member)
        sidecars = [
            stack.enter_context(Server(rig.credentials(name), "127.0.0.1:0", group=Follower()))
            for name in ("j0", "j1")
        ]
        proxy = stack.enter_context(contextlib.closing(Proxy(member.address, rate=15e6)))
        yield list(stack.enter_context(ThreadPoolExecutor()).map(join, (0, 1)))


def both_served_enough(shares):
    return sum(shares) > 0.4 and all(shares)
