"""Changes of the sources strand no batch."""

import pytest

from swarmfill import Sampler, Source, Update
from swarmfill.data import revising
from tests.data.labs import RecordingLabs
from tests.data.updates import restored, update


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


@pytest.mark.parametrize("other", ["code", "web"])
def test_a_plain_sampler_goes_on_from_a_mixture_with_plain_indices(other, caplog):
    mixture, seen = Sampler({"data": Source(60), other: Source(60)}, 4, shuffle=False), []
    for _ in range(5):
        seen += [index for name, index in mixture.batch(0, 1).located if name == "data"]
        mixture.advance(update(1, [0]))
    sampler = restored(mixture.state_dict(), Sampler(60, 4, shuffle=False))
    while not sampler.done:
        batch = sampler.batch(0, 1)
        assert batch.located == [("data", index) for index in batch]
        seen += [] if 40 in batch else batch
        notes = {0: sampler.put_back(samples=[40])} if 40 in batch else {}
        sampler.advance(Update(0, ("a",), 1, b"", (), (0,), 1, notes=notes))
    assert sorted(seen) == [*range(40), *range(41, 60)] and "on a: [40]" in caplog.text
