"""An open bug of donors. The test asserts what should happen."""

import pytest
import torch

from swarmfill.torch import Replica
from swarmfill.transfer.division import root_of, whole_hashing
from swarmfill.transfer.serve.alterations import Alterations


@pytest.mark.xfail(
    reason="journal/bugs/busy-flipped-donor-gives-no-root.md", raises=AssertionError, strict=True
)
def test_a_busy_donor_shows_a_flip_in_its_optimizers_state():
    optimizer = torch.optim.Adam((model := torch.nn.Linear(2, 1)).parameters())
    model(torch.ones(2)).backward()
    optimizer.step()
    capture = Replica(model, optimizer).state.capture()
    alterations = Alterations(capture, root_of(capture), lambda: True)
    optimizer.state[model.bias]["exp_avg"].neg_()
    assert alterations.unaltered(lambda: whole_hashing(capture).run())
