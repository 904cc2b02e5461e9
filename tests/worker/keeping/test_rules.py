"""What becomes of a worker's copy while the worker lives."""

import pytest

from swarmfill.group import events
from swarmfill.worker.keeping import actions, rules
from swarmfill.worker.keeping.rules import Ending
from swarmfill.worker.saving import rescue
from tests.worker.keeping.bench import RUN, Bench


@pytest.fixture
def bench():
    return Bench().found().step().step()


def review(bench, now=0.0, is_suspect=False):
    bench.run(bench.keeper.review(lambda: now, lambda: is_suspect))
    return [each.step for each in bench.files]


def test_a_first_join_and_a_pull_that_wrote_nothing_copy_nothing(bench):
    (joiner := Bench()).pin()
    assert not joiner.run(joiner.keeper.reverts()) and not joiner.done
    bench.dial()
    assert bench.run(bench.keeper.reverts()) and not bench.done


@pytest.mark.parametrize("writes", ["pin pin", "load apply pin", "step step pin"])
def test_the_copy_is_made_once_before_the_first_write_of_any_kind(bench, writes):
    bench.dial()
    bench.play(writes)
    assert bench.run(bench.keeper.reverts()) and bench.holds == "step 2"
    assert bench.done == [actions.SetAside(), actions.PutBack(2), actions.Drop()]


def test_a_copy_that_could_not_be_put_back_stays_for_another_try(bench):
    bench.dial(), bench.load()
    bench.refuses = actions.PutBack
    assert not bench.run(bench.keeper.reverts()) and bench.keeper.is_mixed
    bench.refuses = ()
    bench.pin()
    assert bench.run(bench.keeper.reverts()) and bench.holds == "step 2"


def test_a_state_that_could_not_be_put_back_is_in_no_file(bench):
    bench.dial(), bench.pin()
    bench.refuses = actions.PutBack
    bench.run(bench.keeper.stops(rules.Cause.DISPUTE))
    bench.keeper.ended(Ending.CRASHED)
    bench.run(bench.keeper.leaves(is_undecided=False))
    assert bench.keeper.is_mixed and not bench.files


@pytest.mark.parametrize("state", ["verified", "outvoted", "of a former run"])
def test_a_notice_ends_only_the_first_repair_of_a_verified_state_of_this_run(bench, state):
    assert not bench.keeper.may_give_up
    if state == "outvoted":
        bench.outvote()
    bench.dial()
    bench.life.run = b"recovered" if state == "of a former run" else RUN
    assert bench.keeper.may_give_up == (state == "verified")
    bench.run(bench.keeper.reverts(for_notice=True))
    bench.publish(), bench.dial()
    assert not bench.keeper.may_give_up


@pytest.mark.parametrize("is_guarded", [False, True])
def test_a_state_that_nobody_repairs_is_written_once_and_goes_with_its_repair(is_guarded):
    bench = Bench(is_guarded).found().step()
    bench.damage() if is_guarded else bench.outvote()
    bench.dial()
    for _ in range(3):
        bench.run(bench.keeper.pull_is_refused())
        bench.run(bench.keeper.is_stranded())
    assert bench.count(actions.Write) == 1 and bench.files[0][:3] == ("step 1", 1, True)
    bench.load()
    bench.run(bench.keeper.published(9, is_damaged=True))
    assert bench.files
    bench.publish()
    assert not bench.files


@pytest.mark.parametrize("parting", [None, events.IN_ORDER])
def test_a_last_member_has_a_file_after_a_death_until_it_has_company(bench, parting):
    bench.step(b=parting).stand(members=1)
    assert review(bench) == review(bench.step()) == ([] if parting else [3])
    bench.stand(members=2)
    assert review(bench) == []


def test_a_recovery_counts_as_a_death(bench):
    assert review(bench) == []
    bench.stand(members=3)
    assert review(bench) == []
    bench.stand(members=1, run=b"n" * 16)
    assert review(bench) == [2]


def test_each_series_of_suspect_batches_renews_the_file(bench):
    bench.stand(members=1)
    steps = [review(bench.step(), is_suspect=each) for each in (False, True, True, False, True)]
    assert steps == [[], [4], [4], [4], [7]]


def test_with_no_room_it_tries_again_a_while_later(bench):
    bench.step(b=None).stand(members=1)
    bench.refuses = actions.Write
    assert review(bench) == []
    bench.refuses = ()
    assert review(bench, rules.RETRY_S - 1) == [] and review(bench, rules.RETRY_S) == [3]


@pytest.mark.parametrize("ending", Ending)
@pytest.mark.parametrize("is_noticed", [False, True])
@pytest.mark.parametrize("has_saved", [False, True])
def test_the_last_members_file_goes_after_a_good_end_but_a_stop_needs_a_save_too(
    bench, ending, is_noticed, has_saved
):
    bench.step(b=None).stand(members=1)
    review(bench)
    if has_saved:
        bench.save()
    bench.keeper.ended(ending)
    bench.run(bench.keeper.closes(is_noticed, is_undecided=False))
    was_stopped = is_noticed or ending is Ending.KEYBOARD
    is_good = ending in (Ending.WELL, Ending.KEYBOARD) and (has_saved or not was_stopped)
    assert bool(bench.files) != is_good


@pytest.mark.parametrize("answers_notices", [False, True])
def test_the_file_of_a_held_up_worker_goes_with_a_save_that_follows_the_notice(
    bench, answers_notices
):
    for _ in range(2):
        bench.run(bench.keeper.is_held_up("It waits"))
    assert bench.count(actions.Write) == 1
    bench.run(bench.keeper.saved(answers_notices))
    assert bool(bench.files) != answers_notices


def test_a_closed_worker_writes_for_no_late_notice(bench):
    bench.run(bench.keeper.closes(is_noticed=True, is_undecided=False))
    bench.run(bench.keeper.is_held_up("It waits"))
    bench.step(b=None).stand(members=1)
    assert review(bench) == []


@pytest.mark.parametrize(
    ("script", "is_current"),
    [
        ("", True),
        ("withdraw", True),
        ("begin_apply", False),
        ("dial", False),
        ("dial load", False),
        ("dial load publish", True),
        ("damage", False),
    ],
)
def test_only_an_undoubted_state_of_the_lifes_step_is_current(bench, script, is_current):
    assert bench.play(script).keeper.is_current == is_current
    assert bench.keeper.may_give_up == (script in ("dial", "dial load"))
    bench.life.step += 1
    assert not bench.keeper.is_current


@pytest.mark.parametrize("script", ["dial", "outvote dial pin", "outvote dial step"])
def test_a_refused_pull_writes_no_verified_state_and_no_mixture(bench, script):
    bench.run(bench.play(script).keeper.pull_is_refused())
    assert not bench.files


def test_damage_from_before_a_recovery_is_not_written_as_the_new_runs():
    bench = Bench(is_guarded=True).found().step()
    bench.keeper.sealed(), bench.damage()
    bench.life.run = b"recovered"
    bench.run(bench.keeper.is_stranded())
    assert not bench.files


@pytest.mark.parametrize("is_sound", [False, True])
def test_a_disputed_state_is_read_first_so_that_no_damage_goes_unmarked(is_sound):
    bench = Bench(is_guarded=True).found().step()
    bench.damaged_step = None if is_sound else 1
    bench.run(bench.keeper.stops(rules.Cause.DISPUTE))
    bench.run(bench.keeper.is_stranded())
    assert [each.is_marked for each in bench.files] == [not is_sound]


@pytest.mark.parametrize("proven", ["never", "once", "now"])
def test_a_disputes_files_are_thinned_out_only_if_its_apply_has_never_matched(bench, proven):
    bench.life.verification.proven = proven == "once"
    bench.step()
    bench.life.verification.proven = proven == "now"
    bench.run(bench.keeper.stops(rules.Cause.DISPUTE))
    assert bool(bench.done[-1].series) == (proven == "never")


@pytest.mark.parametrize("founder", ["a", "b"])
@pytest.mark.parametrize("has_room", [False, True])
def test_only_the_next_founder_needs_a_file_in_place_of_a_handover_folder(bench, founder, has_room):
    bench.refuses = () if has_room else actions.Write
    is_saved = bench.run(bench.keeper.has_no_folder(events.Handover((founder,), 0, 0)))
    assert is_saved == bool(bench.files) == (founder == "a" and has_room)


def test_a_member_with_company_has_nothing_to_review(bench):
    bench.step(b=None).stand(members=2)
    assert not bench.keeper.is_due(0.0, bool)


@pytest.mark.parametrize("script", ["", "change begin_apply", "change dial pin"])
def test_a_refused_save_leaves_no_file_of_a_state_that_is_sound_again_or_mixed(bench, script):
    bench.run(bench.play(script).keeper.has_closed(was_refused=True))
    assert not bench.files


def test_a_dispute_writes_the_old_state_unmarked_although_the_repair_has_changed(bench):
    bench.play("dial load publish change")
    bench.run(bench.keeper.stops(rules.Cause.DISPUTE))
    assert [each[:3] for each in bench.files] == [("step 2", 2, False)]


@pytest.mark.parametrize("holders", [1, 3])
def test_the_last_trainer_needs_no_file_while_a_holder_stays(bench, holders):
    bench.step(b=None).stand(members=1, holders=holders)
    assert review(bench) == []
    bench.stand(members=1)
    assert review(bench) == [3]
    bench.stand(members=1, holders=holders)
    assert review(bench) == []


@pytest.mark.parametrize("then", ["waits", "ends"])
def test_a_damaged_copy_that_found_no_room_is_written_later(then):
    bench = Bench(is_guarded=True).play("found step step damage")
    bench.refuses = (actions.Write,)
    for _ in range(3):
        bench.run(bench.keeper.is_stranded())
    assert bench.count(actions.Write) == 1
    bench.refuses = ()
    if then == "waits":
        bench.now += rules.RETRY_S
        bench.run(bench.keeper.is_stranded())
    else:
        bench.run(bench.keeper.closes(False, False))
        bench.run(bench.keeper.has_closed(False))
    assert [(each.step, each.is_marked) for each in bench.files] == [(2, True)]


def test_the_starts_of_a_pools_worker_write_one_series():
    series = set()
    for name in f"oslo/spot+{1:016}", f"oslo/spot+{2:016}":
        bench = Bench(is_guarded=True, name=name).play("found step damage")
        bench.run(bench.keeper.is_stranded())
        (write,) = (each for each in bench.done if isinstance(each, actions.Write))
        series.add((write.series, rescue.series_of(name)))
    assert len(series) == 1 and rescue.series_of("oslo/spot") != rescue.series_of("lima/spot")
