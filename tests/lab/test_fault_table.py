"""The benchmark of faults runs on today's simulator, and sees a stall."""

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host


def row(fault):
    with streaming([Host(f"w{n}", "ab"[n % 2], gbps=10) for n in range(4)], 300_000, 4, 0) as world:
        return dict(zip(fault_table.COLUMNS, fault_table.measure(world, fault, 8), strict=True))


def split(world):
    world.cut(world.workers, world.workers)
    return []


def test_it_tells_a_calm_run_from_one_that_has_lost_its_majority(monkeypatch):
    monkeypatch.setattr(fault_table, "WARM_S", 4)
    monkeypatch.setitem(fault_table.FAULTS, "split", split)
    calm, stalled = row("calm"), row("split")
    assert calm["trained in the worst minute"] == calm["sound offers counted"] == "100.0%"
    assert float(stalled["longest pause, s"]) > 5
