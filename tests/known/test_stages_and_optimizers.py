"""Open bugs in the DiLoCos' guards: one refuses too little, and one too much."""

import pytest
import torch

from swarmfill import ConfigError, UnsupportedValue
from swarmfill.torch import Replica, StreamingDiLoCo
from swarmfill.torch.schemes.local.undoing import UndoWatch
from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.schemes.stages import Program


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/edited-stage-counts-twice.md"
)
def test_edited_weights_are_refused_also_beside_an_unused_parameter(configs):
    program = Program()
    program.model[0] = torch.nn.Parameter(torch.arange(1.0, 9.0))
    with (first := program.adapter(StreamingDiLoCo, first=0)).found(configs[0]) as worker:
        program.train(worker, 30)
    first.synced()
    program.model[1].data.mul_(0.9)
    with pytest.raises(ConfigError, match="the model has been changed since its worker left"):
        program.adapter(Replica, probe=False).found(configs[0]).close()


@pytest.mark.xfail(
    strict=True, raises=UnsupportedValue, reason="journal/bugs/sound-sgd-is-refused.md"
)
def test_a_gradient_that_points_back_to_a_workers_own_optimum_is_no_hidden_state():
    param = torch.zeros(16, requires_grad=True)
    watch = UndoWatch(optimizer := torch.optim.SGD([param], lr=0.8))
    for _ in range(6):
        for _ in range(10):
            param.grad = param.detach().clone()
            with torch.no_grad(), watch.watching_a_step():
                optimizer.step()
        with torch.no_grad():
            watch.before_write(param)
            param += 1
            watch.after_writes()
