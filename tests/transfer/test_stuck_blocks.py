"""A stream that sits on a few blocks, while the donor's other streams run on."""

import pytest

from tests.transfer.links import Donor, Run, lognormal


@pytest.mark.parametrize("rtt_ms", [6, 70])
def test_stuck_blocks_come_again_alone_and_hold_the_joiner_at_no_step(rtt_ms):
    part_groups = lognormal(1_500_000_000)
    clear = Run(part_groups, [Donor(5, rtt_ms)]).finish()
    stuck = Run(part_groups, [Donor(5, rtt_ms, swallows={1000, 1001, 9000})]).finish()
    assert stuck.ledger.landed and stuck.most_lag <= clear.most_lag + 1
    assert stuck.waste <= clear.waste and stuck.now < clear.now + 0.05
