"""The simulator's donors keep parts packed, as real ones with memory to spare do."""

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.transfer.serve.stock import Stock
from tests.lab.simulator.rolling import get_in, rolling_group
from tests.lab.simulator.staging import assert_needs_its_rule, take_steps


def stocked_donors_serve_joiners():
    world, served, has = rolling_group(claim="exact"), [], Stock.has
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Stock, "has", lambda *given: served.append(has(*given)) or served[-1])
        for number in range(3, 9):
            take_steps(world, 5)
            get_in(world, joiner := world.join(Host(f"w{number}")))
            assert joiner.life.pulls == 1
    assert sum(served) > 10, "too little came from a stock"


def keep_stale_copies(stock, step, versions):
    for part_group, (_, copies) in stock._parts.items():
        version = versions.of(b"parts", part_group, step)
        stock.pool.copies.setdefault((b"parts", version), {}).update((x.shard, x) for x in copies)


def test_a_stocked_part_is_sent_only_until_an_update_writes_it():
    assert_needs_its_rule(stocked_donors_serve_joiners, Stock, "follow", keep_stale_copies)
