"""An error in `after_step` ends every worker at once, and must leave a state that can be saved."""

import pytest
import torch

import swarmfill
from swarmfill.torch import Replica
from tests.torch.support import Net, loss_of, together
from tests.torch.test_restore import Box


class Program:
    """Its hook halves the rate at every step, and at step 3 it unfreezes a layer."""

    def __init__(self, fails=None):
        self.model, self.box, self._fails = Net(0), Box(), fails
        self.model.register_buffer("temperature", torch.tensor(64.0))
        trained = [each for each in self.model.parameters() if each.requires_grad]
        self.optimizer = torch.optim.AdamW(trained, 0.1)
        options = {"after_step": self._hook, "extra": {"box": self.box}}
        self.replica = Replica(self.model, self.optimizer, **options)

    def _hook(self, step):
        self.optimizer.param_groups[0]["lr"] /= 2
        if step == 3:
            self.optimizer.add_param_group({"params": self.model.frozen.parameters()})
            self.model.frozen.requires_grad_(True)
            if self._fails:
                self._fails(self)
                raise ZeroDivisionError

    def run(self, worker):
        while worker.step < 6:
            loss_of(self.model, worker.step, 0).backward()
            worker.commit()


@pytest.mark.xfail(reason="What a hook wrote is not known.", strict=True)
def test_the_saved_run_goes_on_as_if_the_hook_had_never_raised(configs, tmp_path):
    programs, mended, sound = [Program(fails=id) for _ in "ab"], Program(), Program()

    def loop(index, worker):
        with pytest.raises(ZeroDivisionError):
            programs[index].run(worker)
        return worker.save(tmp_path / "saved")

    path, _ = together(configs, [each.replica for each in programs], loop)
    assert swarmfill.restore(mended.replica.state, path) == 3
    for program, step in (mended, 3), (sound, 0):
        with program.replica.found(configs[0], step=step) as worker:
            program.run(worker)
    assert all(map(torch.equal, mended.model.parameters(), sound.model.parameters()))


@pytest.mark.parametrize(
    "change",
    [
        lambda program: program.model.hidden.bias.detach().mul_(2),
        lambda program: next(iter(program.optimizer.state.values()))["exp_avg"].zero_(),
        lambda program: setattr(program.box, "decay", 0.1),
        lambda program: program.model.hidden.bias.data.mul_(2),
        lambda program: program.model.temperature.mul_(0.5),
    ],
    ids=["a weight", "a moment", "an extra object", "through data", "a buffer"],
)
def test_a_state_that_the_hook_left_half_changed_is_not_saved(configs, tmp_path, change):
    program = Program(fails=change)
    with program.replica.found(configs[0]) as worker:
        with pytest.raises(ZeroDivisionError):
            program.run(worker)
        with pytest.raises(swarmfill.WorkerClosed):
            worker.save(tmp_path / "saved")
