"""Without a sampler, steps that a sound worker still has, and that never reach the group."""

import pytest

from tests.outer.lockstep import Lockstep
from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.schemes.parting import leavers_row


def known(entry):
    return pytest.mark.xfail(reason=f"journal/bugs/{entry}", strict=False, raises=AssertionError)


@known("absent-workers-steps-miss-a-handover.md")
def test_the_steps_of_a_worker_that_is_away_for_a_whole_drain_reach_the_next_run():
    group = Lockstep(None, "abc")
    for _ in range(8):
        group.sync()
    trained, group.drains = group.players["c"].trained, group.step
    for _ in range(12):
        group.sync(paused="c", absent="c")
    group.start_again(None, "abc")
    for _ in range(12):
        group.sync()
    assert not trained & ~group.in_every_weight()


@known("leaver-keeps-its-steps.md")
@pytest.mark.parametrize("scheme", ["diloco", "streaming"])
def test_a_leavers_steps_reach_every_part(configs, scheme):
    assert leavers_row(configs, scheme, lambda _: None).min() > 0.1
