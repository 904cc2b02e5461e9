"""One worker's program, gradient or memory is wrong, and nobody else may suffer for it."""

import pytest
from msgspec.structs import replace

from swarmfill.lab import scenario
from swarmfill.lab.history import Ended, Offered
from tests.faults.playing import FOLDER, load


def flawed_offers(result):
    """For each: its host, its flaw, and whether the host is among that step's contributors."""
    return [
        (history.host, offer.flaw, history.host in appliers[0][1].contributors)
        for history in result.run.histories
        for offer in history.all(Offered)
        if offer.flaw and (appliers := result.run.applied.get(offer.step + 1))
    ]


@pytest.mark.parametrize(
    ("name", "endings"),
    [
        ("newcomers-apply-wrongly", {"diverged", "refused"}),
        ("newcomers-send-wrong-length", {"rejected"}),
    ],
)
def test_only_the_newcomers_fail_though_they_outnumber_the_members(played, name, endings):
    result = played(name)
    assert result.survivors == {"w0", "w1"}
    assert not any(result.workers[host].reloads for host in result.survivors)
    assert {result.history(host).first(Ended).how for host in result.joins} <= endings
    assert not any(used for _, _, used in flawed_offers(result))


@pytest.mark.parametrize(
    ("name", "spoiled"), [("gradients-not-finite", 4), ("gradients-of-wrong-length", 2)]
)
def test_a_spoiled_gradient_costs_nothing_else(played, name, spoiled):
    result = played(name)
    assert len(flawed_offers(result)) == spoiled
    assert result.survivors == result.workers.keys()
    assert not any(each.reloads for each in result.report.workers)


def test_no_gradient_counts_after_a_bit_flips_in_a_small_state(played):
    result = played("bit-flips-in-small-state")
    assert not any(used for _, _, used in flawed_offers(result))
    assert {host for host, each in result.workers.items() if each.reloads} == {"w1"}


SOLE_PROVEN_MEMBER = pytest.mark.xfail(
    reason="until step 2 the founder is the only proven member, so its flip stops the others",
    raises=AssertionError,
    strict=False,
)


@pytest.mark.parametrize(
    ("host", "step"),
    [
        ("w1", None),
        ("w1", 1),
        *(pytest.param("w0", at, marks=SOLE_PROVEN_MEMBER) for at in (None, 2)),
    ],
)
def test_a_bit_that_flips_in_a_runs_first_steps_is_repaired(played, host, step):
    flip = scenario.Corrupt(at_ms=0, hosts=(host,), from_step=step)
    early = replace(load("bit-flips-in-small-state"), step_ms=1000, events=(flip,))
    result = played(replace(early, duration_ms=12_000) if (host, step) == ("w0", None) else early)
    assert not any(used for _, _, used in flawed_offers(result))
    assert result.survivors == {"w0", "w1", "w2"}
    assert {name for name, each in result.workers.items() if each.reloads} == {host}


def test_a_pair_repairs_one_that_fell_behind_the_kept_updates(played):
    full = scenario.load(FOLDER / "pair-falls-apart.json")  # Smaller updates would all be kept.
    result = played(replace(load("pair-falls-apart"), update_bytes=full.update_bytes))
    assert result.survivors == {"w0", "w1"}
    assert {host for host, each in result.workers.items() if each.reloads} == {"w0"}


def test_a_pair_goes_on_if_its_only_proven_member_hangs_in_the_first_step(played):
    pause = scenario.Pause(at_ms=0, hosts=("w0",), for_ms=5000, trainer_only=True)
    assert played(replace(load("pair-falls-apart"), events=(pause,))).survivors == {"w0", "w1"}
