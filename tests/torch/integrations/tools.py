"""The three training tools on a small job. Without them, importing this skips the test file."""

import functools

import pytest
import torch

from swarmfill.torch.integrations.transformers import Group, Trainer

transformers, accelerate, lightning, _ = map(
    pytest.importorskip, ("transformers", "accelerate", "lightning", "schedulefree")
)

from swarmfill.torch.integrations.accelerate import Accelerator as Accelerator  # noqa: E402
from swarmfill.torch.integrations.lightning import Strategy as Strategy  # noqa: E402
from tests.torch import job  # noqa: E402
from tests.torch.support import bits  # noqa: E402

DATA = job.dataset[:24]
"""Six steps in an epoch."""


def loader_of(dataset=DATA, **options):
    return torch.utils.data.DataLoader(dataset, batch_size=2, **options)


def assert_near(model, other):
    torch.testing.assert_close(model.state_dict(), other.state_dict(), atol=1e-4, rtol=0)


def assert_same(model, other):
    assert bits(model.parameters()) == bits(other.parameters())


@pytest.fixture
def alone(configs, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda **options: Group(found=True, config=configs[0], **options)


def trainer_of(group, folder="out", dataset=DATA, **options):
    args = transformers.TrainingArguments(
        folder,
        per_device_train_batch_size=2,
        gradient_accumulation_steps=2,
        train_sampling_strategy="sequential",
        use_cpu=True,
        disable_tqdm=True,
        **{"learning_rate": 1e-2, "warmup_steps": 2, "logging_steps": 2} | options,
    )
    kind = functools.partial(Trainer, group=group) if group else transformers.Trainer
    return kind(job.build(0), args, train_dataset=dataset, eval_dataset=job.dataset[-4:])


def accelerated(group, resume=None, **length):
    make = functools.partial(Accelerator, group=group) if group else accelerate.Accelerator
    accelerator, model = make(cpu=True, gradient_accumulation_steps=2), job.build(0)
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 1e-2, 12)
    model, optimizer, loader, scheduler = accelerator.prepare(
        model, optimizer, loader_of(), scheduler
    )
    if resume:
        accelerator.load_state(resume)
    for _ in accelerator.epochs(**length) if group else range(2):
        for batch in loader:
            with accelerator.accumulate(model):
                accelerator.backward(model(**batch).loss)
                if accelerator.sync_gradients:
                    accelerator.clip_grad_norm_(model.parameters(), 0.5)
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            if group and accelerator.sync_gradients and group.step == 4 and group.leads:
                accelerator.save_state("saved")
    return model


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model, self.seen = job.build(0), []

    def training_step(self, batch, batch_idx):
        self.seen.append(("train", self.current_epoch, self.global_step, batch_idx))
        return self.model(**batch).loss

    def validation_step(self, batch):
        self.seen.append(("validate", self.current_epoch, self.global_step))

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=1e-2)
        each_step = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        each_epoch = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        return [optimizer], [each_epoch, {"scheduler": each_step, "interval": "step"}]


def fitted(group, folder, resume=None, module=None, every=4, **options):
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, save_top_k=-1, every_n_train_steps=every
    )
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy=Strategy(group) if group else "auto",
        accumulate_grad_batches=2,
        gradient_clip_val=0.5,
        callbacks=[saving],
        logger=False,
        enable_progress_bar=False,
        **options,
    )
    trainer.fit(module := module or Module(), loader_of(), loader_of(DATA[:2]), ckpt_path=resume)
    return module
