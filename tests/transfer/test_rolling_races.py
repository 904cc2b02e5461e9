"""Real rolling pulls from donors that step fast and fail."""

import contextlib
import functools
import random
import threading
import time

import numpy as np
import pytest

from swarmfill.state.parts import Parts
from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader, standalone
from swarmfill.transfer.fetch import rolling
from swarmfill.transfer.fetch.check import Check, Outlook
from swarmfill.transfer.fetch.target import StateTarget
from tests.transfer.proxy import Proxy
from tests.transfer.rig import blank, roll, same

SIZES = (700_000, *[100_000, 40_000, 200_000, 7] * 8)
PARTS = {str(n): f"arrays.{n}" for n in range(len(SIZES))}


def state_at(step):
    arrays = [np.arange(size, dtype=np.uint32) + n + step for n, size in enumerate(SIZES)]
    return {"step": step, "arrays": arrays}


def apply(state, scope=PARTS):
    state["step"] += 1
    for name in scope:
        state["arrays"][int(name)] += 1


@pytest.fixture
def rig(rig, monkeypatch):
    """The check must find nothing, since it would mend what a race had spoiled."""

    def judge(check, ours, judge=Check.judge):
        faults = judge(check, ours)
        assert faults and not faults.wrong
        return faults

    monkeypatch.setattr(
        standalone, "StateReader", functools.partial(StateReader, parts=Parts(PARTS))
    )
    monkeypatch.setattr(Check, "judge", judge)
    return rig


def join(rig, addresses, newest_step, on_progress=None):
    tree = Tree(ours := blank(state_at(0)), parts=PARTS)
    with rig.puller(addresses) as puller:
        behind = lambda: ours["step"] < newest_step()  # noqa: E731
        roll(puller, tree, behind, functools.partial(apply, ours), on_progress)
    assert same(ours, state_at(ours["step"]))


@pytest.mark.parametrize("seed", range(4))
def test_steps_and_withdrawals_at_any_moment_spoil_no_byte(rig, seed):
    dice, stop = random.Random(seed), threading.Event()
    members = rig.start(*[state_at(0)] * 4, budget_bytes=2 << 20)

    def train():
        while not stop.wait(dice.uniform(0.01, 0.05)):
            for member in members:
                if dice.random() < 0.03:
                    member.server.withdraw()
                with member.server.changing():
                    apply(member.state)
                member.server.publish(member.state["step"], member.state)

    (trainer := threading.Thread(target=train)).start()
    try:
        join(rig, [each.address for each in members], lambda: members[0].state["step"])
    finally:
        stop.set()
        trainer.join()


def test_no_update_comes_between_the_last_part_and_a_check_that_could_pass(rig):
    calls = {"on_pinned": lambda *_: None, "on_progress": lambda _: None}
    with rig.puller(rig.start(state_at(0))) as puller:
        tree = Tree(blank(state_at(0)), parts=PARTS)
        drive = puller.roll(tree, min_step=0, shunned=frozenset(), **calls)
        drive.run(drive.join.begin(False))
        while not drive.join._ledger.landed:
            drive.run(drive.join.fetch())
        assert drive.run(drive.join.advance()) is None
        assert drive.run(drive.join.check())


def test_a_long_hash_stops_once_its_step_cannot_be_checked(rig, monkeypatch):
    hashed, passing = [], True

    def roots(target, outline, of, roots=StateTarget.roots):
        hashed.append(of)
        return roots(target, outline, of)

    def outlook(check, outlook=Check.outlook):
        return Outlook.PASSED_BY if hashed and passing else outlook(check)

    monkeypatch.setattr(rolling, "_AHEAD_BYTES", 0)
    monkeypatch.setattr(StateTarget, "roots", roots)
    monkeypatch.setattr(Check, "outlook", outlook)
    calls = {"on_pinned": lambda *_: None, "on_progress": lambda _: None}
    with rig.puller(rig.start(state_at(0))) as puller:
        tree = Tree(blank(state_at(0)), parts=PARTS)
        drive = puller.roll(tree, min_step=0, shunned=frozenset(), **calls)
        drive.run(drive.join.begin(False))
        while not (ledger := drive.join._ledger).landed:
            drive.run(drive.join.fetch())
        assert drive.run(drive.join.check()) is None
        assert len(hashed) == 1 and len(hashed[0]) < len(ledger.held)
        passing = False
        assert drive.run(drive.join.check())
        assert sorted(part_group for batch in hashed for part_group in batch) == sorted(ledger.held)


def test_a_lone_donor_that_comes_back_while_the_pull_is_held_is_ordered_from_again(rig):
    (member,), turns = rig.start(state_at(0), budget_bytes=4 << 20), []

    def withdraw_once(progress):
        if not turns:
            turns.append(progress)
            member.server.withdraw()
            member.server.publish(0, member.state)
            time.sleep(0.5)

    join(rig, [member.address], lambda: 0, withdraw_once)


@pytest.mark.parametrize(
    "spoil", [lambda data: None, lambda data: data[:-1] + bytes([data[-1] ^ 1])]
)
def test_a_lone_donors_streams_that_break_cost_only_their_blocks(rig, spoil):
    with contextlib.closing(Proxy(rig.start(state_at(0))[0].address, spoil)) as proxy:
        join(rig, [proxy.address], lambda: 0)
