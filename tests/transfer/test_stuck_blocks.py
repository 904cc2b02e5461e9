"""A stream that sits on a few blocks, while the donor's other streams run on."""

import pytest

from tests.transfer.links import Donor, Path, Run, lognormal


@pytest.mark.parametrize("rtt_ms", [6, 70])
def test_stuck_blocks_come_again_alone_and_hold_the_joiner_at_no_step(rtt_ms):
    part_groups = lognormal(1_500_000_000)
    clear = Run(part_groups, [Donor(5, rtt_ms)]).finish()
    stuck = Run(part_groups, [Donor(5, rtt_ms, swallows={1000, 1001, 9000})]).finish()
    assert stuck.ledger.landed and stuck.most_lag <= clear.most_lag + 1
    assert stuck.waste <= clear.waste and stuck.now < clear.now + 0.05


def test_blocks_that_the_joiner_has_yet_to_read_do_not_come_again(monkeypatch):
    arrive, offer, unread_s = Path.arrive, Path.offer, 0.2

    def arrive_late(path, shard, version, step, block, size):
        label = shard, version, step, block, size
        path.run.later(unread_s * (block % 16 == 0), arrive, path, *label)

    def offer_unread(path, now):
        made = offer(path, now)
        return made._replace(reading=made.reading._replace(unread_s=unread_s))

    monkeypatch.setattr(Path, "arrive", arrive_late)
    monkeypatch.setattr(Path, "offer", offer_unread)
    run = Run(lognormal(1_500_000_000), [Donor(5, 6)]).finish()
    assert run.ledger.landed and run.waste == 0
