"""No sample that may be fatal is in all workers' hands at once."""

import pytest

from swarmfill import Sampler, Source
from swarmfill.data.lending import Lender
from tests.data.fleets import Fleet
from tests.data.updates import step_of, update

NAMES = "l/a", "l/b", "l/c"


def held_by_all(fleet):
    order, leases = fleet.sampler.order, map(fleet.lender.lease, fleet.names)
    return set.intersection(*({*()}.union(*map(order.samples, each.spans)) for each in leases))


def require_apart(fleet, steps):
    """Gives whether all have held a sample that one had trained on."""
    has_shared, shown = False, fleet.sampler.order.named
    for _ in range(steps):
        fleet.play(lambda *_: None)
        tried = {f"{name}[{at}]" if name != "data" else f"[{at}]" for name, _, at in fleet.seen}
        assert {shown([each]) for each in held_by_all(fleet)} <= tried
        has_shared |= bool(held_by_all(fleet))
    return has_shared


def test_a_pair_is_never_lent_one_sample_at_once():
    lender = Lender(sampler := Sampler(40, 4, epochs=3))
    lender.lend(update(2, [0, 1]), "ab", 8, 8)
    held = [
        {index for span in lender.lease(name).spans for index in sampler.order.samples(span)}
        for name in "ab"
    ]
    assert not held[0] & held[1]


@pytest.mark.parametrize("workers", [2, 3])
@pytest.mark.parametrize(("length", "block"), [(24, 1), (101, 1), (400, 1), (400, 10)])
@pytest.mark.parametrize("is_mixture", [False, True])
def test_whatever_the_data_and_each_epoch_is_still_whole(workers, length, block, is_mixture):
    data = (
        {"web": Source(1000, weight=1, epochs=1), "wiki": Source(length, weight=1)}
        if is_mixture
        else length
    )
    fleet = Fleet(Sampler(data, 4, epochs=8, block=block), NAMES[:workers])
    assert require_apart(fleet, 150) or length > 24
    assert fleet.finish() == (8 * length + 1000 * is_mixture, 0, 0)


def test_nor_is_a_joiner_lent_what_a_lone_founder_holds_for_several_epochs():
    fleet = Fleet(Sampler(40, 4, epochs=None), NAMES[:1])
    fleet.play(lambda *_: None)
    fleet.names.append(NAMES[1])
    assert require_apart(fleet, 30)


def test_nor_are_both_lent_what_a_restore_has_added():
    fleet = Fleet(Sampler(40, 4, epochs=None), NAMES[:2], held=4)
    require_apart(fleet, 23)
    later = fleet.restored(Sampler(80, 4, epochs=None, appended=True), NAMES[:2])
    later.held = 20
    assert require_apart(later, 40)


def test_a_pair_that_goes_by_rank_gets_no_sample_twice_in_the_step_that_ends_the_first_epoch():
    for seed in range(20):
        sampler, tried = Sampler(12, 4, epochs=2, seed=seed), set()
        for step in range(4):
            first, second = ({*sampler.batch(rank, 2)} for rank in range(2))
            assert first & second <= tried
            tried |= first | second
            sampler.advance(step_of(step, "ab"))
        assert sampler.done
