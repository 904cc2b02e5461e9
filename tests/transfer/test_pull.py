"""Whole pulls over real sockets, from members that are healthy and members that are not."""

import contextlib
import copy
import errno
import gc
import threading
import weakref

import numpy as np
import pytest

from swarmfill import shortage, transfer
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.bulk.streams import Inflow
from swarmfill.errors import CredentialsError, JoinRefused, LayoutMismatch
from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from tests.transfer.proxy import Proxy
from tests.transfer.rig import RUN, blank, make_state, same
from tests.transfer.streams import wait_until

STATE = make_state(5)
LARGE = make_state(5, size=48_000_000)


def flipped(state, everywhere=False):
    state = copy.deepcopy(state)
    for array in state["arrays"] if everywhere else state["arrays"][:1]:
        array.view(np.uint8)[:: BLOCK_BYTES // 2 if everywhere else 1 << 30] ^= 1
    return state


@pytest.mark.parametrize("shards", [None, 1, 7, 200_000])
def test_loads_the_step_and_accounts_for_every_byte(rig, shards):
    members, ours, seen, pins = rig.start(STATE, STATE, STATE), blank(STATE), [], []
    with rig.puller(members, shards=shards) as puller:
        pulled = puller.pull(
            Tree(ours), on_progress=seen.append, on_pinned=lambda *a: pins.append(a)
        )
    assert same(ours, STATE)
    assert (pulled.run, pulled.step, pulled.retries) == (RUN, 5, 0)
    assert pulled.root == transfer.root_of(Tree(STATE).capture())
    assert sum(pulled.bytes_by_source.values()) == pulled.state_bytes == 6_000_000
    assert [each.verified_bytes for each in seen].count(6_000_000) == 1
    assert [(run, step, size) for run, step, _, size in pins] == [(RUN, 5, 6_000_000)]


@pytest.mark.parametrize("sizes", [[], [0], [1], [0, 3, 0, BLOCK_BYTES - 3, 0], [BLOCK_BYTES + 1]])
def test_standalone_with_odd_sizes(rig, sizes):
    state = {"step": 1, "arrays": [np.full(size, 7, np.uint8) for size in sizes]}
    with transfer.Server(rig.credentials("w0"), "127.0.0.1:0") as server:
        server.publish(1, state)
        transfer.pull(ours := blank(state), rig.credentials("j0"), [server.address])
    assert same(ours, state)


def test_a_repair_with_no_addresses_for_a_stream_is_refused_by_name(rig, monkeypatch):
    """A thread's heap may take the last addresses after the pull has begun."""
    members, ours = rig.start(STATE), blank(STATE)

    def no_room(size_bytes):
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    def no_streams(*_):
        monkeypatch.setattr(shortage, "require_addresses", no_room)
        return False

    monkeypatch.setattr(Inflow, "widen", no_streams)
    with rig.puller(members, run=RUN) as puller, pytest.raises(JoinRefused, match="short of mem"):
        puller.pull(Tree(ours))
    assert same(ours, blank(STATE))


def test_a_dead_donors_blocks_move_to_others(rig):
    members, ours = rig.start(LARGE, LARGE, LARGE, LARGE), blank(LARGE)
    pulled = rig.pull(ours, members, on_progress=lambda _: rig.kill(members[0], members[1]))
    assert same(ours, LARGE) and pulled.retries == 0


def test_losing_every_holder_means_a_newer_step_from_other_members(rig):
    neighbor, *others = rig.start(LARGE, LARGE, LARGE)
    newer, ours = make_state(6, size=48_000_000), blank(LARGE)

    def fail(run, step, *_):
        if step == 5:
            for other in others:
                other.publish(newer)
            rig.kill(neighbor)

    pulled = rig.pull(ours, [neighbor], on_pinned=fail)
    assert same(ours, newer) and (pulled.step, pulled.retries) == (6, 1)


def test_other_members_only_witness_while_a_neighbor_can_serve(rig):
    members = rig.start(STATE, STATE, STATE)
    assert list(rig.pull(blank(STATE), members[:1]).bytes_by_source) == ["w0"]
    assert [member.server.statistics().sent_bytes for member in members[1:]] == [0, 0]


@pytest.mark.parametrize("wrong", [flipped(STATE), flipped(STATE, True), {**STATE, "lr": 1}])
def test_an_outvoted_donor_costs_no_retry(rig, unhurried, wrong):
    members, ours = rig.start(wrong, STATE, STATE), blank(STATE)
    pulled = rig.pull(ours, members)
    assert same(ours, STATE) and "lr" not in ours
    assert (pulled.retries, pulled.outvoted) == (0, ("w0",))
    assert sum(pulled.bytes_by_source.values()) == pulled.state_bytes


@pytest.mark.parametrize("wrong", [flipped(STATE), flipped(STATE, True), {**STATE, "lr": 1}])
def test_with_the_real_waits_its_state_is_not_taken_either(rig, wrong):
    rig.pull(ours := blank(STATE), rig.start(wrong, STATE, STATE))
    assert same(ours, STATE) and "lr" not in ours


def test_a_lone_corrupt_neighbor_is_outvoted_by_other_members(rig):
    members, ours = rig.start(flipped(STATE), STATE, STATE), blank(STATE)
    assert "w0" not in rig.pull(ours, members[:1]).bytes_by_source
    assert same(ours, STATE)


def test_a_tie_refuses(rig):
    with pytest.raises(JoinRefused, match="disagree about step 5, 1 against 1"):
        rig.pull(blank(STATE), rig.start(flipped(STATE), STATE))


def test_stale_members_joiners_and_other_runs_give_nothing(rig):
    stale, joiner, foreign, *good = rig.start(
        make_state(1), *[flipped(STATE, True)] * 2, STATE, STATE
    )
    joiner.run, foreign.run = None, b"other"
    with rig.puller([stale, joiner, foreign, *good], run=RUN) as puller:
        pulled = puller.pull(Tree(ours := blank(STATE)))
    assert same(ours, STATE) and set(pulled.bytes_by_source) <= {"w3", "w4"}


def test_reuse_fetches_only_what_differs(rig):
    members = rig.start(STATE, STATE)
    assert rig.pull(copy.deepcopy(STATE), members, reuse=True).wire_bytes == 0
    pulled = rig.pull(ours := flipped(STATE), members, reuse=True)
    assert same(ours, STATE) and sum(pulled.bytes_by_source.values()) == BLOCK_BYTES


def test_witnesses_give_their_own_roots(rig, monkeypatch):
    monkeypatch.setattr("swarmfill.transfer.fetch.witness.VOTE_WAIT_S", 60)  # None is given up.
    first = rig.start(STATE)
    root = transfer.root_of(Tree(STATE).capture())
    with rig.puller(first) as puller:  # Of several, whichever seems nearest would be asked.
        assert puller.witness(5) == (5, [root])
    rig.start(flipped(STATE), STATE)
    with rig.puller(first) as puller:
        step, roots = puller.witness(0, count=5)
    assert (step, len(roots), roots.count(root)) == (5, 3, 2)


def test_an_authority_overrules_the_rest(rig):
    members, ours = rig.start(flipped(STATE, True), flipped(STATE, True), STATE), blank(STATE)
    with rig.puller(members, authority=members[2].address) as puller:
        puller.pull(Tree(ours))
    assert same(ours, STATE)


def test_an_authority_may_also_be_listed_under_another_address(rig):
    members, ours = rig.start(flipped(STATE, True), STATE), blank(STATE)
    slower = Proxy(members[1].address, swallowed=1)
    with contextlib.closing(slower), rig.puller(members, authority=slower.address) as puller:
        assert puller.pull(Tree(ours)).witnesses == ("w1",)
    assert same(ours, STATE)


def test_a_pull_waits_for_a_step_that_a_server_has_yet_to_publish(rig):
    with transfer.Server(rig.credentials("w0"), "127.0.0.1:0") as server:
        threading.Timer(0.2, server.publish, (4, make_state(4))).start()
        threading.Timer(0.5, server.publish, (5, STATE)).start()
        pulled = transfer.pull(
            ours := blank(STATE), rig.credentials("j0"), [server.address], min_step=5
        )
        wait_until(lambda: not server.statistics().joins)
        assert server.statistics().sent_bytes >= pulled.wire_bytes > 0 and same(ours, STATE)


def test_a_puller_pulls_again_on_the_links_that_it_has(rig):
    members, ours = rig.start(STATE, STATE), blank(STATE)
    with rig.puller(members) as puller:
        for step in (5, 6, 7):
            pulled = puller.pull(Tree(ours), min_step=step)
            assert same(ours, make_state(step))
            assert sum(pulled.bytes_by_source.values()) == pulled.state_bytes
            for member in members:
                member.publish(make_state(step + 1))


def test_another_layout_is_named_and_nothing_is_loaded(rig):
    ours = blank(STATE)
    ours["arrays"][3] = np.zeros(5, np.float32)
    with pytest.raises(LayoutMismatch, match=r"arrays\.3"):
        rig.pull(ours, rig.start(STATE, STATE))
    assert not any(array.any() for array in ours["arrays"])


def test_another_runs_certificate_is_refused(rig, tmp_path):
    stranger = throwaway_run(tmp_path / "other", ["x"])["x"]
    with pytest.raises(CredentialsError):
        transfer.pull(blank(STATE), stranger, [rig.start(STATE)[0].address])


def test_unreachable_neighbors_are_named(rig):
    rig.kill(*(members := rig.start(STATE)))
    with rig.puller(members, patience_s=0) as puller, pytest.raises(JoinRefused) as caught:
        puller.pull(Tree(blank(STATE)))
    assert members[0].address in str(caught.value) and not caught.value.state_changed


def test_a_callbacks_exception_ends_the_pull(rig):
    with pytest.raises(ZeroDivisionError):
        rig.pull(blank(STATE), rig.start(STATE), on_progress=lambda _: 1 / 0)


def test_with_discovery_one_address_is_enough_to_pull_from_others_too(rig):
    first, *others = rig.start(*[LARGE] * 4)
    ours = blank(LARGE)

    def once_all_hold_it(*_):
        while not all(each.server.statistics().snapshots for each in others):
            pass
        rig.kill(first)

    with rig.puller([first], discovery=True) as puller:
        pulled = puller.pull(Tree(ours), on_pinned=once_all_hold_it)
    assert same(ours, LARGE) and pulled.retries == 0


def test_a_member_that_names_nonsense_for_addresses_is_survived(rig):
    members, ours = rig.start(STATE, STATE), blank(STATE)
    members[0].addresses = lambda: ["not an address", members[1].address]
    assert rig.pull(ours, members[:1]).retries == 0 and same(ours, STATE)


def test_a_pull_lets_go_of_its_load_without_the_collector(rig, request):
    """That of a state on a device is a whole copy on the host."""
    members, loads = rig.start(STATE, STATE), []

    class Watched(Tree):
        def load(self, description):
            loads.append(weakref.ref(load := super().load(description)))
            return load

    request.addfinalizer(gc.enable)
    gc.disable()
    with rig.puller(members) as puller:
        puller.pull(Watched(blank(STATE)))
        wait_until(lambda: loads and all(each() is None for each in loads))


def test_a_pull_outlasts_a_pause_in_which_its_donor_holds_other_values(rig):
    def pause(_):
        if not paused:
            paused.append(server.state_reader.pause())
            for _ in range(2):
                for array in state["arrays"]:
                    array.view(np.uint8)[:] ^= 1
                threading.Event().wait(0.2)
            server.publish(5, state)

    state, paused, ours = copy.deepcopy(LARGE), [], blank(LARGE)
    with transfer.Server(rig.credentials("w0"), "127.0.0.1:0") as server:
        server.publish(5, state)
        pulled = transfer.pull(ours, rig.credentials("j0"), [server.address], on_progress=pause)
    assert paused and same(ours, LARGE) and pulled.retries == 0
