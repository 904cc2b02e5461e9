"""When a DiLoCo run counts as stalled."""

import itertools

from swarmfill.outer.header import Header
from swarmfill.outer.progress import Progress


def stalls_at(step_s, others_hang=True):
    progress, hung = Progress(), Header(hung=True)
    progress.heard(0, 1, True, {"a": Header(step_s=step_s)})
    timings = {"a": hung, "b": hung if others_hang else Header()}
    seen = (progress.heard(now, now + 1, False, timings) for now in range(1, 2000))
    return next((now for now, each in enumerate(seen) if each.stalled), None)


def test_it_takes_ten_seconds_and_five_usual_steps_and_longer_for_a_first_step():
    assert [stalls_at(step_s) for step_s in (0.4, 60, 0)] == [11, 301, 901]


def test_one_trainer_that_works_is_enough():
    assert stalls_at(0.4, others_hang=False) is None


def test_a_run_whose_only_working_trainer_is_held_has_stalled():
    progress, timings = Progress(), {"a": Header(hung=True), "b": Header(step_s=0.4)}
    seen = [progress.heard(now, now, False, timings, held={"b"}) for now in range(20)]
    assert not seen[5].stalled and "held back" in seen[-1].stalled


def stall_after(*series):
    """Each trainer's headers repeat, and nothing counts for a minute."""
    progress, own = Progress(), [itertools.cycle(each) for each in series]
    progress.heard(0, 1, True, {"a": Header(step_s=0.4)})
    for now in range(1, 60):
        seen = progress.heard(now, now + 1, False, dict(zip("ab", map(next, own), strict=False)))
    return seen.stalled


def test_a_run_in_which_nobody_has_a_batch_has_stalled():
    assert "no trainer has a batch" in stall_after([Header(rests=True)], [Header(hung=True)])
    assert not stall_after([Header(rests=True)], [Header()])


def test_so_has_one_in_which_no_gradient_is_finite():
    """The commit after a ruin has no gradient at all, since it has lost its lease."""
    assert "finite" in stall_after([Header(spoiled=True), Header()])
    assert not stall_after([Header(spoiled=True), *[Header(pending=True)] * 20])
