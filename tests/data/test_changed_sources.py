"""Changes of the sources strand no batch."""

import pytest

from swarmfill import Sampler, Source
from swarmfill.data import revising
from tests.data.labs import RecordingLabs
from tests.data.updates import restored


def clinic(labs):
    return Sampler({"web": Source(900), "own": Source(300, labs=labs)}, 2)


def after_oslo_has_left():
    (group := RecordingLabs(clinic(["oslo"]), {"oslo/a": 1, "lima/a": 1})).run(10)
    group.run(2, departed=["oslo/a"])
    return group


def finish_in_lima(group, sampler):
    (later := RecordingLabs(sampler, {"lima/a": 10})).run(100)
    seen = group.seen + later.seen
    assert sampler.done and len(seen) == len({*seen}) == 1200


@pytest.mark.parametrize("labs", [None, ["lima", "oslo"]])
def test_a_source_that_is_opened_to_other_labs_does_not_wait_for_its_old_one(labs):
    group = after_oslo_has_left()
    finish_in_lima(group, restored(group.sampler.state_dict(), clinic(labs)))


def test_a_restore_frees_the_batches_that_an_earlier_release_left_with_the_old_lab():
    group, sampler = after_oslo_has_left(), clinic(None)
    stuck = group.sampler.state_dict()
    settings = sampler.state["made_with"]
    revising.take_sources(stuck, settings)
    stuck |= {"made_with": settings, "sources": settings["sources"]}
    finish_in_lima(group, restored(stuck, sampler))
