"""A checkpoint of an earlier release, under the names that its tensors have today."""

from __future__ import annotations

from typing import Any

import msgspec

from swarmfill.state.layout import Description, Tensor
from swarmfill.state.placement import Placement
from swarmfill.torch.state import buffers, tensors
from swarmfill.torch.state.names import CHECKPOINTED
from swarmfill.torch.state.restoring import OWN, is_optimizer, values_of

_STEP = f"{CHECKPOINTED}."


def upgraded(description: Description) -> Description:
    """Older checkpoints' names hold the steps that `checkpoint_wrapper` adds to a path."""
    names = (spec.name for spec in description.tensors)
    encoded = description.values, description.seeded
    if not (any(_STEP in name for name in names) or any(_STEP.encode() in e for e in encoded)):
        return description
    values, seeded = values_of(description), tensors.unpack(description.seeded)
    for name, value in values.items():  # The keys of the program's own objects are its affair.
        ours = name in (OWN, "ema", buffers.NAME) or is_optimizer(value)
        values[name] = _renamed(value, texts=ours)
    flat = tensors.Flat()
    flat.encode(values)
    for kind in ("buffers", "extra"):
        seeded[kind] = {_renamed(name): each for name, each in seeded[kind].items()}
    if "placement" in seeded:
        said = Placement.decode(seeded["placement"])
        places = {_renamed(name): place for name, place in said.places.items()}
        seeded["placement"] = Placement(said.origin, places).encode()
    return Description(_renamed(description.tensors), flat.values, tensors.pack(seeded))


def _renamed(value: Any, texts: bool = True) -> Any:
    if isinstance(value, Tensor):
        return msgspec.structs.replace(value, name=_renamed(value.name))
    if isinstance(value, str) and texts:
        return value.replace(_STEP, "")
    if isinstance(value, dict):
        items = [(_renamed(key, texts), _renamed(each, texts)) for key, each in value.items()]
        value.clear()
        value.update(dict(items))
    elif type(value) in (list, tuple):
        return type(value)(_renamed(each, texts) for each in value)
    return value
