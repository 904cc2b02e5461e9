"""How a worker judges its own stops."""

import pytest

from swarmfill.group.clock import Clock
from swarmfill.group.stops import Running


class Machine:
    def __init__(self):
        self.clock, self.outside = Clock(), 0.0
        self.clock.advance(0.0)

    def run(self, seconds):
        for _ in range(round(seconds / 0.1)):
            self.stop(0.1)
        return self.clock.stops.running(self.clock.now)

    def stop(self, seconds):
        self.outside += seconds
        self.clock.advance(self.outside)

    def burst(self, seconds, stop_s=0.8):
        for _ in range(seconds):
            self.stop(stop_s)
            found = self.run(1 - stop_s)
        return found


@pytest.mark.parametrize("stop_s", [0.3, 1, 10, 3600])
def test_one_stop_of_any_length_says_nothing(stop_s):
    (machine := Machine()).stop(stop_s)
    assert machine.run(0.1) is Running.STEADILY


def test_a_short_burst_counts_only_while_it_lasts():
    machine = Machine()
    assert machine.burst(2) is machine.burst(3) is Running.FITFULLY
    assert machine.run(2) is Running.STEADILY


def test_a_machine_that_keeps_stopping_is_starved_through_its_calm_spells_and_no_longer():
    machine = Machine()
    assert machine.burst(10) is machine.run(4) is machine.burst(4) is Running.STARVED
    assert machine.run(11) is Running.STEADILY


def test_stops_that_take_a_small_share_never_add_up():
    machine = Machine()
    for _ in range(200):
        machine.stop(0.4)
        assert machine.run(1.6) is not Running.STARVED


@pytest.mark.parametrize("stop_s", [0.5, 0.8])
def test_a_machine_that_never_ceases_to_stop_has_a_turn_in_every_minute(stop_s):
    machine = Machine()
    for _ in range(5):
        found = [machine.burst(1, stop_s) for _ in range(70)]
        assert 6 <= found.count(Running.FITFULLY) < found.count(Running.STARVED)
