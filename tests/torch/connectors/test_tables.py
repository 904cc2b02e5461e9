"""A `Trainer` whose model was built without weights trains with the tables that it asked for."""

import time
from pathlib import Path

import pytest
import torch

import swarmfill
from swarmfill.errors import ConfigError
from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import Labelled, as_torchrun_would, llama
from tests.torch.nodes import hear, tell
from tests.torch.operators import hand_over

NEW = 5e5


def trainer_of(config, base, on_read=id, building=Swarm.building, steps=10_000, **options):
    import transformers

    from swarmfill.torch.connectors.transformers import Trainer

    as_torchrun_would()
    swarm, settings = (
        Swarm(1, "checkpoint", config=config, inner_steps=4, **options),
        llama().config,
    )
    settings.rope_parameters["rope_theta"] = base
    with building(swarm):
        model = transformers.LlamaForCausalLM(settings)
    own = {"max_steps": steps, "per_device_train_batch_size": 1, "disable_tqdm": True}
    args = transformers.TrainingArguments("out", use_cpu=True, report_to=[], **own)
    return Trainer(model, args, train_dataset=Labelled(64, on_read), swarm=swarm)


def base_of(config, base, options):
    """That of the table with which it takes its first step."""

    def note(*_):
        bases.append(round(float(trainer.model.model.rotary_emb.inv_freq[1] ** -4), -2))
        trainer.control.should_training_stop = True

    trainer, bases = trainer_of(config, base, **options), []
    trainer.model.register_forward_pre_hook(note)
    trainer.train()
    return bases[0]


def until_handed_over(config, options):
    def on_read(_):
        tell("trains")
        time.sleep(0.05)

    with pytest.raises(swarmfill.HandedOver):
        trainer_of(config, 1e4, on_read, **options).train()


def on_meta(swarm):
    return torch.device("meta")


def test_a_joiner_has_its_local_table_and_a_handover_takes_a_new_one(lab):
    Path("found").write_text("new")
    config, local = lab.config("a", handover_folder=lab.folder), {"local_buffers": ["*.inv_freq"]}
    founder = lab.start(1, until_handed_over, config, {})
    hear("trains")
    assert lab.run(1, base_of, lab.config("b", "a"), NEW, local | {"saves": False}) == [NEW]
    (error,) = lab.ends(
        lab.start(1, base_of, lab.config("c", "a"), NEW, local | {"building": on_meta})
    )
    assert isinstance(error, ConfigError) and "inv_freq' was built on the meta" in str(error)
    hand_over(lab.config("operator"), config.listen, "--prefer", "*inv_freq", "program")
    lab.results(founder)
    assert lab.run(1, base_of, config, NEW, {}) == [NEW]


def test_a_restore_takes_the_table_that_is_preferred(lab):
    def restoring(**options):
        Path("found").touch()
        return lab.ends(lab.start(1, base_of, lab.config("a"), NEW, options))[0]

    Path("found").write_text("new")
    assert lab.run(1, base_of, lab.config("a"), 1e4, {}) == [1e4]
    assert isinstance(restoring(), ConfigError)
    assert restoring(prefer={"*inv_freq": "program"}) == NEW
