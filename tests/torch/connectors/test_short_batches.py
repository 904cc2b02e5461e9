"""A short batch, a filler and a batch that is dealt again count as any other does."""

import collections
import contextlib
import signal
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.distributed.tensor import distribute_tensor

from swarmfill import Source
from swarmfill.torch.connectors import Swarm
from swarmfill.torch.schemes.local.inner import Inner
from tests.torch.connectors.tools import (
    BATCH,
    HuggingFace,
    Samples,
    Titan,
    as_torchrun_would,
    needs_titan,
    weights_of,
)


def fewer_than_ranks(config):
    """Each rank has room for one sample, and the epoch ends on a batch of two."""

    def change(settings):
        settings.training.local_batch_size = 1 if dist.get_world_size() > 1 else 3
        settings.training.global_batch_size, settings.checkpoint.enable = 3, False
        for layer in settings.model_spec.model.layers[1:]:
            layer.moe.load_balance_coeff = None  # It would count the filling's tokens.

    sources = {"data": Source(5, epochs=1)}
    swarm = Swarm(1, "checkpoint", config=config, sources=sources, shuffle=False, inner_steps=50)
    job, dice = Titan(swarm, 2, {"data": Samples(5)}, change=change), torch.Generator()
    for param in job.model.parameters():  # torchtitan's own depend on the number of ranks.
        values = torch.randn(param.shape, generator=dice) / 4
        param.detach().copy_(distribute_tensor(values, param.device_mesh, param.placements))
    job.trainer.train()
    return job.logs, swarm.worker.tokens_used


@needs_titan
def test_torchtitan_trains_on_all_of_a_batch_that_has_fewer_samples_than_ranks(lab):
    found = []
    for ranks in (1, 3):
        Path("found").write_text("new")
        found.append(lab.run(ranks, fewer_than_ranks, lab.config("a"))[0])
        Path("checkpoint").unlink()
    np.testing.assert_allclose(found[1][0], found[0][0], rtol=2e-4)
    assert found[0][1] == found[1][1] == 5 * 32


def own_loss(config):
    """What each microbatch's loss saw. The first rank lacks one in the step after an evaluation."""

    def loss_of(outputs, labels, num_items_in_batch):
        seen.append((job.model.training, job.trainer.accelerator.sync_gradients))
        logits, labels = outputs.logits[:, :-1].flatten(0, 1), labels[:, 1:].flatten()
        total = torch.nn.functional.cross_entropy(logits, labels, reduction="sum")
        return total / num_items_in_batch

    seen, swarm = [], Swarm(1, "checkpoint", config=config)
    job = HuggingFace(swarm, -1, BATCH + 5, evaluate_every=1, num_train_epochs=1)
    job.trainer.compute_loss_func = loss_of
    job.trainer.train()
    return seen


def test_a_filler_takes_the_path_of_the_other_ranks_microbatch(lab):
    Path("found").write_text("new")
    first, second = lab.run(2, own_loss, lab.config("a"))
    assert first == second and [syncs for trains, syncs in first if trains] == [False, True] * 2


class Marks(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.marks, self.sizes = torch.nn.Parameter(torch.zeros(64)), collections.Counter()

    def forward(self, features):
        self.sizes[len(features)] += 1
        return {"loss": -self.marks[features].mean()}


def unlabelled(config):
    import transformers

    from swarmfill.torch.connectors.transformers import Trainer

    as_torchrun_would()
    sizes = {"per_device_train_batch_size": 4, "gradient_accumulation_steps": 2}
    options = {"num_train_epochs": 1, "dataloader_drop_last": True, "use_cpu": True, **sizes}
    args = transformers.TrainingArguments("out", report_to=[], disable_tqdm=True, **options)
    swarm, data = Swarm(1, "checkpoint", config=config), [{"features": x} for x in range(22)]
    Trainer(model := Marks(), args, train_dataset=data, swarm=swarm).train()
    return swarm.worker.tokens_used, model.sizes


def test_a_batch_with_no_labels_weighs_by_its_samples_and_drop_last_keeps_its_shape(lab):
    Path("found").write_text("new")
    assert lab.run(1, unlabelled, lab.config("a")) == [(22, {4: 6})]


def with_muon(config, stop_at):
    """For each step, those of Muon's matrices that had no gradient, and those that stayed still."""
    import titan_job
    from torchtitan.components.optimizer import OptimizersContainer, ParamGroupConfig
    from torchtitan.distributed.flex_shard import BucketConfig, ComputeLayout, Owned, dist_muon

    # It wants a GPU.
    dist_muon.DistMuon._validate_parameter_storage = lambda _: torch.device("cpu")
    torch.Tensor.record_stream = titan_job.nothing
    names = tuple(f"layers.{at}.attention.{name}.weight" for at in (0, 1) for name in ("wq", "wo"))

    def change(settings):
        rule = {"optimizer_name": "DistMuon", "optimizer_kwargs": {"lr": 5e-3, "foreach": False}}
        owned = ComputeLayout(shardings_by_mesh_axis={"fsdp": Owned()})
        layouts = {
            "bucket_configs": (BucketConfig(name="attention", patterns=names),),
            "compute_sharding_by_fqn": dict.fromkeys(names, owned),
        }
        muon = ParamGroupConfig(pattern=r"attention\.w[qo]\.weight$", **rule)
        settings.optimizer = OptimizersContainer.Config(
            implementation="foreach",
            param_groups=[muon, *settings.optimizer.param_groups],
            optimizer_factory_kwargs_by_name={"DistMuon": layouts},
        )

    def on_read(index):
        if index // BATCH == stop_at:
            signal.raise_signal(signal.SIGTERM)

    def inner_step(*arguments):
        before = weights_of(job.model)
        result = step(*arguments)
        after = weights_of(job.model)
        steps.append((zeroed[-1], {name for name in names if before[name] == after[name]}))
        return result

    def note_zeros(muon, *_):
        params = dict(job.model.named_parameters())
        zeroed.append({name for name in names if not params[name].grad.full_tensor().any()})

    step, Inner.step, steps, zeroed = Inner.step, inner_step, [], []
    swarm = Swarm(1, "checkpoint", config=config, shuffle=False, inner_steps=8, parts=8)
    job = Titan(swarm, 14, 14 * BATCH, on_read, change=change)
    job.trainer.optimizers.optimizers[0].register_step_pre_hook(note_zeros)
    with pytest.raises(SystemExit) if stop_at else contextlib.nullcontext():
        job.trainer.train()
    return steps, swarm.worker.tokens_used


@needs_titan
def test_muon_leaves_alone_the_parts_that_a_batch_has_reached_already(lab):
    Path("found").write_text("new")
    lab.run(1, with_muon, lab.config("a"), 10)
    Path("found").touch()
    steps, tokens = lab.run(1, with_muon, lab.config("a"), None)[0]
    assert all(zeros == still for zeros, still in steps) and tokens == 14 * BATCH * 32
    assert any(zeros for zeros, _ in steps) and not steps[-1][0]
