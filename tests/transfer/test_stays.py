"""A checkpoint is always possible in the memory of a join, if need be while training waits."""

import contextlib
import functools
import math
import threading
import types
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from swarmfill.errors import JoinRefused
from swarmfill.state.parts import Parts
from swarmfill.state.tree import Tree
from swarmfill.transfer import Server, StateReader, root_of, standalone, wire
from swarmfill.transfer.division import Shape
from swarmfill.transfer.fetch import join, whole
from swarmfill.transfer.fetch.alarm import Alarm
from swarmfill.transfer.fetch.check import LAST_VOTE_S, Outlook
from swarmfill.transfer.fetch.cover import Choice
from swarmfill.transfer.fetch.join import Join
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.roster import Terms
from swarmfill.transfer.serve import ipc, pool
from swarmfill.transfer.serve.read_queue import ReadQueue, Window
from tests.transfer.proxy import Proxy
from tests.transfer.rig import Follower, blank, make_state, resident_bytes, same, stamp, training
from tests.transfer.saving import SIZE, STATE, save
from tests.transfer.streams import wait_until

PARTS = {str(n): f"arrays.{n}" for n in range(len(STATE["arrays"]))}


@pytest.mark.parametrize(("count", "waits"), [(1, True), (3, True), (7, False)])
def test_a_checkpoint_takes_no_more_memory_than_a_join_and_says_if_training_waits(
    rig, monkeypatch, caplog, count, waits
):
    monkeypatch.setattr(
        standalone, "StateReader", functools.partial(StateReader, parts=Parts(PARTS))
    )
    monkeypatch.setattr(pool, "_LEAST_BYTES", SIZE // 6)
    members = rig.start(*[STATE] * count)
    with training(members, 0.05):
        wait_until(lambda: members[-1].state["step"] > 7)
        save(rig, members, blank(STATE))
    assert ("training waits for this checkpoint" in caplog.text) == waits
    for member in members:
        assert resident_bytes(member.server.state_reader._layouts.latest.pool._memory) < SIZE // 5


@pytest.mark.parametrize("slow", [False, True])
def test_only_a_slow_checkpoint_takes_free_memory_so_that_training_goes_on(rig, monkeypatch, slow):
    monkeypatch.setattr(
        standalone, "StateReader", functools.partial(StateReader, parts=Parts(PARTS))
    )
    monkeypatch.setattr(pool, "_LEAST_BYTES", SIZE // 6)
    monkeypatch.setattr(whole, "_TRIAL_S", 0.0 if slow else math.inf)
    monkeypatch.setattr(whole, "_LONG_STAY_S", 0.0)
    (member,), sizes = rig.start(STATE), []
    member.server._donor._free_bytes = lambda: 2 * SIZE

    def look(_):
        sizes.append(member.pool.ready * member.pool.made.slot_bytes)

    with training([member], 0.05), contextlib.closing(Proxy(member.address, rate=50e6)) as link:
        wait_until(lambda: member.state["step"] > 7)
        save(rig, [link.address], blank(STATE), on_progress=look)
    assert max(sizes) >= SIZE if slow else max(sizes) < SIZE // 5


@pytest.mark.parametrize(
    ("lefts", "long"),
    [
        ({0.9: 1000}, False),
        ({1.1: 1000}, True),
        ({1.1: 950}, True),
        ({1.1: 850}, False),
        ({1.1: 850, 1.5: 850, 2.2: 700}, False),
        # It had most of the blocks already, or its link has slowed.
        ({1.1: 200, 2.2: 190, 3.3: 180, 4.4: 170}, True),
        # Its link is out for a moment, twice.
        ({1.1: 600, 2.2: 600, 3.3: 590, 4.4: 200, 5.5: 200, 6.6: 195}, False),
        pytest.param(
            {1.1: 600, 2.2: 600, 3.3: 600, 4.4: 600, 5.5: 200},
            False,
            marks=pytest.mark.xfail(
                reason="journal/bugs/faults-that-still-cost-time.md",
                raises=AssertionError,
                strict=True,
            ),
        ),
        ({1.1: 0, 2.2: 0, 3.3: 100}, False),  # Some shards were wrong, and have to come again.
    ],
)
def test_a_stay_is_long_if_its_recent_pace_leaves_ten_more_seconds(lefts, long):
    pull = whole.Whole(Terms("operator", (), b"join"), None, None, join.Calls(), 0.0)
    choice = Choice(Shape(b"layout", (0, 1000)), 1, 0.0, stay=True)
    donor = mock.Mock(opened=mock.Mock(most_shards=0, extra_shards=1))
    pull.roster = mock.Mock(donors=[donor], credits={"w0": mock.Mock(stopped=False)})
    pull._sink, pull._ledger, answers = object(), Ledger(choice.shape, 1), []
    for pull.now, pull._ledger.left[0] in ({0.0: 1000} | lefts).items():
        answers.append(pull._would_stay_long(choice))
    assert answers == [False] * len(lefts) + [long]


def test_donors_that_share_a_host_leave_half_of_its_free_memory(rig, monkeypatch):
    monkeypatch.setattr(
        standalone, "StateReader", functools.partial(StateReader, parts=Parts(PARTS))
    )
    monkeypatch.setattr(pool, "_LEAST_BYTES", SIZE // 12)
    monkeypatch.setattr(whole, "_TRIAL_S", 0.0)
    monkeypatch.setattr(whole, "_LONG_STAY_S", 0.0)
    members, free = rig.start(*[STATE] * 3), []

    def free_bytes():
        grown = (
            max(0, m.pool.wanted - m.pool.made.usual) * m.pool.made.slot_bytes for m in members
        )
        free.append(SIZE * 3 // 4 - sum(grown))
        return free[-1]

    with training(members, 0.05):
        wait_until(lambda: members[-1].state["step"] > 7)
        for member in members:
            member.server._donor._free_bytes = free_bytes
        save(rig, members, blank(STATE), on_progress=lambda _: free_bytes())
    assert min(free) > SIZE // 4


def test_a_step_that_a_trainer_stays_at_is_still_hashed_for_a_joiner():
    queue = ReadQueue()
    queue.open(window := Window(types.SimpleNamespace(step=5), ending=True))
    queue.hear(ipc.Reads((watch := ipc.Watch(1, b"join", 0, False, b"layout", (0, 1)),)))
    assert not queue.next_watched(window)
    queue.hear(ipc.Stay((5,)))
    assert queue.next_watched(window) == {watch: [0, 1]}


@pytest.mark.parametrize("stepping", [False, True])
def test_a_resumed_checkpoint_fetches_only_the_blocks_that_differ(rig, stepping):
    members, ours = rig.start(STATE, budget_bytes=SIZE // 10), blank(STATE)
    save(rig, members, ours)
    ours["arrays"][0][1] += 1

    def train():
        while stepping and not stop.wait(0.02):
            members[0].step()

    with ThreadPoolExecutor(1) as threads, rig.puller(members, salvage=True) as puller:
        stop = threading.Event()
        threads.submit(train)
        try:
            pulled = puller.pull(Tree(ours), reuse=True)
        finally:
            stop.set()
    assert same(ours, STATE | {"step": pulled.step}) and pulled.wire_bytes <= 1 << 16


@pytest.mark.parametrize("fate", ["hangs", "ends"])
def test_a_puller_that_hangs_or_ends_frees_the_trainers(rig, monkeypatch, fate):
    monkeypatch.setattr(wire, "STAY_S", 1.5 if fate == "hangs" else 600.0)
    members, stays = rig.start(STATE, STATE, budget_bytes=SIZE // 10), []
    # A pull goes on until a report has been slow for a moment, and this one could end in that time.
    held = Join._held.fget
    monkeypatch.setattr(join, "_HELD_S", -1.0)
    monkeypatch.setattr(
        Join, "_held", property(lambda self: held(self) if stays else bool(self._ledger.used))
    )

    def goes_on():
        return members[0].state["step"] > stays[0] + 2

    def stop_once(progress):
        if not stays and progress.verified_bytes:
            stays.append(progress.step)
            # One may have left the step before it was asked to stay. The other then holds both up.
            assert min(each.state["step"] for each in members) == progress.step
            if fate == "ends":
                raise InterruptedError
            wait_until(goes_on)  # Its pings go on meanwhile.

    with training(members), contextlib.suppress(InterruptedError):
        assert save(rig, members, blank(STATE), on_progress=stop_once).retries == 1
    members[0].step(), members[0].step(), members[0].step()
    assert goes_on()


def test_a_long_stay_is_reported_to_the_group_again_and_again(rig, monkeypatch, caplog):
    told = []
    monkeypatch.setattr(
        standalone, "StateReader", functools.partial(StateReader, on_freezing=told.append)
    )
    members = rig.start(STATE, budget_bytes=SIZE // 20)
    with training(members), contextlib.closing(Proxy(members[0].address, rate=8e6)) as slow:
        assert save(rig, [slow.address], blank(STATE)).retries == 0
    # A slow read may hold up a step before the stay does.
    assert bytes([True] * 3) in bytes(told) and told[-1] is False
    assert "Training waits" in caplog.text


@contextlib.contextmanager
def standbys(rig, *states, stopped=False):
    with contextlib.ExitStack() as stack:
        servers = []
        for number, state in enumerate(states, 5):
            group, credentials = Follower(stopped=stopped), rig.credentials(f"w{number}")
            servers.append(Server(credentials, "127.0.0.1:0", budget_bytes=SIZE // 10, group=group))
            stack.enter_context(servers[-1]).publish(5, state)
        yield [each.address for each in servers]


def test_a_standby_with_a_tenth_to_spare_can_be_the_authority(rig):
    with standbys(rig, STATE, stopped=True) as held:
        with rig.puller(held, salvage=True, authority=held[0]) as puller:
            pulled = puller.pull(Tree(ours := blank(STATE)))
        assert same(ours, STATE) and pulled.root == root_of(Tree(STATE).capture())


@pytest.mark.parametrize(
    ("wrong", "witnesses"), [("", 3), ("a standby", 2), ("the proven member", 2)]
)
@pytest.mark.usefixtures("unhurried")
def test_standbys_back_a_lone_proven_member_or_outvote_it(rig, wrong, witnesses):
    other = stamp(make_state(6, SIZE) | {"step": 5})
    (proven_member,) = rig.start(other if wrong == "the proven member" else STATE)
    with standbys(rig, other if wrong == "a standby" else STATE, STATE) as held:
        with rig.puller([proven_member, *held], salvage=True) as puller:
            pulled = puller.pull(Tree(ours := blank(STATE)))
        assert same(ours, STATE) and len(pulled.witnesses) == witnesses


def test_a_standby_does_not_vouch_for_a_live_group_by_itself(rig):
    refused = pytest.raises(JoinRefused, match="0 of the 1 members")
    with (
        standbys(rig, STATE) as held,
        rig.puller(held, salvage=True, patience_s=0) as puller,
        refused,
    ):
        puller.pull(Tree(blank(STATE)))


def test_a_joiner_waits_for_a_witness_while_it_stays_for_another_pull_and_no_longer():
    def wait():
        joiner.now += 1
        joiner._queued_at = min(joiner.now, 100)  # As `Join` notes a member that stays.
        yield

    joiner = types.SimpleNamespace(now=0, _queued_at=0, _farthest_s=0, _wait=wait, _watch=id)
    joiner._refusal, joiner._ledger = JoinRefused, types.SimpleNamespace(step=7)
    joiner.roster, joiner.keeps_roots = types.SimpleNamespace(slow=set()), False
    joiner._alarm = Alarm()
    check = types.SimpleNamespace(outlook=lambda: Outlook.WAITING, work_s=int, awaited=tuple)
    with pytest.raises(JoinRefused, match="too few members vouched"):
        list(Rolling._witnesses(joiner, check))
    assert joiner.now == 100 + LAST_VOTE_S + 1


@pytest.mark.parametrize(
    ("donors", "landed", "advances"),
    [
        ([(3, True), (3, True)], False, False),
        ([(3, True), (3, True)], True, True),
        ([(3, True), (3, False)], False, True),
        ([(3, True), (4, True)], False, True),
        ([], False, True),
    ],
)
def test_a_joiner_that_lacks_parts_does_not_outrun_donors_that_stay(donors, landed, advances):
    target = mock.Mock(touched=lambda _: None)
    pull = Rolling(Terms("j0", (), b"join"), None, target, join.Calls(), 0.0)
    pull.roster = mock.Mock(
        donors=[
            mock.Mock(position=mock.Mock(step=step), opened=mock.Mock(staying=stays))
            for step, stays in donors
        ]
    )
    pull._ledger = ledger = Ledger(Shape(b"layout", (0, 1000, 1000)), 3)
    if landed:
        ledger.presume()
    list(pull.advance())
    assert ledger.step == 3 + advances
