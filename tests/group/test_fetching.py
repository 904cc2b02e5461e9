"""A learner whose updates come in slices from several members, each behind a link of its own."""

import random
import re

import pytest

from swarmfill.errors import ProtocolError
from swarmfill.group import events
from swarmfill.group.messages import Envelope, Listed, Send
from swarmfill.group.node import status
from tests.group.modelled_links import Group

LARGE_BYTES = 600_000


@pytest.mark.parametrize("seed", range(10))
def test_links_that_are_each_too_slow_keep_up_together_and_share_by_rate(seed):
    draw = random.Random(seed)
    shares = [draw.uniform(0.35, 0.9) for _ in range(draw.randint(4, 6))]
    backlog_steps = draw.randint(8, 16)
    group = Group(4 * draw.randint(20_000, 200_000), shares).follow(backlog_steps)
    # Small updates first have to prove late.
    group.require_caught_up(2.5 + 1.3 * 0.4 * (backlog_steps + 5) / (sum(shares) - 1))
    total_bytes = group.sliced_bytes.total()
    assert total_bytes < 1.1 * group.update_bytes * group.view.step
    for name, share in zip(list(group.links)[1:], shares[1:], strict=True):
        assert group.sliced_bytes[name] / total_bytes == pytest.approx(share / sum(shares), rel=0.4)


def test_small_updates_that_arrive_in_time_come_whole_from_one_source():
    group, senders = Group(100_000, [5, 5, 5]).follow(2), set()
    group.run(1)  # The first few come from all who were asked for a view.
    group.carried = lambda name, send: (send.payload and senders.add(name)) or send
    group.run(4)
    group.require_caught_up(0.4)
    assert not group.sliced_bytes and senders == {"w0"}
    peers = group.nodes["j0"].context.peers
    assert [each.address for each in peers.table.values() if peers.hears(each)] == ["w0"]


def test_a_very_slow_link_does_not_hold_up_a_fast_one():
    group = Group(LARGE_BYTES, [0.001, 10, 0.01]).follow(4)
    group.require_caught_up(2)
    for _ in range(5):
        group.run(1, lambda: group.lag > 0)
        group.require_caught_up(0.15)


@pytest.mark.parametrize("dead", ["w0", "w1"])
def test_what_a_silent_supplier_owes_comes_from_the_others_before_it_is_suspected(dead):
    group = Group(LARGE_BYTES, [3, 3, 1.5, 1.5]).follow(2)
    group.require_caught_up(2)
    group.run(1, lambda: any(each.payload for each in group.links[dead].queue))
    group.links[dead].bytes_per_s = 0
    group.require_caught_up(0.4)
    group.run(5)
    group.require_caught_up(0.4)


def test_lost_messages_are_asked_for_again():
    group, draw = Group(LARGE_BYTES, [1, 1, 1]), random.Random(1)
    group.carried = lambda name, send: send if draw.random() > 0.15 else None
    group.follow(6).require_caught_up(6)


@pytest.mark.parametrize("damaged", ["w0", "w2"])
def test_a_member_with_damaged_updates_costs_time_and_never_a_wrong_update(damaged, caplog):
    def damage(name, send):
        if name == damaged and send.payload:
            return Send(send.address, send.envelope, bytes(len(send.payload)))
        return send

    group = Group(LARGE_BYTES, [5, 5, 5])
    group.carried = damage
    group.follow(3).require_caught_up(5)
    assert group.sliced_bytes[damaged] > 0
    assert all(damaged in each.message for each in caplog.records)


@pytest.mark.parametrize("pulled", [False, True])
@pytest.mark.parametrize(("together", "within_s"), [(0.2, 6), (0.7, 6), (0.95, 14)])
def test_links_that_are_too_slow_together_are_refused_with_the_rates(together, within_s, pulled):
    group = Group(LARGE_BYTES, [together / 4] * 4).follow(3, pulled)
    group.run(within_s)
    (behind,) = group.heard(events.Behind)
    needed, carried = map(float, re.findall(r"\d+\.\d", behind.reason))
    assert behind.hopeless and needed == pytest.approx(group.needed * 8e-6, rel=0.05)
    assert carried == pytest.approx(together * needed, rel=0.1)


def test_links_that_are_barely_fast_enough_together_are_not_refused():
    Group(LARGE_BYTES, [0.28] * 4).follow(5).require_caught_up(25)


@pytest.mark.parametrize("down_s", [1, 3, 5])
def test_links_that_were_down_for_a_while_are_not_refused(down_s):
    group = Group(LARGE_BYTES, [0.5] * 4).follow(12)
    group.run(2)
    for link in group.links.values():
        link.bytes_per_s = 0
    group.run(down_s)
    for link in group.links.values():
        link.bytes_per_s = 0.5 * group.needed
    group.require_caught_up(15)


def test_a_pull_that_takes_the_links_is_held_until_the_updates_have_caught_up():
    group = Group(LARGE_BYTES, [0.1] * 3).follow(1, pulled=False)
    group.run(4, lambda: group.heard(events.Crowded))
    assert group.heard(events.Crowded) == [events.Crowded(True)]
    for link in group.links.values():
        link.bytes_per_s = group.needed
    group.require_caught_up(2)
    assert group.heard(events.Crowded)[1:] == [events.Crowded(False)]


def test_what_the_pull_carries_counts_toward_what_the_links_can():
    group = Group(LARGE_BYTES, [0.1] * 3).follow(1, pulled=False)
    for tenth in range(100):
        group.run(0.1)
        pulled = events.Pulling({"w0": round(group.needed * tenth / 10)})
        group.nodes["j0"].command(pulled, group.now)
    assert not group.heard(events.Behind)


def test_updates_over_the_logs_cap_are_kept_while_a_learner_is_a_few_steps_behind():
    group = Group(LARGE_BYTES, [2, 2], log_bytes=1000).follow(0)
    group.run(2)
    for share in (0.01, 2):
        for link in group.links.values():
            link.bytes_per_s = share * group.needed
        group.run(1.1)
    group.require_caught_up(0.4)


@pytest.mark.parametrize(("share", "hopeless"), [(0.1, True), (0, False)])
def test_slow_links_are_named_even_if_the_updates_are_dropped_before_a_trial(share, hopeless):
    group = Group(LARGE_BYTES, [2, 2, 2], log_bytes=1000).follow(0)
    group.run(2)
    for seconds, rate in ((4, share), (6, 2)):
        for link in group.links.values():
            link.bytes_per_s = rate * group.needed
        group.run(seconds)
    (behind,) = group.heard(events.Behind)
    assert (behind.hopeless, "Mbit/s" in behind.reason) == (hopeless, hopeless)


def test_links_that_the_pull_had_filled_share_the_next_update_once_it_ends():
    group = Group(4 * LARGE_BYTES, [1.5, 0.1, 0.1, 0.1]).follow(1, pulled=False)
    learner, began = group.nodes["j0"], group.now
    group.run(4)
    group.require_caught_up(1)
    freed = 1.4 * group.needed
    for name in ("w1", "w2", "w3"):
        group.links[name].bytes_per_s += freed
    pulled = dict.fromkeys(("w1", "w2", "w3"), int(freed * (group.now - began)))
    learner.command(events.Pulling(pulled), group.now)
    learner.command(events.Applied(1), group.now)
    group.sliced_bytes.clear()
    group.run(1, lambda: group.lag > 0)
    group.require_caught_up(0.4)
    assert group.sliced_bytes["w0"] < 0.35 * group.sliced_bytes.total()


def test_a_joiner_gets_its_first_update_although_the_pull_has_jammed_its_nearest_link():
    group = Group(1000, [0, 50, 50]).follow(2, pulled=False)
    group.run(0.2)
    assert [each.step for each in group.heard(events.Stepped)][:1] == [2]


def test_status_tells_a_learner_that_is_ready_from_one_that_still_pulls():
    def unready_s():
        return [each.unready_s for each in status.describe(member, status.Traffic()).learners]

    group = Group(1000, [50]).follow(2, pulled=False)
    member, learner = group.nodes["w0"], group.nodes["j0"]
    group.run(5)
    assert unready_s() == [pytest.approx(5, abs=0.2)]
    learner.command(events.Applied(group.view.step), group.now)
    group.run(0.3)
    assert unready_s() == [None]


def test_an_update_that_is_listed_with_another_size_than_its_records_is_refused():
    group = Group(LARGE_BYTES, [1, 1])
    group.run(2)
    record = group.nodes["w0"].context.log.after(group.view.index - 1).record
    listed = Envelope(group.view.run, group.view.members["w0"].incarnation, Listed(record, 1 << 40))
    with pytest.raises(ProtocolError, match="another size"):
        group.nodes["w1"].receive("w0", "w0", listed, b"", group.now)


def test_updates_are_kept_for_a_learner_whose_links_take_seconds_to_reach_their_rate():
    """The log's cap holds under three updates, as it does of a 7B model's."""
    group = Group(LARGE_BYTES, [0.1] * 3, log_bytes=int(2.7 * LARGE_BYTES)).follow(1)
    group.run(3)
    for link in group.links.values():
        link.bytes_per_s = group.needed
    group.require_caught_up(3)
