"""Each tool's small job, plain or in a swarm. All of it runs in the ranks of a `Lab`."""

import dataclasses
import importlib
import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist

from swarmfill.torch.schemes.local import stopwatch
from tests.torch.nodes import whole

ROOT, TITAN = Path(__file__).parents[3], Path(sys.prefix, "titan")
needs_titan = pytest.mark.skipif(not TITAN.exists(), reason="needs `make .venv/titan`")
TOOLS = [pytest.param("titan", marks=needs_titan), "transformers"]
BATCH = 8


def import_tools():
    os.environ["HF_HUB_OFFLINE"] = "1"
    stopwatch._OVERRUN_S = 1e9  # No trainer loses its batches because the machine is busy.
    importlib.import_module("swarmfill.torch.connectors.transformers")
    importlib.import_module("transformers.models.llama.modeling_llama")
    if TITAN.exists():
        sys.path += map(str, [TITAN, TITAN.with_name("triton"), ROOT / "examples"])
        importlib.import_module("titan_job")
        importlib.import_module("swarmfill.torch.connectors.titan")


def as_torchrun_would():
    rank, size = str(dist.get_rank()), str(dist.get_world_size())
    os.environ.update(RANK=rank, LOCAL_RANK=rank, WORLD_SIZE=size, LOCAL_WORLD_SIZE=size)
    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="0")


class Samples:
    """Lines of a text. `on_read` hears each index."""

    def __init__(self, length, on_read=id):
        text = torch.tensor(list(Path(os.__file__).read_bytes())).clamp(max=127)
        self._rows, self._on_read = text.unfold(0, 33, 7)[:length], on_read

    def __len__(self):
        return len(self._rows)

    def __getitem__(self, index):
        tokens = self._rows[index]
        self._on_read(index)
        return tokens


class Labelled(Samples):
    """Samples have different numbers of labels."""

    def __getitem__(self, index):
        labels = (tokens := super().__getitem__(index)).clone()
        labels[33 - index % 5 * 4 :] = -100
        return {"input_ids": tokens, "labels": labels}


def _data(kind, length, on_read):
    """A mixture's data sets may stand in the place of the length."""
    return length if isinstance(length, dict) else kind(length, on_read)


class Titan:
    """`logs` has the step, the loss, the norm and the rate, and `validations` the first two."""

    def __init__(self, swarm, steps, length, on_read=id, evaluate_every=0, change=id, **layout):
        import titan_job
        import torchtitan.trainer

        from swarmfill.torch.connectors import titan

        as_torchrun_would()
        config, data = titan_job.small_moe(steps, **layout), _data(Samples, length, on_read)
        config.debug.seed, config.metrics.log_freq, config.training.max_norm = 0, 1, 0.8
        config.training.mixed_precision_param = "float32"
        config.dump_folder = f"titan-{os.getpid() if not swarm else 'out'}"
        config.checkpoint.enable, self.logs, self.validations = bool(swarm), [], []
        if evaluate_every:
            config.validator.enable, config.validator.freq = True, evaluate_every
            config.validator.steps, config.validator.dataloader = 1, _in_order(Samples(BATCH))
        change(config)
        if swarm:
            self.trainer = titan.Trainer(config, data, swarm)
        else:
            config.dataloader = _in_order(data)
            self.trainer = torchtitan.trainer.Trainer(config)
        self.model, metrics = self.trainer.model_parts[0], self.trainer.metrics_processor
        metrics.log = lambda step, loss, _, norm, extra_metrics: self.logs.append(
            (step, loss, norm, extra_metrics["lr/AdamW"])
        )
        metrics.log_validation = lambda loss, step: self.validations.append((step, loss))
        torchtitan.trainer.time = SimpleNamespace(sleep=id, perf_counter=time.perf_counter)

    @property
    def evaluations(self):
        return [step for step, _ in self.validations]


def _in_order(data):
    """The configuration of a loader that gives each rank the samples that a swarm would.

    It fills a short batch up with ignored labels, where torchtitan would drop it.
    """
    from torchtitan.components.dataloader import BaseDataLoader

    class Loader(BaseDataLoader):
        @dataclasses.dataclass(kw_only=True, slots=True)
        class Config(BaseDataLoader.Config):
            infinite: bool = False

        def __init__(self, config, dp_world_size, dp_rank, local_batch_size, **_):
            self._ranks, self._rank, self._size = dp_world_size, dp_rank, local_batch_size

        def __iter__(self):
            for batch in data._rows.split(BATCH):
                first, stop = (len(batch) * (self._rank + at) // self._ranks for at in (0, 1))
                own, lacks = batch[first:stop], BATCH // self._ranks - (stop - first)
                rows = torch.cat([own, batch[first].expand(lacks, -1)])
                labels = rows[:, 1:].clone()
                labels[len(own) :] = -100
                for tokens, due in zip(
                    rows.split(self._size), labels.split(self._size), strict=True
                ):
                    positions = torch.arange(32).repeat(len(tokens), 1)
                    yield {"input": tokens[:, :-1].clone(), "positions": positions}, due

        state_dict, load_state_dict = dict, id

    return Loader.Config()


class HuggingFace:
    def __init__(self, swarm, steps, length, on_read=id, evaluate_every=0, **options):
        import transformers

        from swarmfill.torch.connectors.transformers import Trainer

        as_torchrun_would()
        transformers.set_seed(0)
        with swarm.building() if swarm else torch.device("cpu"):
            self.model = llama()
        if tensor := options.pop("tensor", 0):
            self.model, options["save_only_model"] = _in_parallel(self.model, tensor), True
        if options.get("fsdp"):
            _allow_fsdp()
        arguments = {
            "max_steps": steps,
            "per_device_train_batch_size": 2,
            "gradient_accumulation_steps": BATCH // 2 * (tensor or 1) // dist.get_world_size(),
            "learning_rate": 5e-3,
            "warmup_steps": 2,
            "max_grad_norm": 0.8,
            "logging_steps": 1,
            "save_strategy": "steps" if swarm else "no",
            "train_sampling_strategy": "sequential",
            "use_cpu": True,
        }
        if evaluate_every:
            arguments |= {"eval_strategy": "steps", "eval_steps": evaluate_every}
        args = transformers.TrainingArguments(
            "out", report_to=[], disable_tqdm=True, **arguments | options
        )
        data = {"train_dataset": _data(Labelled, length, on_read), "eval_dataset": Labelled(BATCH)}
        make, own = (Trainer, {"swarm": swarm}) if swarm else (transformers.Trainer, {})
        self.trainer = make(self.model, args, **data, **own)
        assert self.trainer.is_fsdp_enabled == ("fsdp" in options)

    @property
    def logs(self):
        found = (each for each in self.trainer.state.log_history if "loss" in each)
        return [(x["step"], x["loss"], x["grad_norm"], x["learning_rate"]) for x in found]

    @property
    def validations(self):
        found = (each for each in self.trainer.state.log_history if "eval_loss" in each)
        return [(each["step"], each["eval_loss"]) for each in found]

    evaluations = Titan.evaluations


def _allow_fsdp():
    """Accelerate would take DDP on a CPU."""
    from accelerate import DistributedType
    from accelerate.state import AcceleratorState

    def as_on_a_gpu(state, *arguments, plain=AcceleratorState.__init__, **options):
        plain(state, *arguments, **options)
        if plugin := options.get("fsdp_plugin"):
            state.distributed_type, state.fsdp_plugin = DistributedType.FSDP, plugin

    AcceleratorState.__init__ = as_on_a_gpu


def _in_parallel(model, ranks):
    """Accelerate would refuse that on a CPU."""
    from accelerate import Accelerator
    from transformers.distributed import DistributedConfig

    Accelerator.multi_device, folders = True, [f"pretrained-{os.getpid()}"]
    dist.broadcast_object_list(folders)
    model.save_pretrained(folders[0])
    dist.barrier()
    return model.from_pretrained(folders[0], distributed_config=DistributedConfig(tp_size=ranks))


def llama():
    import transformers

    sizes = {"hidden_size": 16, "intermediate_size": 32, "num_attention_heads": 2}
    config = transformers.LlamaConfig(
        vocab_size=128, num_hidden_layers=1, tie_word_embeddings=True, **sizes
    )
    return transformers.LlamaForCausalLM(config)


JOBS = {"titan": Titan, "transformers": HuggingFace}


def weights_of(model):
    return {name: whole(each) for name, each in model.state_dict().items()}
