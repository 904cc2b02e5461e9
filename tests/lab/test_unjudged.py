"""Whatever the checker cannot judge is reported with its figure, and never passed in silence."""

import msgspec
import pytest

from swarmfill.lab import history as h
from swarmfill.lab.checker import check
from swarmfill.lab.page import render
from swarmfill.lab.report import encode, report_of
from swarmfill.lab.run import Run
from swarmfill.lab.scenario import Heal, Partition, Pause
from swarmfill.lab.summary import summary
from tests.lab.story import FOUNDERS, Story


def unjudged(run):
    findings = check(run)
    assert findings.violations == []
    return {
        (x.promise, x.measure, x.host): round(x.worst, -2 * (x.worst > 999))
        for x in findings.unjudged
    }


def trained(**settings):
    story = Story(**settings)
    story.train(3)
    return story


def pause(story, host, pause_s):
    story.histories[host].all(h.Committed)[-1].max_pause_s = pause_s


def test_a_pause_on_a_starved_machine_is_in_the_report_the_summary_and_the_page():
    story = trained()
    pause(story, "w0", 1.6)
    pause(story, "w1", 3.8)
    report = report_of(story.end(machine_limited=True))
    assert msgspec.json.decode(encode(report))["unjudged"] == [
        {
            "promise": 5,
            "reason": "the machine set the pace",
            "measure": "ms of a donor's pause",
            "worst": 3800,
            "host": "w1",
        }
    ]
    assert "UNJUDGED promise 5, w1: 3,800 ms" in summary(report)
    assert "No promise was broken" not in summary(report)
    assert "Not judged: promise 5, w1: 3,800 ms" in render(report)


def test_the_pause_of_a_stopped_host():
    story = trained()
    story.fire(Pause(("w1",), 2000))
    pause(story, "w1", 2.0)
    assert unjudged(story.end()) == {(5, "ms of a donor's pause", "w1"): 2000}


@pytest.mark.parametrize("cause", ["machine", "links", "fault", "apply", "no stage"])
def test_a_slow_join(cause):
    story = trained(gbps=1e-4 if cause == "links" else 10, apply_ms=300 * (cause == "apply"))
    if cause == "fault":
        story.fire(Pause(("w2",), 10))
    story.call_join()
    story.train(6)
    story.pull()
    story.admit()
    run = story.end(machine_limited=cause == "machine")
    run = Run.gathered(run.histories) if cause == "no stage" else run
    assert unjudged(run)[5, "ms to join", "j0"] == 2400


def test_a_quick_join_keeps_the_promise_on_any_links():
    story = trained(gbps=1e-4)
    story.join()
    assert unjudged(story.end()) == {}


@pytest.mark.parametrize("staged", [True, False])
def test_a_refusal_that_may_have_been_right(staged):
    story = trained()
    story.call_join()
    story.fire(Partition((("j0",), FOUNDERS)))
    story.train(3)
    story.note("j0", h.Ended, "refused", "nobody answers")
    run = story.end() if staged else Run.gathered(story.end().histories)
    assert unjudged(run) == {(3, "ms until a join was refused", "j0"): 1200}


def test_a_join_that_the_run_cuts_short():
    story = trained()
    story.call_join()
    story.train(3)
    assert unjudged(story.end()) == {(3, "ms in an unfinished join", "j0"): 1200}


@pytest.mark.parametrize("limited", [True, False])
def test_a_donors_reload(limited):
    story = trained()
    story.join()
    if not limited:
        story.fire(Pause(("w0",), 10))
    story.reload("w0", "w1")
    assert unjudged(story.end(machine_limited=limited))[2, "reloads by a donor", "w0"] == 1


def test_a_flipped_bit_at_the_end():
    story = trained()
    story.corrupt("w1")
    story.train(4, contributors=["w0", "w2"])
    assert unjudged(story.end()) == {(6, "steps with a flipped bit", "w1"): 4}


def test_a_bit_inherited_from_the_only_member():
    story = trained(founders=["w0"])
    story.corrupt("w0")
    story.join()
    story.train(2)
    assert unjudged(story.end())[1, "steps at which a state was still wrong", "j0"] == 2


def test_a_member_that_is_never_hashed():
    story = trained()
    story.call_join()
    story.pull()
    story.members.append("j0")
    story.note("j0", h.Joined, story.step, None)
    story.train(2)
    story.kill("j0")
    assert unjudged(story.end()) == {(1, "steps as a member", "j0"): 2}


def test_a_member_that_is_not_hashed_at_the_end():
    story = trained()
    story.members.remove("w2")
    assert unjudged(story.end()) == {(6, "steps since a hash", "w2"): 3}


def test_steps_whose_predecessors_no_history_holds():
    story = trained()
    run = story.end()
    for history in run.histories:
        history.records.clear()
        del history.all(h.Applied)[:2]
    assert unjudged(run) == {(6, "steps that were not recomputed", None): 1}


def test_gradients_of_a_wrong_state_are_judged_however_large_it_is():
    story = trained(state_bytes=300_000_000)
    story.corrupt("w1")
    story.train(5, flaws={"w1": "state"})
    story.reload("w1", "w0")
    findings = check(story.end())
    assert [(x.promise, x.host) for x in findings.violations] == [(6, "w1")]
    assert not findings.unjudged


def test_a_member_that_a_cut_keeps_out():
    story = trained()
    story.fire(Partition((("w2",), ("w0", "w1"))))
    story.note("w2", h.Offered, story.step, 2, 3)
    story.members.remove("w2")
    story.train(60)
    assert unjudged(story.end())[3, "ms in a commit that never returned", "w2"] == 24_000


def test_a_group_that_never_trains():
    assert unjudged(Story().end()) == {(6, "steps made", None): 0}


def test_an_event_that_never_fires():
    story = trained(events=[msgspec.to_builtins(Heal(at_ms=1e5))])
    assert unjudged(story.end()) == {(0, "events that never fired", None): 1}


def test_the_end_does_not_excuse_a_worker_that_differs_with_no_flipped_bit():
    story = trained()
    run = story.end()
    story.note("w1", h.Ended, "diverged", "NotReproducible")
    assert [(each.promise, each.host) for each in check(run).violations] == [(0, "w1")]


def test_a_failure_after_the_end():
    story = trained()
    run = story.end()
    story.note("w1", h.Ended, "failed", "KeyError(1)")
    assert unjudged(run) == {(0, "workers that failed", "w1"): 1}


@pytest.mark.parametrize(
    ("budget_bytes", "order", "moving_steps", "stuck"),
    [
        (20_000, ("j1", "j0"), 75, False),
        (20_000, ("j1", "j0"), 10, True),
        (20_000, ("j0", "j1"), 75, True),
        (None, ("j1", "j0"), 75, True),
    ],
    ids=["its turn is to come", "the queue stands", "it is overtaken", "there is no queue"],
)
def test_a_joiner_may_wait_only_for_older_joins_that_move(budget_bytes, order, moving_steps, stuck):
    story = Story(joiners=order, snapshot_budget_bytes=budget_bytes)
    for name in order:
        story.call_join(name=name)
    for step in range(75):
        story.train()
        if step < moving_steps:
            story.progress("j1", share=step / 100)
    broken = {(each.promise, each.host) for each in check(story.end()).violations}
    assert ((3, "j0") in broken) == stuck
