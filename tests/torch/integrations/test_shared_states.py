"""Whatever a tool's checkpoint holds of the program's objects, a joiner has too."""

import pytest
import torch

from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Large, Loop, Steps

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("kind", [Steps, Large])
def test_those_who_begin_a_run_take_the_founders_state(together, kind):
    def work(group, index):
        loop, steps = Loop(own := group(), [torch.ones(2)] * 40), kind()
        steps.count = 1000 * (index + 1)
        loop.accelerator.register_for_checkpointing(steps)
        loop.run(lambda loop, batch: (loop.usual(batch), steps.step(0)))
        return steps.count - own.step, own.began_afresh

    assert together(work) == [(1000, True)] * 2
