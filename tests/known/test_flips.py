"""Known bugs of flipped bits. Each test asserts what should happen."""

import pytest

from swarmfill import NotReproducible
from tests.outer.flipping import LARGE, MOMENTUM, PARTS
from tests.outer.workers import entered
from tests.torch.conftest import lab, one_thread, parent_of_ranks  # noqa: F401


def damaged_in_one_part(config, ahead):
    """Says whether it went on. Both bits flip at the same step of the group."""
    trainer, worker = entered(config, LARGE, 2)
    core, commit = worker.core, worker.core.commit

    def flipping(*arguments, **options):
        if core.step == 2 * PARTS:
            core.commit = commit
            trainer.flip(MOMENTUM, ahead)
            trainer.synced.seals.verify()
        return commit(*arguments, **options)

    core.commit = flipping
    try:
        with worker:
            trainer.run(worker, 8 * PARTS)
    except NotReproducible:
        return False
    trainer.assert_untouched()
    return True


@pytest.mark.xfail(reason="A damaged worker serves no part.", raises=AssertionError, strict=True)
def test_a_pair_with_flips_in_different_parts_repairs_itself(lab):  # noqa: F811
    first = lab.start(1, damaged_in_one_part, lab.config("a"), 1)
    second = lab.start(1, damaged_in_one_part, lab.config("b", "a"), 2)
    assert lab.results(first) + lab.results(second) == [True, True]
