import math

import pytest

from swarmfill.bulk.pacer import Pacer, Path

NIC = 60e6
TICK_S = 0.05


class Nic:
    """TCP offers half as much again as it carries, unless it is paced."""

    def __init__(self, joiners, depth_s=0.01, rtt_s=0.002):
        self.pacer, self.rate = Pacer(), NIC
        self.joiners, self._depth_s, self._rtt_s = joiners, depth_s, rtt_s
        self._now = self._queue_s = self._delivered = self._resent = 0.0
        self.longest_s = 0.0

    def run(self, seconds, supplied=True, foreign_s=0.0, sounded=False):
        """The shares of the NIC's rate that got through, and that were lost."""
        delivered, resent, self.longest_s = self._delivered, self._resent, 0.0
        for _ in range(round(seconds / TICK_S)):
            offered_s = supplied * TICK_S * min(self.pacer.rate / self.rate, 1.5) + self._queue_s
            through_s = min(offered_s, TICK_S)
            self._queue_s = min(offered_s - through_s, self._depth_s)
            self.longest_s = max(self.longest_s, self._queue_s)
            self._delivered += through_s * self.rate
            self._resent += (offered_s - through_s - self._queue_s) * self.rate
            self._now += TICK_S
            counts = (int(each / self.joiners) for each in (self._delivered + 99, self._resent))
            path = Path(*counts, self._rtt_s, self._queue_s + foreign_s)
            own_s = self._queue_s if sounded else math.inf
            self.pacer.observe(self._now, dict.fromkeys(range(self.joiners), path), 0, own_s)
        whole = seconds * self.rate
        return (self._delivered - delivered) / whole, (self._resent - resent) / whole


@pytest.mark.parametrize("joiners", [1, 25])
@pytest.mark.parametrize("depth_s", [0.01, 0.04])
def test_a_queue_that_overflowed_is_kept_busy_and_short_of_overflowing(joiners, depth_s):
    nic = Nic(joiners, depth_s)
    assert nic.run(1)[1] > 0.01
    through, lost = nic.run(10)
    assert through > 0.95 and lost < 0.005


@pytest.mark.parametrize("joiners", [1, 25])
def test_a_deep_queue_keeps_room_for_a_step(joiners):
    nic = Nic(joiners, depth_s=0.04)
    nic.run(2)
    nic.run(10)
    assert nic.longest_s < 0.025


def test_a_crowd_outgrows_a_limit_that_was_one_joiners_with_little_loss():
    nic = Nic(8, depth_s=0.04)
    nic.run(2)
    nic.rate *= 5
    assert nic.run(2, foreign_s=0.03, sounded=True)[1] < 0.01
    assert nic.run(2, foreign_s=0.03, sounded=True)[0] > 0.9


def test_a_crowd_is_not_kept_to_what_a_lone_joiners_link_carried():
    nic = Nic(1)
    nic.run(2)
    assert nic.pacer.rate < 1.1 * NIC
    nic.joiners, nic.rate = 8, 20 * NIC
    assert nic.run(0.3, sounded=True)[0] > 0.6


def test_a_loss_early_in_slow_start_sets_no_limit():
    pacer, sent = Pacer(), 0
    for tick in range(6):
        sent += 10_000 << tick
        pacer.observe(tick * TICK_S, {0: Path(sent, sent // 10, 0.08, 0.005)})
    assert pacer.rate == math.inf


def test_only_a_crowd_that_fills_the_donors_own_queue_saturates_it():
    alone, crowd = Nic(1), Nic(8)
    alone.run(2)
    crowd.run(2, sounded=True)
    assert crowd.pacer.saturated and not alone.pacer.saturated
    crowd.run(6, supplied=False)
    assert not crowd.pacer.saturated


def test_a_crowds_limit_does_not_creep_up_while_it_is_hardly_used():
    nic = Nic(8, depth_s=0.04)
    nic.run(2, sounded=True)
    nic.run(4, supplied=0.4, sounded=True)
    assert nic.pacer.rate < 1.1 * NIC


def test_a_moment_without_blocks_does_not_lower_the_limit():
    nic = Nic(1)
    nic.run(2)
    nic.run(0.15, supplied=False)
    assert nic.run(0.3)[0] > 0.9


def test_the_limit_ends_soon_when_the_link_speeds_up():
    nic = Nic(1)
    nic.run(2)
    nic.rate *= 20
    nic.run(2)
    assert nic.run(1)[0] > 0.9


def test_a_queue_that_is_somebody_elses_does_not_starve_the_joiner():
    nic = Nic(1)
    nic.run(2)
    assert nic.run(10, foreign_s=0.03)[0] > 0.7


@pytest.mark.parametrize(("lost", "queue_s"), [(0.05, 0.0), (0.0, 0.05)])
def test_loss_alone_or_delay_alone_is_no_overflow(lost, queue_s):
    pacer = Pacer()
    for tick in range(40):
        sent = int(NIC * TICK_S * tick)
        pacer.observe(tick * TICK_S, {0: Path(sent, int(sent * lost), 0.002, queue_s)})
        assert pacer.rate == math.inf


def fast_nic():
    nic = Nic(1)
    nic.rate = 3e9
    return nic


def test_a_fast_joiner_is_limited_at_once_and_leaves_the_queue_short():
    nic = fast_nic()
    nic.run(0.25)
    through, lost = nic.run(3)
    assert through > 0.95 and lost == 0 and nic.longest_s < 0.007


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reaches up to 7 ms")
def test_a_fast_joiners_queue_stays_under_5_ms():
    nic = fast_nic()
    nic.run(0.25)
    nic.run(3)
    assert nic.longest_s < 0.005


def test_a_fast_queue_that_stands_is_drained_though_nothing_is_lost():
    pacer = Pacer()
    for tick in range(4):
        pacer.observe(tick * TICK_S, {0: Path(int(3e9 * TICK_S * tick), 0, 0.006, 0.008)})
    assert 2.5e9 < pacer.rate < 3e9


def test_a_fast_limit_that_was_set_too_low_is_soon_outgrown():
    nic = fast_nic()
    nic.rate = 2e9
    nic.run(0.5)
    nic.rate = 3e9
    nic.run(1.2)
    assert nic.run(1)[0] > 0.93


def test_a_fast_joiner_is_not_starved_by_a_delay_that_is_not_its_queue():
    assert fast_nic().run(5, foreign_s=0.008)[0] > 0.9


def test_late_threads_and_idle_moments_do_not_wear_a_fast_limit_down():
    nic = fast_nic()
    nic.run(1)
    for _ in range(5):
        nic.run(0.25, supplied=0.4, foreign_s=0.005)
        nic.run(0.05, supplied=0.4)
    assert nic.run(0.3)[0] > 0.9


def test_a_fast_joiners_losses_beside_a_short_queue_set_no_limit():
    pacer = Pacer()
    for tick in range(20):
        sent = int(3e9 * TICK_S * tick)
        pacer.observe(tick * TICK_S, {0: Path(sent, sent // 20, 0.002, 0.003)})
    assert pacer.rate == math.inf


def test_one_late_span_sets_no_fast_limit():
    pacer = Pacer()
    for tick in range(8):
        queue_s = 0.008 if tick == 4 else 0.001
        pacer.observe(tick * TICK_S, {0: Path(int(1.2e9 * TICK_S * tick), 0, 0.027, queue_s)})
        assert pacer.rate == math.inf


def test_a_fast_limit_is_outgrown_though_the_streams_never_quite_reach_it():
    pacer, sent = Pacer(), 0.0
    for tick in range(45):
        sent += TICK_S * (1.2e9 if tick < 5 else 0.9 * min(pacer.rate, 3e9))
        pacer.observe(tick * TICK_S, {0: Path(int(sent), 0, 0.027, 0.008 if tick < 5 else 0.002)})
        assert tick != 4 or pacer.rate < 1.2e9
    assert pacer.rate > 3e9


def test_a_donor_that_is_paused_for_minutes_while_its_limit_rises_goes_on():
    nic = Nic(1)
    nic.run(2)
    nic.rate *= 20
    while nic.pacer.rate < 1.5 * NIC:
        nic.run(TICK_S)
    assert nic.pacer.rate < math.inf
    nic._now += 300
    nic.run(TICK_S)
    assert nic.pacer.rate == math.inf
