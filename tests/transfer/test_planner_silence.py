"""The planner after a time in which nothing came, as when the joiner's link was cut."""

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.bulk.flow import Flow, Intake, Reading
from swarmfill.transfer.fetch.steps import Position, held_up_at
from tests.transfer.links import Donor, Run


def test_silence_holds_no_donor_to_a_trickle():
    donors = [Donor(0.2, 2, swallows=set(range(200, 10_000))) for _ in range(3)]
    run = Run([25_000_000] * 4, donors).finish(3)
    flows = [each.flow for each in run.planner.donors.values()]
    ceiling = run.planner._intake.ceiling
    assert min(ceiling, *(each.told.rate for each in flows)) > 4 * BLOCK_BYTES


def test_donors_do_not_rest_while_only_an_empty_peer_is_left():
    part_groups = [1_000_000] * 10
    everything = frozenset(range(len(Run(part_groups, []).shape.sizes)))
    run = Run(part_groups, [Donor(0.2, 2), Donor(0.2, 2, lacking=everything)]).finish(0.05)
    run.planner.donors["w0"].rests_until = 30
    assert run.finish(10).ledger.landed


def flow_that_stops():
    flow = Flow(Reading(0.001, 4, 0), Intake())
    for tick in range(20):
        flow.observe(tick / 100, Reading(0.001, 4, tick << 20), busy=True)
    return flow


def test_a_joiner_that_keeps_losing_its_core_still_notices_silence():
    flow, now = flow_that_stops(), 0.2
    for gap_s in ([0.01] * 10 + [0.1]) * 5:
        flow.observe(now := now + gap_s, flow.reading, busy=True)
    assert flow.mute


def test_its_own_pause_is_not_the_donors_silence():
    flow = flow_that_stops()
    flow.observe(10.0, flow.reading, busy=True)
    assert not flow.mute


def test_donors_that_have_all_stopped_behind_the_joiner_are_not_tried_in_turn():
    """The joiner has an update that they lack, as when the only voter is cut off from them."""
    run = Run([250_000] * 40, [Donor(0.02, 2, waits_at=0.0) for _ in range(4)]).finish(0.2)
    run.ledger.step += 1
    run.finish(5)
    assert max(run.planner._restarts.values(), default=0) < 5


def test_a_part_group_may_have_been_begun_any_number_of_times():
    assert held_up_at(0.1, [Position(3, 0.0, 0.4, 4)], tries=5000) is None
