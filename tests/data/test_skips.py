"""A skip passes over all that the saved run went on to train on, however that run went."""

import random
import re
from pathlib import Path

import pytest

from swarmfill import Sampler, Source
from tests.data.labs import RecordingLabs

SPEEDS = {"oslo/a": 10, "lima/a": 10, "lima/b": 10, "pune/a": 10}


def dealt_again(group, sampler, count, change):
    """The samples behind a spike that a restore deals. `change` comes just after the checkpoint."""
    sampler.load_state_dict(sampler.resumed(group.sampler.state_dict(), count))
    later, before = RecordingLabs(sampler, SPEEDS), len(group.seen)
    group.speeds = change(group.speeds)
    while len(group.seen) < before + count:
        group.run(1)
    later.run(300)
    assert later.seen and later.lender.used() == before + sampler.skipped + len(later.seen)
    return {*later.seen} & {*group.seen[: before + count]}


@pytest.mark.parametrize("seed", range(12))
def test_whichever_labs_were_slow_fast_or_away_and_whenever_the_weights_changed(seed):
    dice = random.Random(seed)

    def mixture():
        at = random.Random(seed).randrange(1000, 40_000)
        sources = {
            "web": Source(10**6, weight={0: 5, at: 1}),
            "late": Source(10**6, weight={0: 0, at: 3}, block=50 if seed % 2 else 1),
            "own": Source(10**6, weight=4, labs=["oslo"]),
            "rare": Source(10**6, weight={0: 1, at: 0.1}, labs=["oslo"]),
            "law": Source(10**6, weight=1, labs=["pune"]),
        }
        return Sampler(sources, 2)

    def change(speeds):
        stays = dice.choice([*speeds])
        return {name: 40 if name == stays else dice.choice([0, 0, 3, 40]) for name in speeds}

    (group := RecordingLabs(mixture(), SPEEDS)).run(10)
    assert not dealt_again(group, mixture(), 30_000, change)


@pytest.mark.parametrize("joiners", [1, 4])
def test_nor_do_the_first_leases_of_joiners_reach_past_it(joiners):
    def change(speeds):
        return speeds | {f"lima/{number}": 10 for number in range(joiners)}

    (group := RecordingLabs(Sampler(10**6, 2), SPEEDS)).run(10)
    assert not dealt_again(group, Sampler(10**6, 2), 500, change)


@pytest.mark.parametrize("block", [1, 50])
@pytest.mark.parametrize("joiners", [12, 150])
def test_nor_does_any_crowd_if_the_count_is_of_dealt_samples(joiners, block):
    def mixture():
        own = Source(10**6, weight=1, labs=["oslo"])
        return Sampler({"web": Source(10**6, weight=4, block=block), "own": own}, 2)

    (group := RecordingLabs(mixture(), {"oslo/a": 10})).run(10)
    saved, dealt, sampler = group.sampler.state_dict(), group.sampler.dealt, mixture()
    group.speeds |= {f"lima/{number}": 10 for number in range(joiners)}
    group.run(4)
    sampler.load_state_dict(sampler.resumed(saved, group.sampler.dealt - dealt))
    (later := RecordingLabs(sampler, SPEEDS)).run(200)
    assert later.seen and {*later.seen}.isdisjoint(group.seen)


@pytest.mark.parametrize("before", [10, 25, 40])
@pytest.mark.parametrize("length", [400, 10**6], ids=["all is dealt", "between refills"])
def test_the_manuals_count_skips_a_spike_during_which_nothing_was_dealt(before, length):
    manual = (Path(__file__).parents[2] / "docs/data.md").read_text()
    (group := RecordingLabs(Sampler(length, 2), {"oslo/a": 1})).run(before)
    while length == 400 and group.sampler.dealt < length:
        group.run(1)
    saved, dealt = group.sampler.state_dict(), group.sampler.dealt
    group.run(3)
    assert group.sampler.dealt == dealt
    counts = {"dealt_at_the_checkpoint": dealt, "dealt_at_its_end": dealt}
    skip = eval(re.search("^skip = (.*)", manual, re.MULTILINE)[1], counts)
    (sampler := Sampler(length, 2)).load_state_dict(sampler.resumed(saved, skip))
    (later := RecordingLabs(sampler, SPEEDS)).run(20)
    assert {*later.seen}.isdisjoint(group.seen)


def test_a_skip_past_a_step_of_the_ramp_lifts_no_ban():
    saved, sampler = Sampler(1000, {0: 2, 50: 4}), Sampler(1000, {0: 2, 50: 4})
    assert sampler.resumed(saved.state_dict() | {"fatal": [7]}, 100)["fatal"] == [7]
