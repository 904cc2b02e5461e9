"""Limits of the tools' checkpoint folders."""

import os

import pytest

from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.integrations.pairs import hooks
from tests.torch.integrations.tools import alone as alone
from tests.torch.integrations.tools import trainer_of


def known(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{entry}.md")


@known("made-up-checkpoint-cannot-be-called-off")
@pytest.mark.filterwarnings("ignore")
def test_a_callback_that_calls_off_every_checkpoint_gets_none(alone):
    def lose_the_writer(step, _):
        if step == 3:
            trainer._due = trainer.group.stamp._replace(step=2, writer="another")
            trainer._orphaned = True

    def call_off(_, control):
        control.should_save = False

    trainer = trainer_of(alone(), max_steps=4, eval_strategy="steps", eval_steps=2, save_steps=2)
    trainer.add_callback(hooks(on_evaluate=call_off, on_step_end=lose_the_writer))
    trainer.train()
    assert not os.listdir("out")
