"""Members die, leave, hang, are cut off or go wrong while the group trains."""

import pytest

LATE_FOUNDER = """
import logging, pathlib, time, swarmfill

missed = pathlib.Path(__file__).with_name("missed")

def note(record):
    if "more for a founder" in record.msg:
        missed.touch()
    return True

def found(*arguments, usual=swarmfill.found, **options):
    while not missed.exists():
        time.sleep(0.05)
    return usual(*arguments, **options)

logging.getLogger("swarmfill.worker.driving.fetching").addFilter(note)
swarmfill.found = found
"""


@pytest.mark.parametrize(
    ("name", "survivors"),
    [
        ("proposer-vanishes", "w1 w2 w3 w4"),
        ("region-vanishes", "w2 w3 w4 w5 w6"),
        ("members-leave", "w2"),
    ],
)
def test_the_rest_go_on(played, name, survivors):
    result = played(name)
    assert result.survivors == set(survivors.split())
    assert result.report.steps[-1].contributors == len(result.survivors)
    assert not any(each.reloads for each in result.report.workers)


def test_the_first_members_wait_for_a_founder_that_is_slow_to_start(played, customize):
    customize(LATE_FOUNDER)
    result = played("members-leave")
    assert "more for a founder" in result.logs and result.survivors == {"w2"}


def test_a_killed_member_joins_again_under_its_name(played):
    result = played("member-restarts")
    assert [each.outcome for each in result.report.joins] == ["committed"] * 2
    assert len(result.survivors) == 5


@pytest.mark.parametrize(
    "name", ["member-pauses", "member-cut-off", "member-unheard", "trainer-hangs"]
)
def test_an_absent_member_is_dropped_and_comes_back_by_itself(played, name):
    result = played(name)
    assert min(each.members for each in result.report.steps) == 4
    assert result.report.steps[-1].contributors == 5


def test_a_flipped_bit_is_repaired_when_nobody_joins(played):
    result = played("bit-flips-unasked")
    assert {host for host, each in result.workers.items() if each.reloads} == {"w0"}


def test_without_a_majority_all_stop_say_why_and_go_on_when_it_returns(played):
    result = played("majority-lost")
    cut, healed = (each.at_ms for each in result.report.events)
    assert len(result.steps_between(cut, healed)) <= 1  # One may have been decided already.
    assert "of the 5 voters can be reached, and a step needs 3" in result.logs
    assert len(result.survivors) == 5
