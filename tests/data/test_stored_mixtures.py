"""Mixtures that 81ce9419 saved, with open leases, suspects and batches that were put aside."""

import json
from pathlib import Path

import pytest

from swarmfill import Sampler
from tests.data.fleets import Fleet

STORED = json.loads((Path(__file__).parents[1] / "stored/core/samplers-81ce9419.json").read_text())


@pytest.mark.parametrize("name", STORED)
def test_each_goes_on_with_no_sample_repeated_or_lost(name):
    """`seen` has what its run had trained on."""
    saved = STORED[name]["state"]
    sampler = Sampler.of(saved)
    sampler.load_state_dict(sampler.resumed(saved))
    fleet = Fleet(sampler, ["lima/a", "oslo/b"], held=3)
    fleet.seen.update(map(tuple, STORED[name]["seen"]))
    assert fleet.finish() == (400 - saved["skipped"], saved["skipped"], 0)


def after_an_old_skip(same_skip):
    """81ce9419 recorded only how many samples a skip had passed over, here for a count of 40."""
    saved = next(iter(STORED.values()))["state"] | {"passed_over": 48}
    sampler = Sampler.of(saved)
    sampler.same_skip = same_skip
    return saved, sampler


@pytest.mark.parametrize("since", ["nothing", "a handover", "a restore"])
def test_a_closed_job_does_not_repeat_the_skip_that_one_has_had(since):
    saved, sampler = after_an_old_skip("omit")
    if since != "nothing":
        sampler.load_state_dict(sampler.resumed(saved) if since == "a restore" else saved)
        saved = json.loads(json.dumps(sampler.state_dict()))
    for _ in range(2):
        saved = sampler.resumed(saved, 40)
        assert saved["passed_over"] == 48


def test_but_it_makes_a_larger_one_once():
    saved, sampler = after_an_old_skip("omit")
    first = sampler.resumed(saved, 49)
    assert sampler.resumed(first, 49)["passed_over"] == first["passed_over"] > 48


@pytest.mark.parametrize("same_skip", ["refuse", "repeat"])
def test_and_any_that_is_ordered(same_skip):
    saved, sampler = after_an_old_skip(same_skip)
    assert sampler.resumed(saved, 40)["passed_over"] > 48
