"""An error in `after_step` ends every worker at once, and must leave a state that can be saved."""

import pytest
import torch
import torch.distributed as dist

import swarmfill
from swarmfill.torch import Replica
from tests.torch.nodes import Job
from tests.torch.support import Net, loss_of, together
from tests.torch.test_restore import Box


class Program:
    """Its hook halves the rate at every step, and at step 3 it unfreezes a layer."""

    def __init__(self, fails=None):
        self.model, self.box, self._fails = Net(0), Box(), fails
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
    ],
    ids=["a weight", "a moment", "an extra object"],
)
def test_a_state_that_the_hook_left_half_changed_is_not_saved(configs, tmp_path, change):
    program = Program(fails=change)
    with program.replica.found(configs[0]) as worker:
        with pytest.raises(ZeroDivisionError):
            program.run(worker)
        with pytest.raises(swarmfill.WorkerClosed):
            worker.save(tmp_path / "saved")


def on_ranks(config, path, kind):
    def hook(step):
        job.optimizer.param_groups[0]["weight_decay"] = step / 10
        if step == fails_at:
            raise ZeroDivisionError

    job, fails_at = Job("replica", kind, after_step=hook), 2
    with job.replica.found(config) as worker:
        job.step(worker)
        with pytest.raises((ZeroDivisionError, swarmfill.WorkerClosed)):
            job.step(worker)
        if not dist.get_rank():
            worker.save(path)
    dist.barrier()
    job, fails_at = Job("replica", kind, after_step=hook), None
    with job.replica.found(config, step=swarmfill.restore(job.replica.state, path)) as worker:
        return worker.step, job.optimizer.param_groups[0]["weight_decay"]


@pytest.mark.parametrize("kind", ["fsdp", "ddp"])
def test_rank_0_can_save_and_every_rank_gets_what_the_hook_then_does(lab, kind):
    assert lab.run(2, on_ranks, lab.config("a"), lab.folder / "saved", kind) == [(2, 0.2)] * 2
