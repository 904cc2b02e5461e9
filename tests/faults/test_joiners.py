"""The joiner itself dies, freezes, or has poor links."""

import re

import pytest

from swarmfill.lab.history import Joined

MEMBERS = {"w0", "w1", "w2", "w3", "w4"}


def test_a_dead_joiner_leaves_no_trace_in_any_phase(played):
    result = played("joiner-dies")
    assert [result.joins[host].outcome for host in ("j0", "j1", "j3")] == ["killed"] * 3
    assert result.joins["j1"].transfer_ms is not None
    assert result.joins["j0"].transfer_ms is None
    assert result.survivors == MEMBERS


def test_a_frozen_joiner_wakes_and_joins_at_a_current_step(played):
    result = played("joiner-freezes")
    assert {each.outcome for each in result.report.joins} <= {"committed", "refused"}
    for fired in result.report.events:
        for host in getattr(fired.event, "hosts", ()):
            joined = result.history(host).first(Joined)
            if joined and not fired.event.after_ms:
                missed = result.steps_between(0, fired.at_ms + fired.event.for_ms)
                assert joined.step >= missed[-1].step - 1
    assert result.survivors >= MEMBERS


@pytest.mark.parametrize("margin", ["wide", "real"])
def test_a_transfer_that_outlasts_20_steps_commits(played, request, margin):
    if margin == "wide":
        request.getfixturevalue("wide_margin")
    result = played("long-transfer")
    join = result.joins["j0"]
    assert join.outcome == "committed"
    assert join.retries == 0 or margin == "real"  # A busy donor may hear of the step too late.
    assert join.commit_step > join.snapshot_step


def test_links_that_cannot_keep_up_are_refused_with_the_numbers(played):
    result = played("links-too-slow")
    join = result.joins["j0"]
    assert join.outcome == "refused"
    assert len(re.findall(r"\d[\d.,]*", join.reason)) >= 2
    assert {each.members for each in result.report.steps} == {3}


def test_a_standby_follows_without_a_gradient_until_promoted(played):
    result = played("standby")
    join = result.joins["j0"]
    assert join.outcome == "committed"
    first_use = result.run.first_use(result.history("j0"))
    assert first_use > result.steps_between(0, join.promoted_ms)[-1].step
    assert result.survivors == MEMBERS - {"w4"} | {"j0"}
