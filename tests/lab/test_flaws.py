"""The checker catches each way in which one worker's flaw has harmed a run."""

import json

import msgspec
import numpy as np
import pytest

from swarmfill.errors import ConfigError
from swarmfill.lab import history as h
from swarmfill.lab import scenario
from swarmfill.lab.checker import check
from swarmfill.lab.workload import Gradients
from tests.lab.story import FOUNDERS, WORKLOAD, Story

OTHERS = ["w0", "w2"]


@pytest.fixture
def story():
    story = Story()
    story.train(3)
    return story


def broken(story, **options):
    return {(x.promise, x.host): x.message for x in check(story.end(**options)).violations}


def stop(story, name, how):
    story.note(name, h.Ended, how, "the states differ")
    story.members.remove(name)


@pytest.mark.parametrize(("flaw", "words"), [("nan", "not finite"), ("length", "wrong length")])
def test_an_unusable_gradient_must_be_left_out(story, flaw, words):
    story.train(flaws={"w1": flaw}, contributors=OTHERS)
    assert broken(story) == {}
    story.train(flaws={"w1": flaw})
    assert words in broken(story)[6, "w1"]


def test_a_second_offer_for_the_step_may_count(story):
    story.note("w1", h.Offered, story.step, 1, 3, "length")
    story.note("w1", h.Committed, story.step, False, False, 0.0)
    story.train()
    assert broken(story) == {}


@pytest.mark.parametrize("step", range(5))
def test_a_spoiled_gradient_differs_only_by_its_flaw(step):
    gradients = Gradients(WORKLOAD)
    right = gradients.of("w0", step).copy()
    assert np.isnan(gradients.spoiled("w0", step, "nan")).sum() == 1
    assert np.array_equal(gradients.spoiled("w0", step, "length")[:-1], right)
    assert np.array_equal(gradients.of("w0", step), right)


@pytest.mark.parametrize("limited", [False, True])
@pytest.mark.parametrize("used", [False, True])
def test_a_small_state_is_audited_before_every_gradient(story, used, limited):
    story.corrupt("w1")
    story.train(flaws={"w1": "state"}, contributors=FOUNDERS if used else OTHERS)
    story.reload("w1", "w0")
    assert broken(story, machine_limited=limited).keys() == ({(6, "w1")} if used else set())


def test_so_is_a_large_state():
    story = Story(state_bytes=60_000_000)
    story.corrupt("w1")
    story.train(flaws={"w1": "state"})
    story.reload("w1", "w0")
    assert broken(story).keys() == {(6, "w1")}


def test_only_a_newcomer_with_a_wrong_apply_may_stop(story):
    story.join(defect="apply")
    story.train(contributors=FOUNDERS)
    stop(story, "j0", "diverged")
    story.train()
    assert broken(story) == {}


def test_a_newcomer_with_a_wrong_apply_stops_the_only_member():
    story = Story(founders=["w0"])
    story.join(defect="apply")
    story.train()
    stop(story, "j0", "diverged")
    stop(story, "w0", "diverged")
    assert broken(story).keys() == {(0, "w0")}


def test_a_newcomer_with_a_wrong_apply_overwrites_a_member(story):
    story.join(defect="apply")
    story.train()
    story.reload("w1", "j0")
    assert broken(story).keys() == {(1, "w1")}


def test_a_newcomer_with_a_wrong_apply_contributes(story):
    story.join(defect="apply")
    story.train()
    story.train(flaws={"j0": "state"})
    assert broken(story).keys() == {(6, "j0")}


@pytest.mark.parametrize(("steps", "expected"), [(20, set()), (60, {(3, "w1")})])
def test_one_of_a_pair_never_comes_back(steps, expected):
    story = Story(founders=["w0", "w1"])
    story.train()
    story.note("w1", h.Offered, story.step, 1, 2)
    story.members.remove("w1")
    story.train(steps)
    assert broken(story).keys() == expected


@pytest.mark.parametrize(
    ("used", "reloaded", "right"), [(None, True, True), (None, False, False), (False, True, False)]
)
def test_commit_may_be_unsure_only_after_a_reload_and_never_wrong(story, used, reloaded, right):
    commit = story.histories["w1"].all(h.Committed)[-1]
    commit.used, commit.reloaded = used, reloaded
    assert broken(story).keys() == (set() if right else {(6, "w1")})


def test_a_gather_has_no_gradient_to_spoil(story):
    spoil = {"at_ms": 0, "do": "spoil", "hosts": ["w0"], "flaw": "nan"}
    document = msgspec.to_builtins(story.scenario) | {"events": [spoil]}
    assert scenario.parse(json.dumps(document).encode()).events[0].flaw == "nan"
    with pytest.raises(ConfigError, match="gather"):
        scenario.parse(json.dumps(document | {"reduction": "gather"}).encode())
