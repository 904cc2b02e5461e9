"""Open bugs in restores and the connectors."""

import time

import pytest
import torch

from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.integrations.pairs import tell, told
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Loop, Steps


def known(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{entry}.md")


@known("hung-trainer-stops-shared-callbacks")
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
