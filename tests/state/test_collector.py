"""A pause of the cycle collector piles up no garbage, and thaws nothing."""

import gc

import pytest

from swarmfill.state import collector


@pytest.fixture(autouse=True)
def first_burst(monkeypatch):
    monkeypatch.setattr(collector, "_has_promoted", False)
    monkeypatch.setattr(collector, "_MANY_OBJECTS", 1000)


def burst():
    with collector.paused():
        return [[] for _ in range(50_000)]


def test_only_the_first_large_burst_moves_objects_to_the_oldest_generation(monkeypatch):
    calls = []
    monkeypatch.setattr(gc, "isenabled", lambda: True)
    monkeypatch.setattr(gc, "get_freeze_count", lambda: 0)
    monkeypatch.setattr(gc, "freeze", lambda: calls.append("freeze"))
    monkeypatch.setattr(gc, "unfreeze", lambda: calls.append("unfreeze"))
    burst(), burst()
    assert calls == ["freeze", "unfreeze"]


def test_what_the_program_has_frozen_stays_frozen():
    gc.freeze()
    try:
        burst()
        assert gc.get_freeze_count()
    finally:
        gc.unfreeze()
