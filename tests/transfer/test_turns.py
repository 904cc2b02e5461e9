"""Crowds of joiners that each need most of the donors' room, for a state taken whole."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmfill.lab.simulator.model import Host, Job
from swarmfill.state.tree import Tree
from swarmfill.transfer.fetch import cover, join
from swarmfill.transfer.fetch.account import PullAccount
from swarmfill.transfer.serve import server
from tests.lab.simulator.staging import tight_group
from tests.transfer.rig import blank, make_state, resident_bytes, same, stamp, training
from tests.transfer.streams import wait_until

SIZE = 6_000_000
STATE = stamp(make_state(5, SIZE))


def pull(rig, name, neighbors, **options):
    with rig.puller(neighbors, name) as puller:
        pulled = puller.pull(Tree(ours := blank(STATE)), **options)
    assert same(ours, stamp(make_state(5, SIZE) | {"step": pulled.step}))
    return pulled


@pytest.mark.parametrize("gap_s", [0, 0.05, 0.5])
@pytest.mark.parametrize("seed", range(8))
def test_a_crowd_with_other_neighbors_each_gets_in_within_two_turns(monkeypatch, seed, gap_s):
    """In the simulator, since twenty event loops in one process would only fight for the GIL."""
    dice, ends, options = random.Random(seed), [], {"transfer_s": 3.0, "discovery": False}
    world, pulled = (
        tight_group(8, budget_bytes := Job().state_bytes // 6, **options),
        PullAccount.pulled,
    )
    names = [each.name for each in world.live()]

    def noted(account, *arguments):
        ends.append((world.timeline.now - began, account.retries))
        return pulled(account, *arguments)

    monkeypatch.setattr(PullAccount, "pulled", noted)
    began = world.timeline.now
    for number in range(12):
        world.timeline.run(dice.uniform(0, gap_s))
        host = Host(f"j{number}", budget_bytes=budget_bytes)
        world.join(host, dice.sample(names, dice.randint(1, 8)))
    world.run_until(lambda: len(ends) == 12, "a joiner starves")
    assert max(retries for _, retries in ends) <= 1 and ends[-1][0] < 12 * gap_s + 2 * 4.5, ends


@pytest.mark.parametrize("budget_bytes", [None, SIZE // 2])
def test_joiners_that_come_at_once_all_get_a_true_step(rig, budget_bytes):
    members = rig.start(*[STATE] * 3, budget_bytes=budget_bytes)
    with training(members, 0.1), ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda n: pull(rig, f"j{n}", members[n:]), range(3)))
    wait_until(lambda: all(each.pool.free == each.pool.ready for each in members))


@pytest.mark.parametrize("budget_bytes", [None, SIZE])
def test_a_burst_shares_one_copy_across_steps(rig, budget_bytes):
    members, later = rig.start(STATE, STATE, budget_bytes=budget_bytes), []

    def meanwhile(*_):
        wait_until(lambda: all(each.pool.free == 0 for each in members))
        time.sleep(0.1)
        for member in members:
            member.step(stamp)
        later.append(pull(rig, "j1", members))

    wait_until(lambda: all(each.pool and each.pool.ready == each.pool.wanted for each in members))
    assert pull(rig, "j0", members, on_pinned=meanwhile).step == later[0].step == 5


def test_a_second_copy_is_made_only_for_a_later_joiner_and_is_given_back(rig, monkeypatch):
    monkeypatch.setattr(server, "SHARED_S", 0.0)
    (member,), later = rig.start(STATE), []

    def meanwhile(*_):
        assert member.pool.wanted == member.pool.made.usual
        member.step(stamp)
        later.append(pull(rig, "j1", [member]))

    assert (pull(rig, "j0", [member], on_pinned=meanwhile).step, later[0].step) == (5, 6)
    memory, made = member.server.state_reader._layouts.latest.pool._memory, member.pool.made
    wait_until(lambda: resident_bytes(memory) == made.usual * made.slot_bytes)


def test_those_who_come_after_a_copy_has_closed_wait_however_long_it_takes(rig, monkeypatch):
    monkeypatch.setattr(server, "SHARED_S", 0.0)
    (member,), later = rig.start(STATE, budget_bytes=SIZE), []

    def late():
        with rig.puller([member], "j1", patience_s=1) as puller:
            return puller.pull(Tree(blank(STATE)))

    def meanwhile(progress):
        if not later:
            member.step(stamp)
            with monkeypatch.context() as patch:  # Only for the wait: it also times the blocks.
                for module in (cover, join):
                    patch.setattr(module, "FIRST_ANSWER_S", 1.0)
                later.append(pool.submit(late))
                time.sleep(2.5)
                assert not later[0].done()

    with ThreadPoolExecutor(1) as pool:
        assert pull(rig, "j0", [member], on_progress=meanwhile).step == 5
    assert (later[0].result().step, later[0].result().retries) == (6, 0)
