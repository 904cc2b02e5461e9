"""A member's link is called slow only if it was full."""

import types

import pytest

from swarmfill.group.io import link_meter

SIZE = 10_000_000


def metered(monkeypatch, spells, edges=4, resent_share=0.0, deposits=0):
    """Each spell has its samples, its bytes a second, and how many of the edges are waiting."""
    clock = types.SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(link_meter, "time", clock)
    meter = link_meter.LinkMeter()
    streams = {
        at: types.SimpleNamespace(key=at, address=at, delivered_bytes=0, resent_bytes=SIZE)
        for at in range(edges)
    }
    meter.sample(streams.values(), streams.values(), ())
    for samples, rate, waiting in spells:
        for _ in range(samples):
            clock.now += 0.1
            for at, each in streams.items():
                each.delivered_bytes += rate // 10 // edges
                each.resent_bytes += resent_share * rate // 10 // edges
                each.is_waiting = at < waiting
            busiest = link_meter.witnesses([*streams.values()][:deposits], streams.values())
            meter.sample(busiest, streams.values(), ())
    return meter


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
    assert metered(monkeypatch, spells).seconds_for(SIZE)[0] == pytest.approx(expected_s)


def test_a_link_that_is_full_for_a_part_of_each_period_shows_its_rate(monkeypatch):
    period = [(1, 500_000, 0), (1, 3_000_000, 4), (2, 1_000_000, 4)]
    assert metered(monkeypatch, period * 4).rate == pytest.approx(1_000_000, abs=1)


def test_a_cell_with_many_slow_owners_does_not_make_its_other_links_look_slow(monkeypatch):
    assert metered(monkeypatch, [(10, 1_000_000, 8)], edges=13).seconds_for(SIZE)[0] == 0


@pytest.mark.parametrize(("waiting", "expected_s"), [(1, 0), (4, 10)])
def test_nor_does_a_slow_neighbor_that_takes_all_its_deposits(monkeypatch, waiting, expected_s):
    meter = metered(monkeypatch, [(10, 1_000_000, waiting)], deposits=1)
    assert meter.seconds_for(SIZE)[0] == pytest.approx(expected_s)


def test_bursts_of_acknowledgements_do_not_hide_that_a_link_is_slow(monkeypatch):
    meter = metered(monkeypatch, [(4, 400_000, 4), (1, 3_400_000, 4)] * 4)
    assert meter.seconds_for(SIZE)[0] == pytest.approx(10)
    assert meter.rate == pytest.approx(1_000_000, abs=1)


@pytest.mark.parametrize(("waiting", "expected_s"), [(12, 10), (6, 0)])
def test_an_owners_idle_edges_to_other_cells_do_not_hide_its_rate(monkeypatch, waiting, expected_s):
    meter = metered(monkeypatch, [(5, 1_000_000, waiting)], edges=25)
    assert meter.seconds_for(SIZE)[0] == pytest.approx(expected_s)


@pytest.mark.parametrize(
    ("spell", "resent_share", "overflows"),
    [
        ((5, 10_000_000, 4), 0.2, True),
        ((5, 10_000_000, 4), 0.01, False),
        ((5, 10_000_000, 1), 0.2, False),
        ((5, 100_000_000, 4), 0.2, False),
    ],
    ids=["a short queue", "a deep queue", "a peer's queue", "an ample link"],
)
def test_only_a_slow_full_link_that_resends_overflows(monkeypatch, spell, resent_share, overflows):
    meter = metered(monkeypatch, [spell], resent_share=resent_share)
    assert meter.overflows_below(40_000_000) == overflows
    assert not meter.overflows_below(0), "sums that trainers wait for are never paced"


@pytest.mark.parametrize(("rate", "expected_s"), [(100_000, 2), (400_000, 0)])
def test_a_small_update_is_timed_only_if_it_crawls(monkeypatch, rate, expected_s):
    meter = metered(monkeypatch, [(5, rate, 4)])
    assert meter.seconds_for(200_000)[0] == pytest.approx(expected_s)
