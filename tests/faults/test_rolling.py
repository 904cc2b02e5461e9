"""The same faults while a state rolls in part by part, and the faults that only parts can have."""

import itertools

import pytest
from msgspec.structs import replace

from swarmfill.lab.cast import Options
from swarmfill.lab.checker import check
from swarmfill.lab.director import play
from swarmfill.lab.history import Applied, Ended, Joined, Probed, Progressed
from swarmfill.lab.model import Model
from swarmfill.lab.report import report_of
from tests.faults.playing import load

MEMBERS = {"w0", "w1", "w2", "w3", "w4"}
NO_LAST_CHECK = """
from types import SimpleNamespace
from swarmfill.transfer.fetch.check import Check
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.worker.life.auditing import Auditing

assert Check.judge and Auditing.take_audit_result and Rolling._independent
Check.judge = lambda self, ours: SimpleNamespace(wrong=set())
# An audit that happens to fall within the admission would catch the wrong state as well.
Auditing.take_audit_result = lambda self, result: iter(())
# With no audits no member's copy is ever compared, so the joiner would ask for a second opinion.
Rolling._independent = lambda self, witnesses: witnesses
"""


@pytest.fixture
def rolled(played):
    return lambda name, **changes: played(replace(load(name, parts=True), **changes))


def assert_rolled_once(result, host="j0"):
    """Steps overtook the join, and no part that had landed was given up."""
    join, scopes = result.joins[host], result.scopes(host)
    assert (join.outcome, join.retries) == ("committed", 0)
    assert any(scopes)
    assert all(earlier <= later for earlier, later in itertools.pairwise(scopes))
    assert sum(join.bytes_by_source.values()) == result.report.state_bytes


def sizes_of_parts(run):
    tensors = Model(run.histories[0].workload, blank=True).state["tensors"]
    return [each.nbytes for each in tensors.values()]


def joiners_are_in(run):
    return any(
        each.is_joiner and (each.first(Joined) or each.first(Ended)) for each in run.histories
    )


@pytest.mark.parametrize("fault", ["dies", "vanishes", "freezes", "leaves", "slows"])
def test_a_donors_parts_move_to_others_and_landed_ones_are_kept(rolled, fault):
    result = rolled(f"donor-{fault}")
    assert_rolled_once(result)
    sent = max(x.bytes_by_source.get("w1", 0) for x in result.history("j0").all(Progressed))
    kept = result.joins["j0"].bytes_by_source.get("w1", 0)
    # One part is a quarter of the state, and may be all that it had been asked for.
    assert sent > 0 and (kept > 0 or sent < max(sizes_of_parts(result.run)))
    assert ("w1" in result.survivors) == (fault in ("freezes", "slows"))


@pytest.mark.parametrize("fault", ["dies", "freezes", "leaves"])
def test_a_failed_donor_of_small_parts_has_some_kept(rolled, fault):
    result = rolled(f"donor-{fault}", tensors=2000)
    assert max(sizes_of_parts(result.run)) < result.report.state_bytes / 20
    assert_rolled_once(result)
    assert result.joins["j0"].bytes_by_source["w1"] > result.report.state_bytes / 50


def test_a_dense_state_with_a_slow_apply_rolls(rolled):
    assert_rolled_once(rolled("donor-dies", dense=True, apply_ms=100))


def test_a_flipped_bit_is_not_inherited_and_is_repaired(rolled):
    result = rolled("donor-is-corrupt")
    assert result.joins["j0"].outcome == "committed"
    assert {host for host, each in result.workers.items() if each.reloads} == {"w1"}


def test_a_corrupt_part_is_fetched_again_and_the_rest_kept():
    """The only neighbor is corrupt, and no step comes whose audit could find that out first."""
    stepless = replace(load("donor-has-corrupt-part", parts=True), step_ms=240_000)
    run = play(stepless, Options(until=joiners_are_in))
    report = report_of(run)
    (join,) = report.joins
    assert (report.violations, join.outcome, join.retries) == ([], "committed", 0)
    digests = {each.host: each.final_digest for each in report.workers}
    assert digests["j0"] == digests["w0"] != digests["w1"]
    again = sum(sent for host, sent in join.bytes_by_source.items() if host != "w1")
    assert 0 < again <= max(sizes_of_parts(run))
    assert again <= join.wasted_bytes < report.state_bytes / 2


def test_a_join_that_loses_all_its_neighbors_goes_on_from_others(rolled):
    result = rolled("holders-lost")
    assert_rolled_once(result)
    assert result.joins["j0"].bytes_by_source.keys() - {"w1", "w2"}


def test_stale_neighbors_do_no_harm(rolled):
    result = rolled("stale-neighbors")
    assert {each.outcome for each in result.report.joins} == {"committed"}
    assert "w1" in result.survivors


def test_a_dead_joiner_leaves_no_trace_in_any_phase(rolled):
    result = rolled("joiner-dies")
    assert [result.joins[host].outcome for host in ("j0", "j1", "j3")] == ["killed"] * 3
    assert result.survivors == MEMBERS


def test_a_frozen_joiner_wakes_and_joins(rolled):
    result = rolled("joiner-freezes")
    assert {each.outcome for each in result.report.joins} == {"committed"}
    assert result.survivors == result.workers.keys()


def test_a_transfer_that_outlasts_20_steps_commits(rolled):
    assert_rolled_once(rolled("long-transfer"))


def test_links_that_cannot_keep_up_are_refused(rolled):
    result = rolled("links-too-slow")
    assert result.joins["j0"].outcome == "refused"
    assert {each.members for each in result.report.steps} == {3}


def test_a_standby_rolls_and_is_promoted(rolled):
    result = rolled("standby")
    assert_rolled_once(result)
    first_use = result.run.first_use(result.history("j0"))
    assert first_use > result.steps_between(0, result.joins["j0"].promoted_ms)[-1].step


def test_a_repair_misses_no_update_and_keeps_the_sound_parts_going(rolled):
    result = rolled("repair-on-slow-links")
    assert {host for host, each in result.workers.items() if each.reloads} == {"w0"}
    steps = [each.step for each in result.history("w0").all(Applied)]
    assert steps == list(range(1, len(steps) + 1))
    parts = result.run.stage.scenario.tensors
    assert all(len(scope) > parts / 2 for scope in result.scopes("w0"))


def test_joins_that_overlap_all_roll_in(rolled):
    result = rolled("joiners-overlap")
    for host in result.joins:
        assert_rolled_once(result, host)
    assert len(result.survivors) == 9


def test_a_part_larger_than_a_donors_budget_rolls_in(rolled):
    result = rolled("part-exceeds-budget")
    assert max(sizes_of_parts(result.run)) > result.run.stage.scenario.snapshot_budget_bytes
    assert (result.joins["j0"].outcome, result.joins["j0"].retries) == ("committed", 0)


def test_newcomers_that_apply_wrongly_harm_nobody(rolled):
    result = rolled("newcomers-apply-wrongly")
    assert result.survivors == {"w0", "w1"}
    assert not any(result.workers[host].reloads for host in result.survivors)


def test_a_false_claim_of_separability_falls_back_says_why_and_ends_right(rolled):
    result = rolled("newcomer-is-inseparable")
    join = result.joins["j0"]
    assert (join.outcome, join.parts) == ("committed", 1)
    assert "gave other bytes" in join.fallback
    assert result.survivors == MEMBERS | {"j0"}
    assert not any(each.reloads for each in result.report.workers)


def test_the_checker_objects_when_the_last_check_is_removed(customize):
    customize(NO_LAST_CHECK)

    def probed(run):
        return any(each.is_joiner and each.first(Probed) for each in run.histories)

    run = play(load("newcomer-is-inseparable", parts=True), Options(until=probed))
    assert (1, "j0") in {(each.promise, each.host) for each in check(run).violations}
