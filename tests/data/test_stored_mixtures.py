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
