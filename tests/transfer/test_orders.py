"""A donor's orders and pool, against a model of its state reader and of its streams."""

import itertools
import random

import pytest

from swarmfill.transfer import wire
from swarmfill.transfer.serve.orders import SinkOrders
from tests.transfer.modelled_donor import LAYOUT, SHARD, Donor, joiner


@pytest.mark.parametrize("seed", range(40))
def test_no_slot_is_written_while_it_is_needed_and_none_leaks(seed):
    dice = random.Random(seed)
    donor, accounts = Donor(dice.randint(4, 24)), [joiner() for _ in range(4)]
    outlets, answers, exact = [each.outlet for each in accounts], {}, {}

    def some():
        return tuple(dice.choices(range(8), k=dice.randrange(6)))

    for ticket in range(1500):
        donor.now, account = ticket / 50, dice.choice(accounts)
        match dice.randrange(10):
            case 0 | 1:
                step = max(0, donor.step + dice.randint(-1, 1))
                exact[ticket] = step if dice.random() < 0.6 else None
                sends = tuple((shard, 1, b"") for shard in some())
                terms = step, exact[ticket] is not None, dice.random() < 0.3
                donor.take(
                    account, ticket, some(), *terms, drops=some(), recalls=some(), sends=sends
                )
            case 2 if dice.random() < 0.2:
                donor.orders.close(account)
                accounts[accounts.index(account)] = SinkOrders(b"", account.outlet, 2, LAYOUT)
            case 3 if dice.random() < 0.5:
                donor.train()
            case 4:
                donor.listen()
            case 5:
                donor.copy(dice.randint(1, 4))
            case 6:
                account.outlet.finish(dice.randint(1, 6))
            case _:
                donor.hear(dice.randrange(6))
        for each in accounts:
            each.outlet.check()
            for told, step in each.answers.items():
                assert answers.setdefault(told, step) == step, "an answer was taken back"
                assert step is None or exact[told] in (None, step)
            for shard, hold in each.holds.items():
                step = answers.get(hold.take.terms.ticket)
                if hold.copy and hold.copy.hashes and step is not None:
                    assert SHARD.unpack(hold.copy.data) == (shard, step)
    for account, outlet in zip(accounts, outlets, strict=True):
        donor.orders.close(account)
        outlet.finish(1 << 30)
    donor.turn()
    pool = donor.pool
    assert sorted(pool._free) == list(range(pool.ready))
    assert not (pool.copies or donor.orders.busy or donor.reads or donor.orders._reads)
    assert sum(step is not None for step in answers.values()) > 10


def test_joiners_share_the_copies_of_one_step_even_after_it():
    donor, first, second = Donor(4), joiner(), joiner()
    donor.take(first, 1, range(4), exact=True, kept=True)
    donor.turn()
    donor.train()
    donor.take(second, 2, range(4), exact=True, kept=True)
    donor.turn()
    assert (first.answers, second.answers) == ({1: 0}, {2: 0})


def test_a_take_that_is_partly_shared_is_not_promised_before_the_rest_is_safe():
    donor, first, second = Donor(4), joiner(), joiner()
    donor.take(first, 1, [0], exact=True)
    donor.turn()
    donor.train()
    donor.take(second, 2, [0, 1], exact=True)
    donor.orders.settle(0)
    assert not second.answers
    donor.turn()
    assert second.answers == {2: None} and donor.pool.free == 3


@pytest.mark.parametrize("seed", range(10))
def test_no_take_starves_among_joiners_that_order_without_end(seed):
    dice, donor = random.Random(seed), Donor(400)
    waiting, shards = {joiner(): [] for _ in range(6)}, itertools.count()
    for tick in range(1500):
        donor.now = tick / 100
        for account, own in waiting.items():
            if len(own) < 3:
                count = dice.choices((3, 12, 90, 395), (40, 20, 4, 1))[0]
                own.append((tick, list(itertools.islice(shards, count))))
                donor.take(account, tick, own[-1][1])
            if held := next((left for ticket, left in own if ticket in account.answers), None):
                donor.orders.order(
                    account, wire.Order(1, LAYOUT, drops=tuple(held[:10])), donor.now
                )
                del held[:10]
            own[:] = [each for each in own if each[1]]
            assert all(tick - ticket < 800 for ticket, _ in own)
        donor.turn()
