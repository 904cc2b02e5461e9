"""Users' trainers, modules and callbacks, which several tests of the tools run."""

import functools
from pathlib import Path

import pytest
import torch

from tests.torch.integrations.tools import (
    DATA,
    Accelerator,
    Module,
    Strategy,
    accelerate,
    lightning,
    loader_of,
    transformers,
)

callbacks = lightning.pytorch.callbacks


@pytest.fixture
def group(alone):
    made = []
    yield lambda **options: made.append(alone(**options)) or made[-1]
    for each in made:
        each.close()


def write_beside(folder, step):
    (home := Path(folder).parent / "heads").mkdir(exist_ok=True)
    (home / str(step)).touch()
    with (home.parent / "log").open("a") as file:
        file.write(str(step))


def saving_with(own, hook, name="step{}"):
    def turn(loop, batch):
        loop.usual(batch)
        if own.step <= 3:
            loop.accelerator.save_state(name and f"checkpoints/{name.format(own.step)}")

    loop = Loop(own)
    loop.accelerator.project_configuration.set_directories(".")
    loop.accelerator.project_configuration.automatic_checkpoint_naming = not name
    loop.accelerator.register_save_state_pre_hook(lambda _, __, folder: hook(Path(folder)))
    loop.run(turn)


def fill(folder, count):
    Path(folder).mkdir(parents=True, exist_ok=True)
    for at in range(count):
        Path(folder, str(at)).touch()


class Steps:
    count = 0

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"]

    def step(self, _):
        self.count += 1


class Counting(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    def __init__(self):
        self.begun = self.ended = 0

    def on_step_begin(self, args, state, control, **_):
        self.begun += 1

    def on_step_end(self, args, state, control, **_):
        self.ended += 1

    def state(self):
        return {"args": {}, "attributes": vars(self).copy()}


class Large(Steps):
    def state_dict(self):
        return {"count": self.count, "average": torch.zeros(1000)}


class Loop:
    """Two models, each with an optimizer. `turn` is the body of the loop."""

    def __init__(self, group, data=None, loading=(), **options):
        make = functools.partial(Accelerator, group=group) if group else accelerate.Accelerator
        self.group, self.accelerator = group, make(cpu=True, **options)
        accelerate.utils.set_seed(0)
        self.models = torch.nn.ModuleList(torch.nn.Linear(2, 2) for _ in range(2))
        optimizers = [torch.optim.SGD(each.parameters(), 0.1, 0.5) for each in self.models]
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizers[0], 0.9)
        loader = loader_of(data or list(torch.randn(13, 2)), **dict(loading))
        *_, self.first, self.second, self.loader, self.scheduler = self.accelerator.prepare(
            *self.models, *optimizers, loader, scheduler
        )

    def backward(self, batch):
        self.accelerator.backward(self.models[1](self.models[0](batch)).square().mean())

    def step(self):
        for each in (self.first, self.second, self.scheduler):
            each.step()
        for each in (self.first, self.second):
            each.zero_grad()

    def usual(self, batch):
        self.backward(batch)
        self.step()

    def run(self, turn=usual, epochs=2):
        for _ in self.accelerator.epochs(epochs) if self.group else range(epochs):
            for index, batch in enumerate(self.loader):
                self.index = index
                if turn(self, batch) == "break":
                    break
        return self.models


def clips_by_value(loop, batch):
    loop.backward(batch)
    loop.accelerator.clip_grad_value_(loop.models.parameters(), 0.01)
    loop.step()


def saves(loop, batch):
    loop.usual(batch)
    loop.accelerator.save_state()


def numbering(limit):
    project = accelerate.utils.ProjectConfiguration
    return {"project_config": project("out", automatic_checkpoint_naming=True, total_limit=limit)}


class Judged(Module):
    def validation_step(self, batch):
        super().validation_step(batch)
        self.log("loss", loss := self.model(**batch).loss)
        self.seen.append(round(loss.item(), 2))

    def on_train_epoch_start(self):
        self.seen.append(len(self.trainer.train_dataloader.dataset))


def lightning_trainer(group, **options):
    usual = {"max_epochs": 3, "accumulate_grad_batches": 2, "enable_checkpointing": False}
    quiet = {"logger": False, "enable_progress_bar": False, "enable_model_summary": False}
    strategy = Strategy(group) if group else "auto"
    return lightning.Trainer(accelerator="cpu", strategy=strategy, **quiet | usual | options)


def fit(group, module=Judged, loader=None, resume=None, callback=None, **options):
    trainer = lightning_trainer(group, callbacks=callback and callback(), **options)
    trainer.fit(module := module(), loader or loader_of(), loader_of(DATA[:2]), ckpt_path=resume)
    return module


def gated(kind, hook, first):
    def late(self, trainer, *rest):
        if trainer.current_epoch >= first:
            getattr(kind, hook)(self, trainer, *rest)

    return type("Late", (kind,), {hook: late})


class Averaged(callbacks.WeightAveraging):
    def should_update(self, step_idx=None, epoch_idx=None):
        return epoch_idx is not None


def with_weights_by_hooks(loop, then=lambda: None):
    def save(models, weights, folder):
        torch.save([weights.pop(0) for _ in models], Path(folder, "own.pt"))
        then()

    def load(models, folder):
        for state in torch.load(Path(folder, "own.pt")):
            models.pop(0).load_state_dict(state)

    loop.accelerator.register_save_state_pre_hook(save)
    loop.accelerator.register_load_state_pre_hook(load)
    return loop


class Clocked:
    waited_s = 0.0

    def collate(self, rows):
        return torch.utils.data.default_collate(rows)


def timed_loader(data, clock):
    """It counts its waits in `clock`, and `data` collates."""

    class Timed(torch.utils.data.DataLoader):
        def __iter__(self):
            for batch in super().__iter__():
                clock.waited_s += 0.01
                yield batch

    return Timed(DATA, 2, collate_fn=data.collate)


class Unreadable(list):
    def __getitem__(self, index):
        if index == 5:
            raise OSError("damaged")
        return super().__getitem__(index)
