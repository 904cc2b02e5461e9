"""An error in a step ends every worker at once. It leaves a rescue file, and the checkpoint."""

import pytest
import torch

import swarmfill
from swarmfill import checkpoint, headroom
from swarmfill.torch import Replica
from tests.torch.state.components import Box
from tests.torch.support import Net, loss_of, together
from tests.worker.rescue_files import rescue_files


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


class Scheduled:
    """Each step takes the rate off the bias. It fails at step 6, `where` it is told to."""

    def __init__(self, where=None):
        self.model, self.hooked, self._where = torch.nn.Linear(1, 1), [], where
        for each in self.model.parameters():
            torch.nn.init.zeros_(each)
        self.optimizer = Failing(self.model.parameters(), 1.0, momentum=1e-30)
        schedule = torch.optim.lr_scheduler.StepLR(self.optimizer, 4, 0.5)
        self.replica = Replica(self.model, self.optimizer, schedule, after_step=self._hook)

    def _hook(self, step):
        self.hooked.append(step)
        self.optimizer.armed = (self._where, step) == ("the step", 5)
        if (self._where, step) == ("a hook", 6):
            raise ZeroDivisionError

    def run(self, worker):
        while worker.step < 7:
            self.model.bias.sum().backward()
            worker.commit()


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("where", ["a hook", "the step"])
def test_the_run_goes_on_from_the_half_step_once_somebody_accepts_it(
    configs, tmp_path, monkeypatch, where, size
):
    def loop(index, worker):
        with pytest.raises(ZeroDivisionError):
            programs[index].run(worker)

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(headroom, "is_in_memory", lambda folder: False)
    programs, mended = [Scheduled(where) for _ in range(size)], Scheduled()
    together(configs, [each.replica for each in programs], loop)
    file, *_ = rescue_files(tmp_path)
    with pytest.raises(swarmfill.ConfigError, match="a step had failed midway"):
        swarmfill.restore(mended.replica.state, file)
    with pytest.raises(swarmfill.ConfigError, match="keep_damage"):
        checkpoint.mend([file], tmp_path / "saved")
    saved = checkpoint.mend([file], tmp_path / "saved", keep_damage=True)
    assert (swarmfill.restore(mended.replica.state, saved), mended.model.bias.item()) == (5, -5)
    with mended.replica.found(configs[0], step=5) as worker:
        mended.run(worker)
    assert (mended.hooked, mended.model.bias.item()) == ([6, 7], -6)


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
