"""A recovery does not start from a worker that is held back, if another has the same step."""

from types import SimpleNamespace

from swarmfill.group.paxos import recovery
from swarmfill.ops import survey
from swarmfill.ops.report import Report


def status(name, step, held_back):
    def survivor(held):
        return recovery.Survivor(name, "run", True, True, "majority", step, held)

    group, report = SimpleNamespace(survivor=survivor), Report(name, "run", held_back=held_back)
    return SimpleNamespace(name=name, group=group, held=(step, b"root"), report=report)


def test_a_held_worker_is_the_origin_only_if_it_alone_has_the_newest_step():
    for step, origin in (7, "b"), (8, "a"):
        found = {"one": status("a", step, True), "two": status("b", 7, False)}
        assert recovery.weigh(survey._survivors(found)).name == origin
