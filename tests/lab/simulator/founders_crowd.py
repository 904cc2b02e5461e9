"""The ways that updates take while a crowd pulls from a lone founder."""

from collections import Counter

import pytest

from swarmfill.group.catchup import fetcher
from swarmfill.group.messages import Slice
from swarmfill.lab.simulator.model import GRADIENT, Host
from tests.lab.simulator.staging import group, take_steps, view, watch
from tests.lab.simulator.swarms import PARTS

_STEPS = 4


def copies(star_peers):
    """How often each update went from one host to another, while two in each region pulled."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("swarmfill.lab.simulator.sidecar.LARGE_BYTES", 0)
        patch.setattr("swarmfill.group.catchup.sharing._STAR_PEERS", star_peers)
        for name in ("_LEAST_BYTES", "_LEAST_PIECE_BYTES", "_PIECE_BYTES"):
            patch.setattr(fetcher, name, 1)
        world = group("a", claim="exact", part_bytes=PARTS[:16], transfer_s=8.0, hash_s=4.0)
        take_steps(world, 4)
        world.fault("a crowd", "comes")
        regions = "aabbccdd"
        joiners = [world.join(Host(f"{r}{n}", r), ["w0"]) for n, r in enumerate(regions)]
        take_steps(world, 5)
        sent, first = Counter(), view(world).index + 1

        def count(sender, receiver, body, size):
            if isinstance(body, Slice) and first <= body.index < first + _STEPS:
                sent[sender, receiver] += size / GRADIENT.size / _STEPS

        watch(world, count)
        take_steps(world, _STEPS + 3)
        assert len(view(world).members) == 1
        world.run_until(lambda: all(each.join_s for each in joiners), "some did not join")
    assert sent.total() == len(regions)
    return sent
