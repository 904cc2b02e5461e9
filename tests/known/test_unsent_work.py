"""Without a sampler, steps that a sound worker still has, and that never reach the group."""

import pytest

from tests.outer.lockstep import Lockstep
from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.conftest import unhurried as unhurried
from tests.torch.schemes.parting import leavers_row
from tests.torch.schemes.plain_work import Trainer, await_reload, fall_behind, flip, once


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


@known("slow-repair-drops-the-rounds-work.md")
def test_sound_steps_outlast_a_repair_that_ends_after_their_round(configs, unhurried):
    def ends_round(stepped):
        return donor.name in stepped.contributors

    def damage():
        flip(trainer.replica._vector.params[0], trainer.replica)

    founder, trainer = Trainer(), Trainer()
    with founder.replica.found(configs[0]) as donor:
        founder.step(donor, 0.0)
        with trainer.replica.join(configs[1]) as worker:
            trainer.count(worker)
            founder.step(donor, 0.0)  # It takes up the round that is under way.
            for _ in range(3):
                trainer.step(worker)
            fall_behind(
                worker, donor.address, lambda x: donor.name in x.contributors, before=damage
            )
            founder.count(donor)
            await_reload(trainer)
            trainer.count(worker)
            trainer.count(worker)
            assert trainer.counts == once(3)
