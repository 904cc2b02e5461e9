"""Joiners of one step pass blocks to each other."""

import gc
import weakref
from concurrent.futures import ThreadPoolExecutor

from swarmfill.state.tree import Tree
from swarmfill.transfer import Keeper, Server
from swarmfill.transfer.schedule.estimates import Outlook
from swarmfill.transfer.schedule.planner import EarliestFinish
from tests.transfer.rig import blank, make_state, same
from tests.transfer.streams import wait_until

STATE = make_state(5)
MEMBER = 1


def join_with_half_each_from_the_donor(rig, monkeypatch):
    monkeypatch.setattr(Outlook, "is_slow", lambda *_: True)
    (member,) = rig.start(STATE)

    def join(half):
        class HalfFromTheDonor(EarliestFinish):
            def __init__(self, have, shard_blocks):
                super().__init__(have, shard_blocks)
                self.share = [((0, len(have) // 2),), ((len(have) // 2, len(have)),)][half]

            def plan(self, now, readings):
                if MEMBER in readings:
                    readings = {**readings, MEMBER: readings[MEMBER]._replace(held=self.share)}
                return super().plan(now, readings)

        sidecar, ours = sidecars[half], blank(STATE)
        options = {
            "keeper": sidecar.keeper,
            "address": sidecar.address,
            "planner": HalfFromTheDonor,
        }
        with rig.puller([member], f"j{half}", **options) as puller:
            return ours, puller.pull(Tree(ours))

    sidecars = [Server(rig.credentials(f"j{half}"), "127.0.0.1:0") for half in (0, 1)]
    with sidecars[0], sidecars[1], ThreadPoolExecutor() as pool:
        return list(pool.map(join, (0, 1)))


def test_two_joiners_that_get_half_each_from_the_donor_both_finish(rig, monkeypatch):
    results = join_with_half_each_from_the_donor(rig, monkeypatch)
    for half, (ours, pulled) in enumerate(results):
        assert same(ours, STATE) and pulled.retries == 0
        assert pulled.bytes_by_source[f"j{1 - half}"] > 0.4 * pulled.state_bytes


def test_a_joiner_lets_go_of_its_copy_for_fellows_without_the_collector(rig, monkeypatch, request):
    relay, copies = Keeper.relay, []

    def watched(*arguments):
        copies.extend(map(weakref.ref, shared := relay(*arguments)))
        return shared

    monkeypatch.setattr(Keeper, "relay", watched)
    request.addfinalizer(gc.enable)
    gc.disable()
    join_with_half_each_from_the_donor(rig, monkeypatch)
    wait_until(lambda: all(copy() is None for copy in copies))
    assert len(copies) == 4
