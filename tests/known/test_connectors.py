"""Open bugs in restores and the connectors."""

import time
from types import SimpleNamespace

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch.integrations.accelerate_states import SaveStateHooks
from swarmfill.torch.integrations.averaging import Averaging
from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.integrations.pairs import tell, told
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import (
    Averaged,
    Clocked,
    Loop,
    Steps,
    fit,
    gated,
    timed_loader,
)
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


def known(entry, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{entry}.md")


@known("hung-hook-stops-shared-callbacks")
def test_a_group_with_shared_callback_state_goes_on_without_a_hung_trainer(together):
    def work(group, index):
        def turn(loop, batch):
            if index and own.step == 3:
                time.sleep(8)
                went_on.append(told("went on"))
            elif own.step >= 6:
                tell("went on")
            loop.usual(batch)

        loop, went_on = Loop(own := group(), [torch.ones(2)] * 40), []
        loop.accelerator.register_for_checkpointing(Steps())
        loop.run(turn, epochs=1)
        return went_on

    assert together(work)[1] == [True]


@known("odd-folder-name-refuses-the-joiner", ValueError)
def test_a_hook_may_need_an_unusual_name_before_the_first_save(group):
    (loop := Loop(group())).run(epochs=1)
    loop.accelerator.register_save_state_pre_hook(
        lambda *given: int(str(given[2]).split("after")[-1])
    )
    assert SaveStateHooks(loop.accelerator).state_dict()["files"] == {}


@known("timing-loader-refused", ConfigError)
def test_a_loader_may_keep_a_clock_in_the_object_that_collates(group):
    data = Clocked()
    assert fit(group(), loader=timed_loader(data, data)).seen


@known("own-averaging-hook-refuses-joiners", ConfigError)
def test_a_lone_worker_whose_average_has_its_own_hook_can_be_joined(group):
    (joiner := group()).founds = False
    own = gated(Averaged, "on_train_epoch_end", 0)()
    assert Averaging(SimpleNamespace(lightning_module=None, callbacks=[own]), joiner).options()


@known("validation-sees-the-epochs-own-update")
def test_an_average_over_epochs_is_validated_before_its_update_as_under_lightning(group):
    assert fit(group(), callback=Averaged).seen == fit(None, callback=Averaged).seen
