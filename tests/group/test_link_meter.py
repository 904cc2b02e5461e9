"""A member's link is called slow only if it was full."""

import types

import pytest

from swarmfill.group.io import link_meter

SIZE = 10_000_000


def seconds_up(monkeypatch, spells):
    """Each spell has its samples, its bytes a second, and how many of four streams are waiting."""
    clock = types.SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(link_meter, "time", clock)
    meter = link_meter.LinkMeter()
    streams = {at: types.SimpleNamespace(delivered_bytes=0) for at in range(4)}
    meter.sample(streams, {}, False)
    for samples, rate, waiting in spells:
        for _ in range(samples):
            clock.now += 0.1
            for at, each in streams.items():
                each.delivered_bytes += rate // 40
                each.is_backlogged = at < waiting
            meter.sample(streams, {}, False)
    return meter.seconds_for(SIZE)[0]


@pytest.mark.parametrize(
    ("spells", "expected_s"),
    [
        ([(30, 1_000_000, 1)], 0),
        ([(3, 100_000, 4)], 100),
        ([(5, 100_000_000, 3), (10, 1_000_000, 4)], 10),
        ([(5, 10_000_000, 4), (20, 6_000_000, 4)], 1),
        ([(5, 10_000_000, 4), (20, 0, 4)], 1),
    ],
    ids=["a slow peer", "it crawls", "it falls", "it dips", "it is cut off"],
)
def test_the_time_of_an_update_on_the_way_up(monkeypatch, spells, expected_s):
    assert seconds_up(monkeypatch, spells) == pytest.approx(expected_s)
