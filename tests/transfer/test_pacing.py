import math

import pytest

from swarmfill.transfer.serve.pacing import Pacer, Path

NIC = 60e6
TICK_S = 0.05


class Nic:
    """TCP offers half as much again as it carries, unless it is paced."""

    def __init__(self, joiners, depth_s=0.01, rtt_s=0.002):
        self.pacer, self.rate = Pacer(), NIC
        self._joiners, self._depth_s, self._rtt_s = joiners, depth_s, rtt_s
        self._now = self._queue_s = self._delivered = self._resent = 0.0

    def run(self, seconds, supplied=True, foreign_s=0.0):
        """The shares of the NIC's rate that got through, and that were lost."""
        delivered, resent = self._delivered, self._resent
        for _ in range(round(seconds / TICK_S)):
            offered_s = supplied * TICK_S * min(self.pacer.rate / self.rate, 1.5) + self._queue_s
            through_s = min(offered_s, TICK_S)
            self._queue_s = min(offered_s - through_s, self._depth_s)
            self._delivered += through_s * self.rate
            self._resent += (offered_s - through_s - self._queue_s) * self.rate
            self._now += TICK_S
            counts = (int(each / self._joiners) for each in (self._delivered + 99, self._resent))
            path = Path(*counts, self._rtt_s, self._queue_s + foreign_s)
            self.pacer.observe(self._now, dict.fromkeys(range(self._joiners), path))
        whole = seconds * self.rate
        return (self._delivered - delivered) / whole, (self._resent - resent) / whole


@pytest.mark.parametrize("joiners", [1, 25])
@pytest.mark.parametrize("depth_s", [0.01, 0.04])
def test_a_queue_that_overflowed_is_kept_busy_and_short_of_overflowing(joiners, depth_s):
    nic = Nic(joiners, depth_s)
    assert nic.run(1)[1] > 0.01
    through, lost = nic.run(10)
    assert through > 0.95 and lost < 0.005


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
