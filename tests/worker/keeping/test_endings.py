"""Every condition of a worker's copy, with every ending and every kind of company."""

import itertools
from typing import NamedTuple

import pytest

from swarmfill.worker.keeping.actions import Others, Until
from swarmfill.worker.keeping.rules import Cause, Condition, Ending
from tests.worker.keeping.bench import Bench


class Case(NamedTuple):
    script: str
    """The bench's methods, in order."""
    condition: Condition
    worth: tuple[str, int, bool] | None
    """What a file must hold if this is the last copy, its step, and whether it is marked."""
    is_in_flow: bool = False
    """Only an exception in the flow can end the worker here."""
    is_suspect: bool = False
    """Other members do not excuse a file, since they may be the wrong ones, or lack a part."""


WHOLE, OLD = ("step 2", 2, False), ("step 2", 2, True)
NEXT = "step 3", 3, False
TWO = "found step step"
CASES = {
    "new": Case("", Condition.NONE, None, True),
    "joining": Case("pin", Condition.LOADING, None, True),
    "joined unverified": Case("load", Condition.WITHDRAWN, None, True),
    "founded": Case("found", Condition.WHOLE, None),
    "in the first step": Case("found begin_apply", Condition.APPLYING, None, True),
    "whole": Case(TWO, Condition.WHOLE, WHOLE),
    "saved": Case(f"{TWO} save", Condition.WHOLE, None),
    "saved before": Case("found step save step", Condition.WHOLE, WHOLE),
    "lent": Case(f"{TWO} withdraw", Condition.WITHDRAWN, OLD),
    "applying": Case(f"{TWO} begin_apply", Condition.APPLYING, ("half of step 3", 2, True), True),
    "torn": Case(
        f"{TWO} begin_apply begin_apply", Condition.TORN, ("half of step 3", 2, True), True
    ),
    "unchecked": Case(f"{TWO} apply", Condition.WITHDRAWN, ("step 3", 3, True), True),
    "dialing on offer": Case(f"{TWO} dial", Condition.WHOLE, WHOLE, True),
    "dialing": Case(f"{TWO} dial withdraw", Condition.WITHDRAWN, WHOLE, True),
    "loading": Case(f"{TWO} dial pin", Condition.LOADING, WHOLE, True),
    "loading again": Case(f"{TWO} dial pin dial pin", Condition.LOADING, WHOLE, True),
    "loaded": Case(f"{TWO} dial load", Condition.WITHDRAWN, WHOLE, True),
    "replaying": Case(f"{TWO} dial load begin_apply", Condition.APPLYING, WHOLE, True),
    "replaying unloaded": Case(f"{TWO} dial apply", Condition.WITHDRAWN, WHOLE, True),
    "put back": Case(f"{TWO} dial load revert", Condition.WITHDRAWN, WHOLE, True),
    "on offer again": Case(f"{TWO} dial pin revert publish step", Condition.WHOLE, NEXT),
    "repaired": Case(f"{TWO} dial load publish", Condition.WHOLE, ("step 9", 9, False)),
    "outvoted": Case(f"{TWO} outvote dial", Condition.WITHDRAWN, OLD, True, True),
    "outvoted loading": Case(f"{TWO} outvote dial pin", Condition.LOADING, OLD, True, True),
    "changed": Case(f"{TWO} change", Condition.WHOLE, OLD),
    "refused": Case(f"{TWO} change", Condition.WHOLE, OLD, False, True),
    "damaged": Case(f"{TWO} damage", Condition.WITHDRAWN, OLD, False, True),
}
ENDINGS = {
    "closes": (None, Ending.WELL),
    "gets Ctrl-C": (None, Ending.KEYBOARD),
    "exits": (None, Ending.WELL),
    "crashes": (None, Ending.CRASHED),
    "gets Ctrl-C in a call": (Cause.EXIT, Ending.KEYBOARD),
    "exits with 1 in a call": (Cause.EXIT, Ending.CRASHED),
    "is interrupted": (Cause.ERROR, Ending.DISMISSED),
    "fails in a call": (Cause.ERROR, Ending.CRASHED),
    "disputes": (Cause.DISPUTE, Ending.CRASHED),
}
COMPANY = [*itertools.starmap(Others, itertools.product((False, True), repeat=2))]
SAVES = "none has failed", "failed", "outlived"


def ended(name, ending_name, others, save):
    case, (cause, ending) = CASES[name], ENDINGS[ending_name]
    bench = Bench(is_guarded=name == "damaged")
    keeper, bench.others = bench.keeper, others
    bench.play(case.script)
    assert keeper.condition is case.condition
    if save != "none has failed":
        keeper.save_failed()
    if save == "outlived":
        keeper.trains_on()
    if cause:
        bench.run(keeper.stops(cause))
    keeper.ended(ending)
    keeper.ended(Ending.WELL)  # As a sync thread sees it.
    bench.run(keeper.leaves(is_undecided=ending_name == "exits"))
    bench.run(keeper.closes(is_noticed=False, is_undecided=ending_name == "exits"))
    bench.run(keeper.has_closed(was_refused=name == "refused"))
    return bench


def needs_file(case, ending_name, others, save):
    """The manual's table of rescue files."""
    cause, ending = ENDINGS[ending_name]
    is_alone, has_crashed = not others.has_member, ending is Ending.CRASHED
    if case.is_suspect:
        return True
    if case.worth[2]:
        is_cut_short = cause is Cause.EXIT and case.worth[0].startswith("half")
        return is_alone and (has_crashed or is_cut_short)
    fears_loss = has_crashed or ending_name == "exits" or save == "outlived"
    return (is_alone and fears_loss) or others.are_behind or save == "failed"


@pytest.mark.parametrize("name", CASES)
def test_a_file_is_left_exactly_when_the_copy_may_be_the_last(name):
    case = CASES[name]
    for end in itertools.product(ENDINGS, COMPANY, SAVES):
        cause = ENDINGS[end[0]][0]
        if cause is Cause.DISPUTE or (case.is_in_flow and not cause):
            continue
        bench = ended(name, *end)
        is_needed = case.worth and needs_file(case, *end)
        assert [each[:3] for each in bench.files] == ([case.worth] if is_needed else []), end
        assert bench.backup is None
        is_in_order = end[2] == "none has failed" and not (case.is_suspect or end[1].are_behind)
        is_up_to_status = end[0] == "exits" and is_in_order
        assert all((each.until is Until.GOOD_EXIT) == is_up_to_status for each in bench.files), end


@pytest.mark.parametrize("name", CASES)
def test_a_dispute_leaves_the_workers_own_state_whoever_stays(name):
    case = CASES[name]
    own = {"founded": ("step 0", 0, False), "damaged": OLD}.get(name, case.worth)
    if name in ("saved", "repaired", "outvoted", "outvoted loading"):  # The others may be wrong.
        own = WHOLE
    for others, save in itertools.product(COMPANY, SAVES):
        is_torn = own and own[2] and not (case.is_suspect or name == "changed")
        is_excused = not own or (is_torn and others.has_member)
        files = ended(name, "disputes", others, save).files
        assert [each[:3] for each in files] == ([] if is_excused else [own]), (others, save)
        assert all(each.until in (Until.REMOVED, Until.REPAIRED) for each in files)


@pytest.mark.parametrize("name", [n for n, case in CASES.items() if "dial" in case.script])
@pytest.mark.parametrize("ending", [n for n, (cause, _) in ENDINGS.items() if cause])
def test_the_program_is_left_with_a_verified_repair_or_with_its_old_state(name, ending):
    bench = ended(name, ending, Others(has_member=True), "none has failed")
    step = {"repaired": 2 if ending == "disputes" else 9, "on offer again": 3}.get(name, 2)
    assert (bench.holds, bench.life.step, bench.keeper.is_mixed) == (f"step {step}", step, False)


def test_the_cases_reach_every_condition_cause_and_ending():
    causes, endings = zip(*ENDINGS.values(), strict=True)
    assert {case.condition for case in CASES.values()} == {*Condition}
    assert {*causes} == {None, *Cause} and {*endings} == {*Ending}


@pytest.mark.parametrize("name", CASES)
@pytest.mark.parametrize("has_failed_save", [False, True])
def test_an_exit_waits_for_another_threads_apply_only_if_a_file_may_follow(name, has_failed_save):
    for others in COMPANY:
        bench = Bench().play(CASES[name].script)
        if has_failed_save:
            bench.keeper.save_failed()
        bench.others = others
        is_covered = others == Others(has_member=True) and not has_failed_save
        may_go = is_covered and name in ("applying", "in the first step")
        assert bench.run(bench.keeper.awaits_apply()) != may_go
