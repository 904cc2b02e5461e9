"""The checker passes a right rolling join, and catches each way to skew one part."""

import msgspec
import pytest

from swarmfill.errors import ConfigError
from swarmfill.lab import history as h
from swarmfill.lab.checker import check
from swarmfill.lab.report import report_of
from swarmfill.lab.schedule import Schedule
from swarmfill.lab.summary import summary
from tests.lab.story import WORKLOAD, Story

PARTS = [f"t{index:07}" for index in range(WORKLOAD.tensors)]
SKIPPED_STEP = Schedule().until_skip + 1
FELL_BACK = h.Account(0, 0, 1, 0, 0, {}, {}, {}, 1, "its parts came out wrong")


@pytest.fixture
def story():
    story = Story(gbps=1e-3)
    story.train(2)
    return story


def broken(story):
    return {(each.promise, each.host) for each in check(story.end()).violations}


def roll_in(story, at_step=None, mistake=None):
    """One part lands at each step. At one step, the first part gets the changes of `mistake`."""
    story.call_join()
    model = story.models["j0"]
    story.copy("j0", "w0")
    for name in PARTS:
        model.state["tensors"][name].fill(0)
    for count, name in enumerate(PARTS, 1):
        story.copy("j0", "w0", [name])
        if count < len(PARTS):
            story.train()
            schedule = Schedule(model.state["rate"], model.state["until_skip"])
            wrongly = story.step == at_step
            right = story.roll(PARTS[wrongly:count])
            update = story.histories["w0"].all(h.Applied)[-1].update
            for change in mistake(right, schedule, update) if wrongly else ():
                model.change_some(change, model.division.scope(PARTS[:1]))
    story.progress()


def test_a_right_rolling_join_passes(story):
    roll_in(story, 4, lambda right, *_: [right])
    story.admit()
    story.train(2)
    assert broken(story) == set()


MISTAKES = {
    "misses an update": (4, lambda *_: []),
    "gets one twice": (4, lambda right, *_: [right, right]),
    "gets the next step's rate": (3, lambda _, now, update: [now.next().change(update)]),
    "takes a skipped step": (
        SKIPPED_STEP,
        lambda _, now, update: [now._replace(until_skip=1).change(update)],
    ),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_one_part(story, mistake):
    roll_in(story, *MISTAKES[mistake])
    story.admit()
    assert broken(story) == {(1, "j0")}


def test_a_wrong_part_is_seen_though_a_reload_mends_it_before_a_whole_hash_ends(story):
    roll_in(story, *MISTAKES["misses an update"])
    story.members.append("j0")
    story.note("j0", h.Joined, story.step, None)
    story.note("j0", h.Probed, story.step, story.models["j0"].probe_digest())
    story.reload("j0", "w0")
    assert broken(story) == {(1, "j0")}


def test_a_joiner_with_the_right_arrays_and_an_old_rate(story):
    old = story.models["w0"].state["rate"]
    roll_in(story)
    story.models["j0"].state["rate"] = old
    story.admit()
    story.train()
    assert broken(story) == {(6, "j0")}


@pytest.mark.parametrize(("reloads", "expected"), [(True, set()), (False, {(6, "w2")})])
def test_a_member_leaves_parts_out_only_in_a_reload(story, reloads, expected):
    story.note("w2", h.Offered, story.step, None, 3)
    story.members.remove("w2")
    story.train()
    story.roll(PARTS[:2], "w2")
    story.copy("w2", "w0")
    story.note("w2", h.Committed, story.step, False, reloads, 0.0)
    story.members.append("w2")
    assert broken(story) == expected


@pytest.mark.parametrize(("defect", "expected"), [(None, {(5, "j0")}), ("inseparable", set())])
def test_only_a_false_claim_excuses_a_fall_back(story, defect, expected):
    story.call_join(defect=defect)
    story.pull()
    story.admit(account=FELL_BACK)
    report = report_of(story.end())
    assert {(each.promise, each.host) for each in report.violations} == expected
    assert f"It fell back to one part: {FELL_BACK.fallback}." in summary(report)


def test_a_false_claim_excuses_no_wrong_state(story):
    story.call_join(defect="inseparable")
    story.pull()
    story.models["j0"].flip(100)
    story.admit(account=FELL_BACK)
    assert broken(story) == {(1, "j0")}


def test_a_history_of_other_steps_is_refused_and_not_misjudged(tmp_path):
    (tmp_path / "old").write_bytes(msgspec.json.encode(h.Started("w0", WORKLOAD)) + b"\n")
    with pytest.raises(ConfigError, match="another release"):
        h.read(tmp_path / "old")
