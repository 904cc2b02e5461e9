"""The checker passes right histories, and catches a planted violation of each promise."""

import msgspec
import pytest
from click.testing import CliRunner

from swarmfill.cli import main
from swarmfill.lab import history as h
from swarmfill.lab.checker import check
from swarmfill.lab.report import report_of
from swarmfill.lab.scenario import Partition
from tests.lab.story import FOUNDERS, Story


@pytest.fixture
def story():
    story = Story()
    story.train(3)
    return story


def broken(story, **options):
    return {(each.promise, each.host) for each in check(story.end(**options)).violations}


def test_a_right_history_passes_and_is_reported(story):
    story.join()
    story.train(2)
    story.kill("w1")
    story.train(2)
    report = report_of(story.end())
    assert (report.violations, report.unjudged) == ([], [])
    assert report.median_sync_ms == pytest.approx(400, abs=3)
    (join,) = report.joins
    assert (join.outcome, join.commit_step, join.bytes_by_source) == ("committed", 3, {"w0": 50000})
    assert join.transfer_ms < join.join_ms < 400 < join.contribute_ms < 410
    assert [each.members for each in report.steps] == [3, 3, 3, 4, 4, 3, 3]
    assert report.median_step_ms == pytest.approx(400, abs=3)
    assert [each.final_step for each in report.workers] == [7, None, 7, 7]
    assert [each.steps for each in report.workers] == [7, 5, 7, 4]
    assert len({each.final_digest for each in report.workers}) == 2


def test_1_a_joiner_with_one_wrong_bit(story):
    story.call_join()
    story.pull()
    story.models["j0"].flip(100)
    story.admit()
    assert broken(story) == {(1, "j0")}


def test_1_a_joiner_with_a_tensor_of_an_older_step(story):
    story.call_join()
    old = story.models["w0"].state["tensors"]["t0000002"].copy()
    story.train()
    story.pull()
    story.models["j0"].state["tensors"]["t0000002"][:] = old
    story.admit()
    assert broken(story) == {(1, "j0")}


def test_1_a_join_committed_in_part(story):
    story.call_join()
    story.pull(share=0.9)
    story.admit()
    assert broken(story) == {(1, "j0")}


def test_1_a_joiner_inherits_a_flipped_bit(story):
    story.corrupt("w0")
    story.join(donor="w0")
    assert broken(story) == {(1, "j0")}


def test_a_group_of_one_has_no_second_opinion():
    story = Story(founders=["w0"])
    story.corrupt("w0")
    story.join()
    assert broken(story) == set()


def test_2_serving_changes_a_donor(story):
    story.join()
    story.models["w0"].flip(100)
    assert broken(story) == {(2, "w0")}


def test_2_a_donor_skips_a_step(story):
    story.join()
    story.members.remove("w0")
    story.train()
    story.members.append("w0")
    story.train()
    assert (2, "w0") in broken(story)


def test_2_a_donor_has_to_reload(story):
    story.join()
    story.reload("w0", "w1")
    assert broken(story) == {(2, "w0")}


@pytest.mark.parametrize(("cut_off", "expected"), [(False, {(3, "j0")}), (True, set())])
def test_3_a_refusal_while_a_donor_lives(story, cut_off, expected):
    story.call_join()
    story.pull(share=0.5)
    story.kill("w0")
    if cut_off:
        story.fire(Partition((("j0",), FOUNDERS)))
    story.note("j0", h.Ended, "refused", "a donor died")
    story.train()
    assert broken(story) == expected


@pytest.mark.parametrize(
    ("parts", "budget", "expected"),
    [
        (False, 25_000, {(3, "j0")}),
        (False, 20_000, set()),
        (True, 24_000, {(3, "j0")}),
        (True, 4000, set()),
    ],
)
def test_3_a_refusal_is_right_only_if_the_living_budgets_are_too_small(parts, budget, expected):
    story = Story(snapshot_budget_bytes=budget, parts=parts)
    story.call_join()
    story.kill("w0")
    story.note("j0", h.Ended, "refused", "uncovered")
    story.train()
    assert broken(story) == expected


def test_3_one_corrupt_member_of_three_is_no_cause_to_refuse(story):
    story.corrupt("w0")
    story.call_join()
    story.note("j0", h.Ended, "refused", "they disagree")
    story.train()
    assert broken(story) == {(3, "j0")}


def test_3_a_dead_donors_shards_are_never_reassigned(story):
    story.call_join()
    story.pull(share=0.5)
    story.kill("w0")
    story.train(60)
    assert broken(story) == {(3, "j0")}


def test_3_a_retry_at_an_older_step(story):
    story.call_join()
    story.pull(share=0.5)
    story.note("j0", h.Progressed, 1, 0, 50000, {}, 0, 0, 1)
    assert broken(story) == {(3, "j0")}


def test_4_a_gradient_is_used_before_the_commit(story):
    story.call_join()
    story.train(contributors=[*FOUNDERS, "j0"])
    assert broken(story) == {(4, "j0")}


def test_4_a_crashed_joiner_holds_a_rank(story):
    story.call_join()
    story.kill("j0")
    story.train(size=4)
    assert broken(story) == {(4, None)}


@pytest.mark.parametrize(("steps", "expected"), [(8, set()), (60, {(4, None)})])
def test_4_a_dead_member_keeps_its_rank(story, steps, expected):
    story.kill("w2")
    story.train(steps, size=3)
    assert broken(story) == expected


def test_4_two_workers_share_a_rank(story):
    story.train(ranks=[0, 1, 1])
    assert broken(story) == {(4, None)}


@pytest.mark.parametrize(
    ("gbps", "limited", "expected"),
    [(10, False, {(5, "j0")}), (10, True, set()), (1e-4, False, set())],
)
def test_5_a_slow_join_counts_only_if_links_and_machine_allow_better(gbps, limited, expected):
    story = Story(gbps=gbps)
    story.call_join()
    story.train(6)
    story.pull()
    story.admit()
    assert broken(story, machine_limited=limited) == expected


def test_5_a_long_pause(story):
    story.histories["w1"].all(h.Committed)[-1].max_pause_s = 1.2
    assert broken(story) == {(5, "w1")}


@pytest.mark.parametrize(
    ("delay_s", "trouble", "violated", "unjudged"),
    [
        (0.4, "", False, False),
        (0.6, "", True, False),
        (0.6, "kill", False, True),
        (0.6, "load", False, True),
    ],
)
def test_5_training_that_a_join_lost_outside_any_pause(story, delay_s, trouble, violated, unjudged):
    story.call_join()
    story.now_s += delay_s
    story.train()
    story.pull()
    story.admit()
    if trouble == "kill":
        story.kill("w2")
    story.now_s += delay_s
    story.train(3)
    found = check(story.end(machine_limited=trouble == "load"))
    assert [(x.promise, x.host) for x in found.violations] == [(5, "j0")] * violated
    assert any(x.measure == "ms of training lost" for x in found.unjudged) == unjudged


def test_6_two_updates_for_one_step(story):
    story.train(updates={"w2": "f" * 32})
    assert broken(story) == {(6, "w2"), (6, None)}


def test_6_everyone_agrees_on_a_gradient_counted_twice(story):
    story.train(summed=["w0", "w0", "w1"])
    assert broken(story) == {(6, None)}


def test_6_everyone_holds_the_same_wrong_state(story):
    for model in story.models.values():
        model.flip(100)
    assert broken(story) == {(6, name) for name in FOUNDERS}


def test_6_commit_lies_about_a_gradient(story):
    story.histories["w1"].all(h.Committed)[-1].used = False
    assert broken(story) == {(6, "w1")}


@pytest.mark.parametrize(("steps", "expected"), [(10, set()), (100, {(6, "w1")})])
def test_a_corrupt_member_is_wrong_until_it_has_had_time(story, steps, expected):
    story.corrupt("w1")
    story.train(steps)
    assert broken(story) == expected


@pytest.mark.parametrize(("relapses", "expected"), [(False, set()), (True, {(6, "w1")})])
def test_a_repaired_member_is_excused_no_longer(story, relapses, expected):
    story.corrupt("w1")
    story.train(2)
    story.reload("w1", "w0")
    story.train(2)
    if relapses:
        story.models["w1"].flip(200)
    assert broken(story) == expected


def test_a_crash_is_reported(story):
    story.note("w1", h.Ended, "failed", "KeyError(1)")
    story.members.remove("w1")
    story.train()
    assert broken(story) == {(0, "w1")}


@pytest.mark.parametrize(("corrupt", "expected"), [(["w0"], {(0, "w2")}), (["w0", "w1"], set())])
def test_stopping_for_want_of_a_sound_majority_is_right(story, corrupt, expected):
    for name in corrupt:
        story.corrupt(name)
    story.note("w2", h.Ended, "diverged", "the states differ")
    story.members.remove("w2")
    assert broken(story) == expected


def gather(story, folder, *options):
    """As from separate machines: one clock is ahead, one file is lost and one is cut short."""
    for history in story.end().histories:
        for record in history.records:
            record.at_s += 0.08 * (history.host == "j0")
        text = msgspec.json.Encoder().encode_lines(history.records)
        (folder / history.host).write_bytes(text[:-700] if history.host == "w1" else text)
    return CliRunner().invoke(
        main, ["lab", "check", *options, *(str(folder / x) for x in ("w0", "w1", "j0"))]
    )


LENIENT = pytest.mark.xfail(
    reason="journal/bugs/judges-excuse-too-much.md", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("options", [["--strict"], pytest.param([], marks=LENIENT)], ids=str)
def test_a_strict_check_fails_if_something_is_unjudged(story, tmp_path, options):
    story.join()
    story.train(4)
    assert gather(story, tmp_path, *options).exit_code == 3


def test_check_accepts_skewed_missing_and_torn_histories(story, tmp_path):
    story.join()
    story.train(4)
    result = gather(story, tmp_path)
    assert result.exit_code == 0
    assert result.output.splitlines()[-3:] == [
        "UNJUDGED promise 4, w2: 7 gradients used with no record, "
        "but its history is missing or cut short",
        "UNJUDGED promise 6, w1: 5 steps since a hash, "
        "but its whole arrays were not hashed at the end",
        "0 violations, and 2 unjudged.",
    ]


def test_check_exits_1_for_a_violation(story, tmp_path):
    story.join()
    story.train(4)
    story.models["j0"].flip(100)
    result = gather(story, tmp_path)
    assert result.exit_code == 1
    assert "BROKEN promise 6, j0, step 7" in result.output


@pytest.mark.parametrize(
    "text", [b"", b"{}\n", b"\xff\n", b'{"is":"corrupted"}\n', b"[" * 10**7], ids=len
)
def test_check_exits_2_for_what_is_no_history(tmp_path, text):
    (tmp_path / "file").write_bytes(text)
    result = CliRunner().invoke(main, ["lab", "check", str(tmp_path / "file")])
    assert (result.exit_code, len(result.output.splitlines())) == (2, 1)
