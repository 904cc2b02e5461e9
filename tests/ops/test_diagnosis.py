import dataclasses
import math

import pytest
from msgspec.structs import replace

from swarmfill.ops.diagnosis import GBPS, Measured, Neighbor, Room, Sample, Updates, diagnose
from swarmfill.ops.wire import Host
from swarmfill.worker.training.cadence import Cadence

TUNED = Host("bbr", 64 << 20, 64 << 20, 8)
STATE_BYTES = 24_000_000_000


def sample(gbps, cores=1.0):
    """Nothing for 0.3 s, then a steady rate."""
    curve = tuple((0.3 + n / 10, int(n / 10 * gbps * GBPS)) for n in range(1, 21))
    return Sample(curve, STATE_BYTES, cores)


def measured(alone_gbps, together, host=TUNED):
    neighbors = (Neighbor(name, f"{name}:1", 0.08, host, sample(alone_gbps)) for name in "ab")
    return Measured(TUNED, tuple(neighbors), together, {})


def test_the_prediction_is_the_delay_plus_the_size_over_the_rate():
    diagnosis = diagnose(measured(4, sample(8)), STATE_BYTES)
    assert diagnosis.gbps == pytest.approx(8)
    assert diagnosis.transfer_s == pytest.approx(0.3 + 24)
    assert "96 Gbps" in diagnosis.advice[-1]


@pytest.mark.parametrize(
    ("links", "state_bytes", "limit"),
    [
        (measured(4, sample(8)), STATE_BYTES, "links"),
        (measured(4, sample(8)), 10_000_000, "round trips"),
        (measured(4, sample(4)), STATE_BYTES, "shared link"),
        (measured(4, sample(4, cores=7.5)), STATE_BYTES, "processor"),
        (
            measured(0.8, sample(1.6), Host("bbr", 262144, 6 << 20, 8)),
            STATE_BYTES,
            "kernel buffers",
        ),
    ],
)
def test_each_limit_is_named(links, state_bytes, limit):
    assert diagnose(links, state_bytes).limit == limit


def test_the_advice_names_the_setting_and_the_machine():
    links = measured(0.8, sample(1.6), Host("cubic", 262144, 6 << 20, 8))
    buffers, control = diagnose(links, STATE_BYTES).advice[:2]
    assert "On a, run sysctl -w net.ipv4.tcp_wmem" in buffers
    assert "a sends with cubic" in control


@pytest.mark.parametrize(("version", "slow"), [("3.0.19", True), ("3.1.0", False), ("", False)])
def test_a_slow_cipher_is_named_with_its_machines(version, slow):
    links = measured(4, sample(8), Host("bbr", 64 << 20, 64 << 20, 8, version))
    advice = diagnose(links, STATE_BYTES).advice
    assert any("OpenSSL 3.0 on a, b." in each for each in advice) == slow


@pytest.mark.parametrize(
    ("here", "there", "rtt_s", "where"),
    [
        (False, False, 0.08, ["this machine, a."]),
        (True, False, 0.08, ["a."]),
        (False, True, 0.08, ["this machine."]),
        (True, True, 0.08, []),
        (False, False, 0.001, []),
    ],
)
def test_tune_is_advised_at_the_stock_ends_of_far_links(here, there, rtt_s, where):
    neighbor = Neighbor("a", "a:1", rtt_s, replace(TUNED, tuned=there), sample(4))
    links = Measured(replace(TUNED, tuned=here), (neighbor,), sample(4), {})
    advice = diagnose(links, STATE_BYTES).advice
    assert [each.split(" on ")[-1] for each in advice if "swarmfill tune" in each] == where


def test_a_kernel_that_cannot_receive_a_fast_start_is_named():
    neighbors = measured(4, sample(8)).neighbors
    links = Measured(replace(TUNED, opens_wide=False), neighbors, sample(8), {})
    assert any("Linux 6.10" in each for each in diagnose(links, STATE_BYTES).advice)


def among(**updates):
    """On links of 1 GB a second, over which the state alone takes 24.54 s."""
    links = dataclasses.replace(measured(4, sample(8)), updates=Updates(**updates))
    return diagnose(links, STATE_BYTES)


def test_updates_take_their_share_of_a_joins_links():
    rolled = among(update_bytes=0.6e9, period_s=1, apply_s=0.2, parts=9)
    assert rolled.join_s == pytest.approx(24.54 / 0.4 + 0.8) and rolled.limit == "updates"
    whole = among(update_bytes=0.6e9, period_s=1, apply_s=0.2)
    assert whole.join_s == pytest.approx(24.54 / 0.4 / 0.8 + 0.8)
    assert among(update_bytes=1e6, period_s=1).limit == "links"
    assert among(update_bytes=1.1e9, period_s=1).join_s == math.inf


def test_a_member_here_lengthens_the_step_only_if_its_links_are_the_slowest():
    slower = among(update_bytes=0.2e9, period_s=0.6, sync_s=0.2)
    assert (slower.step_s, slower.overlapped_step_s) == pytest.approx((1.04, 0.64))
    faster = among(update_bytes=0.5e9, period_s=2, sync_s=1.5)
    assert faster.step_s == faster.overlapped_step_s == 2


def test_a_trainer_times_only_the_updates_that_it_waited_for():
    cadence = Cadence()
    for step in range(5):
        cadence.applied(99, step / 100, step / 100)
    assert Updates.of(cadence.figures()) == Updates()
    for second in range(1, 31):
        cadence.sent(second)
        cadence.applied(0 if second % 10 else 800, second + 0.5, second + 0.75)
    assert Updates.of(cadence.figures()) == Updates(800, 10, 0.5, 0.25)


@pytest.mark.parametrize(
    ("room", "limit", "refused"),
    [
        (Room((10**9, 10**9)), "budget", False),
        (Room((10**9, 10**9), part_bytes=3 * 10**9), "budget", True),
        (Room((10**9, 10**9), part_bytes=2 * 10**9), "links", False),
        (Room((10**9, None)), "links", False),
    ],
)
def test_budgets_that_cannot_hold_a_step_are_the_limit(room, limit, refused):
    diagnosis = diagnose(dataclasses.replace(measured(4, sample(8)), room=room), STATE_BYTES)
    assert (diagnosis.limit, diagnosis.join_s == math.inf) == (limit, refused)


def test_the_time_to_connect_is_not_taken_for_links_that_cannot_carry_the_updates():
    brief = Sample(((0.08, 400_000),), 400_000, 0.5)
    links = Measured(TUNED, (Neighbor("a", "a:1", 1e-4, TUNED, brief),), brief, {})
    diagnosis = diagnose(dataclasses.replace(links, updates=Updates(400_000, 0.03)), 400_000)
    assert math.isnan(diagnosis.join_s) and diagnosis.limit != "updates"
    assert "too short" in diagnosis.advice[-1]


def test_small_buffers_that_let_the_state_through_and_not_the_updates_are_named():
    links = measured(0.1, sample(0.2), Host("bbr", 32768, 6 << 20, 8))
    diagnosis = diagnose(dataclasses.replace(links, updates=Updates(262144, 0.4)), 300_000_000)
    assert math.isnan(diagnosis.join_s) and diagnosis.limit == "kernel buffers"
    assert "tcp_wmem" in diagnosis.advice[0]
