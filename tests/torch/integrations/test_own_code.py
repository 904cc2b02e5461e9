"""A program's own subclass, loader or loop gets what the plain tool gives it, or is refused."""

import pytest
import torch

from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Loop

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize(("limit", "due"), [(6, 6), (11, 11), (99, 12)])
def test_a_schedule_ends_where_one_process_would_have_left_it(together, limit, due):
    def work(group, _):
        loop = Loop(group(), [torch.ones(2)] * 8)
        for _ in loop.accelerator.epochs(3, steps=limit):
            for batch in loop.loader:
                loop.usual(batch)
        return loop.scheduler.state_dict()["last_epoch"]

    assert together(work) == [due] * 2
