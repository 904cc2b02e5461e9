"""A model that `from_pretrained` has sharded trains as under the plain `Trainer`."""

from pathlib import Path

import numpy as np
import pytest
import torch

from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import BATCH, Labelled, as_torchrun_would, llama, weights_of


def save_pretrained():
    llama().save_pretrained("pretrained")


def trained(config, layout, has_adapters):
    """The losses and norms, and the weights before any sync. The plain tool has no `config`."""
    import peft
    import transformers
    from accelerate import Accelerator
    from transformers.distributed import DistributedConfig

    from swarmfill.torch.connectors.transformers import Trainer

    class Noting(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            weights.update(weights_of(model))

    as_torchrun_would()
    Accelerator.multi_device = True  # It would refuse tensor parallelism on a CPU.
    transformers.set_seed(torch.distributed.get_rank())
    model, weights = transformers.LlamaForCausalLM, {}
    model = model.from_pretrained("pretrained", distributed_config=DistributedConfig(**layout))
    if has_adapters:
        model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["v_proj"]))
    args = transformers.TrainingArguments(
        "out",
        max_steps=4,
        per_device_train_batch_size=1,
        gradient_accumulation_steps=2,
        learning_rate=5e-3,
        logging_steps=1,
        train_sampling_strategy="sequential",
        save_strategy="no",
        save_only_model=True,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
    )
    terms = {"inner_steps": 50, "parts": 1, "precision": torch.float32}
    own = config and {"swarm": Swarm(1, "checkpoint", config=config, **terms)}
    make = Trainer if config else transformers.Trainer
    trainer = make(model, args, train_dataset=Labelled(4 * BATCH), callbacks=[Noting], **own or {})
    trainer.train()
    return [(x["loss"], x["grad_norm"]) for x in trainer.state.log_history if "loss" in x], weights


@pytest.mark.parametrize(
    ("ranks", "layout", "has_adapters"),
    [
        (4, {"dp_replicate_size": 2, "fsdp_size": 2}, False),
        (4, {"tp_size": 2, "fsdp_size": 2}, False),
        (2, {"fsdp_size": 2}, True),
    ],
    ids=str,
)
def test_it_takes_the_plain_tools_steps(lab, ranks, layout, has_adapters):
    Path("found").write_text("new")
    lab.run(1, save_pretrained)
    due_logs, due_weights = lab.run(ranks, trained, None, layout, has_adapters)[0]
    for logs, weights in lab.run(ranks, trained, lab.config("a"), layout, has_adapters):
        np.testing.assert_allclose(logs, due_logs, rtol=2e-4)
        for name, due in due_weights.items():
            np.testing.assert_allclose(weights[name], due, atol=2e-4, err_msg=name)
