"""Donors whose snapshot budget is under the state's size each hold a stripe."""

import itertools

import pytest

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.errors import JoinRefused
from swarmfill.state.tree import Tree
from swarmfill.transfer.serve.pool import ShardPool
from tests.transfer.rig import blank, make_state, same
from tests.transfer.streams import wait_until

SIZE = 24_000_000
STATE = make_state(5, SIZE)


def test_stripes_add_up_to_the_state(rig):
    members, ours = rig.start(*[STATE] * 4, budget_bytes=SIZE // 4), blank(STATE)
    pulled = rig.pull(ours, members)
    assert same(ours, STATE) and pulled.retries == 0
    assert max(pulled.bytes_by_source.values()) <= SIZE // 4 + BLOCK_BYTES


def test_overlap_covers_for_a_dead_donor(rig):
    members, ours = rig.start(*[STATE] * 5, budget_bytes=SIZE // 2), blank(STATE)
    pulled = rig.pull(ours, members, on_pinned=lambda *_: rig.kill(members[2]))
    assert same(ours, STATE) and pulled.retries == 0


def test_a_hole_is_shared_out_again_with_other_members(rig):
    members, ours = rig.start(*[STATE] * 5, budget_bytes=SIZE * 3 // 10), blank(STATE)
    rig.kill(members[1])
    pulled = rig.pull(ours, members[:4])
    assert same(ours, STATE) and set(pulled.bytes_by_source) == {"w0", "w2", "w3", "w4"}


def test_too_few_donors_are_refused_with_the_numbers(rig):
    members = rig.start(*[STATE] * 3, budget_bytes=SIZE // 4)
    with pytest.raises(JoinRefused, match=r"24,000,000 .*3 donors.* 18,087,936.*takes 4 such"):
        rig.pull(blank(STATE), members)


def test_a_lone_founder_with_a_tenth_to_spare_refuses_at_once_and_names_the_remedies(rig):
    (founder,), pinned = rig.start(STATE, budget_bytes=SIZE // 10), []
    remedies = r"10 such donors, or a `snapshot_budget_bytes` of 24,000,000 .*Nothing was loaded"
    with (
        rig.puller([founder], patience_s=600) as puller,
        pytest.raises(JoinRefused, match=remedies),
    ):
        puller.pull(Tree(blank(STATE)), on_pinned=lambda *told: pinned.append(told))
    assert not pinned and not founder.server.statistics().snapshots


@pytest.mark.usefixtures("unhurried")
def test_too_few_donors_still_confirm_a_state_that_is_equal_already(rig):
    members, ours = rig.start(*[STATE] * 2, budget_bytes=SIZE // 10), make_state(5, SIZE)
    pulled = rig.pull(ours, members, reuse=True)
    assert (pulled.retries, pulled.wire_bytes, len(pulled.witnesses)) == (0, 0, 2)
    ours["arrays"][0][0] += 1
    with pytest.raises(JoinRefused, match="takes 10 such donors"):
        rig.pull(ours, members, reuse=True)
    assert not any(each.server.statistics().snapshots for each in members)


@pytest.mark.parametrize("shares", [(0.6, 0.35, 0.1), (0.05, 0.05, 0.05, 0.9)])
def test_unequal_budgets_get_unequal_stripes(rig, shares):
    members = [rig.start(STATE, budget_bytes=int(SIZE * share))[0] for share in shares]
    assert rig.pull(ours := blank(STATE), members).retries == 0 and same(ours, STATE)


def test_a_dead_neighbor_is_dealt_no_stripe(rig):
    members, ours = rig.start(*[STATE] * 5, budget_bytes=SIZE // 4), blank(STATE)
    rig.kill(members[1])
    assert rig.pull(ours, members[:4]).retries == 0 and same(ours, STATE)


@pytest.mark.usefixtures("unhurried")
def test_only_three_donors_hash_the_whole_step(rig):
    members = rig.start(*[STATE] * 6, budget_bytes=SIZE // 6)
    assert len(rig.pull(blank(STATE), members).witnesses) == 3


def test_with_the_real_waits_at_least_two_donors_vouch_for_the_step(rig):
    """How many are asked depends on who is late, which `test_roster.py` plays on a clock."""
    members = rig.start(*[STATE] * 6, budget_bytes=SIZE // 6)
    pulled = rig.pull(ours := blank(STATE), members)
    assert same(ours, STATE) and len(pulled.witnesses) >= 2


@pytest.mark.parametrize("wrong", [0, 4])
def test_a_corrupt_donor_is_left_out_whether_it_votes_or_not(rig, wrong):
    states = [{**make_state(6, SIZE), "step": 5} if at == wrong else STATE for at in range(5)]
    members, ours = rig.start(*states, budget_bytes=SIZE // 4), blank(STATE)
    pulled = rig.pull(ours, members)
    assert same(ours, STATE) and f"w{wrong}" not in pulled.bytes_by_source


@pytest.mark.parametrize("corrupt", [False, True])
def test_an_authority_needs_only_a_stripe_of_its_own(rig, corrupt):
    first = {**make_state(6, SIZE), "step": 5} if corrupt else STATE
    members, ours = rig.start(first, *[STATE] * 4, budget_bytes=SIZE // 4), blank(STATE)
    with rig.puller(members, authority=members[4].address) as puller:
        assert (puller.pull(Tree(ours)).retries == 0 or corrupt) and same(ours, STATE)


def test_a_donor_that_dies_with_the_only_copy_of_a_stripe_costs_a_retry(rig):
    members, ours = rig.start(*[STATE] * 5, budget_bytes=SIZE // 4), blank(STATE)
    rig.pull(ours, members[:4], on_pinned=lambda *_: rig.kill(members[0]))
    assert same(ours, STATE)


def test_a_donor_that_refuses_its_stripe_and_then_has_room_costs_a_retry(rig, monkeypatch):
    members, ours = rig.start(*[STATE] * 4, budget_bytes=SIZE // 4), blank(STATE)
    take, calls = ShardPool.take, itertools.count()

    def full_at_first(pool, *wanted):
        """As when a stream is still sending from a slot of the joiner's last try."""
        return None if pool is members[1].pool and not next(calls) else take(pool, *wanted)

    monkeypatch.setattr(ShardPool, "take", full_at_first)
    pulled = rig.pull(ours, members)
    assert same(ours, STATE) and "w1" in pulled.bytes_by_source and next(calls) > 1


@pytest.mark.usefixtures("unhurried")
def test_a_joiner_with_other_neighbors_shares_the_stripes_under_way(rig):
    members, first, second = (
        rig.start(*[STATE] * 6, budget_bytes=SIZE // 5),
        *map(blank, [STATE] * 2),
    )
    reports = []

    def meanwhile(progress):
        if not reports:
            wait_until(lambda: all(each.server.statistics().snapshots for each in members[:5]))
            for member in members:
                member.publish(make_state(6, SIZE))
            with rig.puller([members[5], members[3]], "j1") as puller:
                reports.append(puller.pull(Tree(second)))

    reports.append(rig.pull(first, members[:5], on_progress=meanwhile))
    assert [(each.step, each.retries) for each in reports] == [(5, 0), (5, 0)]
    assert same(first, STATE) and same(second, STATE)
