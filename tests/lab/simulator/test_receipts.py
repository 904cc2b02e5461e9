"""The judge's rule for a donor's copy of a part that was made before a recovery."""

from types import SimpleNamespace

import pytest

from swarmfill.lab.simulator import model, part_checker
from swarmfill.lab.simulator.model import Job


@pytest.mark.parametrize(
    ("recovered", "is_covered"),
    [("1 2 2 2", True), ("1 2 1 2", False), ("3 2 2 2", False)],
)
def test_a_copy_outlasts_a_recovery_only_if_its_part_is_as_before(
    recovered, is_covered, monkeypatch
):
    """Each update is the number of the part that it touches."""
    monkeypatch.setattr(model, "claimed", lambda _, update: {int(update)})
    histories = {
        run: SimpleNamespace(payloads=dict(enumerate(updates.split(), 1)))
        for run, updates in ((b"old", "1 2"), (b"new", recovered))
    }
    donor = SimpleNamespace(life=SimpleNamespace(run=b"old"), step=1)
    world = SimpleNamespace(job=Job(claim="own"), workers={"w": donor})
    checker = part_checker.PartChecker(world, histories)
    checker._pulls = SimpleNamespace(get=lambda _: None)
    receipt = checker.given(donor, SimpleNamespace(owners=[1], layout=b"parts"), 0, 1)
    donor.life.run = b"new"
    assert checker.covers(receipt, 4, "w") is is_covered
