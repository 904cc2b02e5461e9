"""What a founder notes for `swarmfill export`, which has the checkpoint but not the program."""

from __future__ import annotations

import copy
import json
import logging
import sys
import warnings
from collections.abc import Mapping
from typing import Any

import torch

from swarmfill.torch.compat.wrappers import layers
from swarmfill.torch.state.names import modules_of, peeled

log = logging.getLogger(__name__)

NOTE = "export"
CONFIGURATION, GENERATION = "config.json", "generation_config.json"
ADAPTER_CONFIGURATION = "adapter_config.json"
_PEFT_PREFIX = "base_model.model."


def notes_of(model: torch.nn.Module, optimizers: Mapping[str, Any]) -> dict[str, str]:
    """In JSON: the files that `save_pretrained` writes beside the weights, and how to make those.

    `adapter` has the model's name for each tensor of a PEFT adapter. `momentum` is that of each
    schedule-free wrapper, whose state dict lacks it. With `files` as None, a `config.json` in the
    folder is the program's own.
    """
    model = peeled(model)[-1]
    config = getattr(model, "config", None)
    of_hugging_face = hasattr(config, "to_json_string")
    note: dict[str, Any] = {"files": {} if of_hugging_face else None, "adapter": {}}
    note["momentum"] = {
        name: layer.momentum
        for name, optimizer in optimizers.items()
        for layer in layers(optimizer)
        if isinstance(getattr(layer, "momentum", None), float)
    }
    if getattr(model, "peft_config", None):
        try:
            note |= _adapter_of(model)
        except Exception as error:  # A run must not fail to start over this.
            log.debug("The PEFT adapter cannot be exported by itself: %r", error)
    elif hasattr(model, "save_pretrained") and of_hugging_face:
        note["files"] = _files_of(model)
    told = any(note.values()) or of_hugging_face
    return {NOTE: json.dumps(note, default=_plain)} if told else {}


def _files_of(model: Any) -> dict[str, Any]:
    # FSDP gives a model a class of its own making.
    kind = next(each for each in type(model).__mro__ if not each.__module__.startswith("torch."))
    config = json.loads(model.config.to_json_string()) | {"architectures": [kind.__name__]}
    found = {CONFIGURATION: config}
    if hasattr(getattr(model, "generation_config", None), "to_json_string"):
        try:
            found[GENERATION] = _settings_of(model.generation_config)
        except Exception as error:  # A run must not fail to start over this.
            log.warning("An export of this run will have no %s: %r", GENERATION, error)
    return found


def _settings_of(generation: Any) -> dict[str, Any]:
    """`generate` takes its tokens also as a tensor, an array or a range, and JSON does not."""
    generation = copy.copy(generation)
    for name, value in list(vars(generation).items()):
        if isinstance(value, range):
            setattr(generation, name, list(value))
        elif hasattr(value, "tolist"):
            setattr(generation, name, value.tolist())
    settings: dict[str, Any] = json.loads(generation.to_json_string())
    settings.pop("compile_config", None)
    return settings


def _adapter_of(model: Any) -> dict[str, Any]:
    """PEFT chooses among stand-ins, since the real tensors may be spread over ranks."""
    peft, ((adapter, config),) = sys.modules["peft"], model.peft_config.items()
    if config.is_prompt_learning:
        raise ValueError("its prompt is computed from the weights")
    own = {
        prefix + key: tensor
        for prefix, module in modules_of(model)
        for key, tensor in (*module._parameters.items(), *module._buffers.items())
        if tensor is not None and key not in module._non_persistent_buffers_set
    }
    stand_ins = {name: torch.empty(each.shape, device="meta") for name, each in own.items()}
    names = {id(each): name for name, each in stand_ins.items()}
    # Whether the embeddings were resized is known only to the hub, so they are always taken.
    with warnings.catch_warnings(action="ignore"):
        chosen = peft.get_peft_model_state_dict(
            model, dict(stand_ins), adapter, save_embedding_layers=True
        )
    prefix = "" if isinstance(model, peft.PeftModel) else _PEFT_PREFIX
    found = {prefix + key: names[id(each)] for key, each in chosen.items()}
    trained = {id(each) for each in own.values() if each.requires_grad}
    if trained - {id(own[name]) for name in found.values()}:
        raise ValueError("weights outside it are trained too")
    settings = config.to_dict() | {"inference_mode": True}
    return {"files": {ADAPTER_CONFIGURATION: settings}, "adapter": found}


def _plain(value: object) -> object:
    return sorted(value) if isinstance(value, set) else str(value)
