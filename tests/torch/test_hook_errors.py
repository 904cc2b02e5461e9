"""An error in `after_step` ends every worker at once, and the last checkpoint stands."""

import pytest
import torch

import swarmfill
from swarmfill.torch import Replica
from tests.torch.state.components import Box
from tests.torch.support import Net, loss_of, together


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

    def run(self, worker, total=6):
        while worker.step < total:
            loss_of(self.model, worker.step, 0).backward()
            worker.commit()


def test_the_saved_run_goes_on_as_if_the_hook_had_never_raised(configs, tmp_path):
    """From its last checkpoint, as under the plain `Trainer` below."""
    programs, mended, sound = [Program(fails=id) for _ in "ab"], Program(), Program()
    path = tmp_path / "saved"

    def loop(index, worker):
        programs[index].run(worker, 2)
        if not index:
            worker.save(path)
        with pytest.raises(ZeroDivisionError):
            programs[index].run(worker)
        with pytest.raises(swarmfill.WorkerClosed):
            worker.save(path)

    together(configs, [each.replica for each in programs], loop)
    assert swarmfill.restore(mended.replica.state, path) == 2
    for program, step in (mended, 2), (sound, 0):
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


class Failing(torch.optim.SGD):
    """Once `armed`, it raises when it has written the weights."""

    armed = False

    def step(self, closure=None):
        super().step()
        if self.armed:
            raise ZeroDivisionError


def test_an_error_in_the_middle_of_a_step_leaves_the_last_checkpoint_whole(configs, tmp_path):
    model, path = torch.nn.Linear(1, 1), tmp_path / "saved"
    replica = Replica(model, optimizer := Failing(model.parameters(), 0.5))
    with replica.found(configs[0]) as worker:
        before, optimizer.armed = worker.save(path).read_bytes(), True
        model.bias.sum().backward()
        with pytest.raises(ZeroDivisionError):
            worker.commit()
        with pytest.raises(swarmfill.WorkerClosed):
            worker.save(path)
    assert path.read_bytes() == before


@pytest.mark.parametrize("where", ["a hook", "the step"])
def test_the_plain_trainer_also_keeps_only_its_last_checkpoint(tmp_path, where):
    transformers = pytest.importorskip("transformers")

    class Model(torch.nn.Linear):
        def forward(self, x):
            return {"loss": super().forward(x).square().mean()}

    class Hook(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            optimizer.armed = where == "the step" and state.global_step == 2
            if state.global_step == 3:
                raise ZeroDivisionError

    optimizer = Failing((model := Model(2, 1)).parameters(), 0.1)
    options = {"max_steps": 4, "save_steps": 2, "report_to": [], "use_cpu": True}
    trainer = transformers.Trainer(
        model,
        transformers.TrainingArguments(str(tmp_path), **options),
        train_dataset=[{"x": torch.ones(2)}] * 8,
        callbacks=[Hook()],
        optimizers=(optimizer, None),
    )
    with pytest.raises(ZeroDivisionError):
        trainer.train()
    assert [each.name for each in tmp_path.iterdir()] == ["checkpoint-2"]
