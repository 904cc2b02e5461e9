"""A checkpoint's model as an ordinary state dict, read without building the model."""

from __future__ import annotations

import ast
import functools
import importlib.util
import json
import logging
import math
import re
import warnings
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import torch

from swarmfill import checkpoint
from swarmfill.checkpoint.locations import Location, locate
from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.outer import buffers
from swarmfill.state.contents import Content, in_memory
from swarmfill.state.layout import Description, Tensor
from swarmfill.torch import destinations
from swarmfill.torch.schemes.local import averaged
from swarmfill.torch.state import tensors
from swarmfill.torch.state.exportable import ADAPTER_CONFIGURATION, CONFIGURATION, GENERATION, NOTE
from swarmfill.torch.state.restoring import OWN, is_optimizer, values_of
from swarmfill.torch.state.upgrading import upgraded

log = logging.getLogger(__name__)

WEIGHTS, ADAPTER = "model.safetensors", "adapter_model.safetensors"
_MODEL, _TIED, _TRAINED = "model.", "tied to ", "the trained "
_PART = re.compile(r"synced\.\d+")


class Model(NamedTuple):
    weights: dict[str, torch.Tensor]
    """The state dict, of which most tensors are read-only views of the file."""
    files: dict[str, Any] | None
    """The JSON files that go with it. None if the checkpoint does not say."""
    adapter: dict[str, str]


def export(
    path: Path | str, folder: Path | str, *, ema: bool = False, replace: bool = False
) -> dict[Location, int]:
    """Returns the files that it wrote, with their sizes. Each is replaced only once it is whole."""
    with destinations.opened(locate(folder)) as target:
        weights, texts, adapter = model_in(path, ema)
        binaries = {WEIGHTS: weights}
        if adapter:
            binaries[ADAPTER] = {key: weights[name].clone() for key, name in adapter.items()}
        written = [*binaries, *(texts or ())]
        # `from_pretrained` would take another model's files for this one's.
        others = [ADAPTER, ADAPTER_CONFIGURATION]
        if texts is not None and _describes_a_model(target, must_know=bool(adapter)):
            others.append(CONFIGURATION)
        stale = [name for name in target.sizes(others) if name not in written]
        for name in (*target.sizes(written), *stale):
            place, source = target.place(name), locate(path)
            if isinstance(place, Path) and isinstance(source, Path) and place.samefile(source):
                raise ConfigError(f"{place} is the checkpoint itself. Name another folder.")
            if not replace:
                raise ConfigError(f"{place} exists. Name another folder, or pass --force.")
        target.write_tensors(binaries)
        for name, settings in (texts or {}).items():
            fitted = _with_dtype(settings, weights) if name == CONFIGURATION else settings
            target.write(name, (json.dumps(fitted, indent=2) + "\n").encode())
        for name in stale:
            target.delete(name)
            log.warning("Deleted %s, which does not describe this model.", target.place(name))
        return {target.place(name): size for name, size in target.sizes(written).items()}


def model_in(path: Path | str, ema: bool) -> Model:
    return checkpoint.read_with(
        path, "export", lambda found, views: model_of(found.description, views, str(path), ema)
    )


class _Tensors(Mapping[str, torch.Tensor]):
    """Fetches only those that are read, since an optimizer's state is most of a checkpoint.

    Of a streaming run's parts it has only the first row.
    """

    def __init__(self, specs: Sequence[Tensor], views: Sequence[Content]) -> None:
        self._stored = {spec.name: (spec, view) for spec, view in zip(specs, views, strict=True)}
        self._read: dict[str, torch.Tensor] = {}

    def fetch(self, names: Sequence[str]) -> None:
        """Several at once are quicker."""
        specs = [_needed(self._stored[name][0]) for name in names if name not in self._read]
        views = in_memory([self._stored[s.name][1] for s in specs], [s.nbytes for s in specs])
        self._read |= {s.name: _view(s, view) for s, view in zip(specs, views, strict=True)}

    def __getitem__(self, name: str) -> torch.Tensor:
        self.fetch([name])
        return self._read[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._stored)

    def __len__(self) -> int:
        return len(self._stored)


def _needed(spec: Tensor) -> Tensor:
    if not _PART.fullmatch(spec.name):
        return spec
    return Tensor(spec.name, spec.dtype, (1, spec.shape[1]), spec.nbytes // spec.shape[0])


def model_of(
    description: Description, views: Sequence[Content], path: str, ema: bool = False
) -> Model:
    """`path` names the state in errors."""
    try:
        description = upgraded(description)
        values = values_of(description)
    except SwarmfillError:
        raise ConfigError(f"{path} holds no PyTorch model. Open it with safetensors.") from None
    saved = _Tensors(description.tensors, views)
    saved.fetch([name for name in saved if name.startswith(_MODEL) or _PART.fullmatch(name)])
    settings, seeded = values[OWN]["settings"], tensors.unpack(description.seeded)
    found = {name: saved[name] for name in saved if name.startswith(_MODEL)}
    found |= _synced(saved, settings) | seeded["buffers"]
    notes = values[OWN].get("notes", {})
    for name, flat in (buffers.by_name(notes) or buffers.by_name(values.get("outer", {}))).items():
        if found[name].numel() == len(flat):  # Under DiLoCo, the group's replace one member's.
            found[name] = averaged.copy_with(found[name], averaged.ALL, flat)
    note = json.loads(notes.get(NOTE, "{}"))
    found |= _evaluated(values, saved, note.get("momentum", {}))
    if ema:
        found |= _averages(values, saved, path)
    for name, setting in settings.items():
        if name.startswith(_MODEL) and setting.startswith(_TIED):
            found[name] = found[ast.literal_eval(setting.removeprefix(_TIED))].clone()
    for name, extra in seeded["extra"].items():
        if isinstance(extra, torch.Tensor):
            found[name] = extra
        else:
            log.warning("Left out %r, since safetensors holds only tensors.", name)
    weights = {name.removeprefix(_MODEL): tensor for name, tensor in found.items()}
    texts = note["files"] if note else _earlier_files(notes, weights)
    if not texts and any(".base_layer." in name for name in weights):
        log.warning(
            "The checkpoint does not describe its PEFT adapter, so from_pretrained cannot load "
            "the folder. Build the model as the run did, and give %s to its load_state_dict.",
            WEIGHTS,
        )
    return Model(weights, texts, note.get("adapter", {}))


def _describes_a_model(folder: destinations.Destination, must_know: bool) -> bool:
    """A program may keep its own settings under the same name."""
    try:
        settings = json.loads(folder.read(CONFIGURATION))
    except (OSError, ValueError):
        return False
    keys = settings.keys() if isinstance(settings, dict) else set()
    is_sure = bool(keys & {"architectures", "transformers_version"})
    if must_know and "model_type" in keys and not is_sure:
        raise ConfigError(
            f"{folder.place(CONFIGURATION)} names a model_type, so from_pretrained would take it "
            "for this adapter's model, but it may be your own file. Nothing was written. Move it "
            "away, or name another folder."
        )
    return "model_type" in keys and is_sure


def _view(spec: Tensor, content: memoryview) -> torch.Tensor:
    if not content:
        return tensors.allocate(spec)
    with warnings.catch_warnings(action="ignore"):  # PyTorch has no read-only tensors.
        return torch.frombuffer(content, dtype=tensors.dtype_of(spec)).view(spec.shape)


def _synced(
    saved: Mapping[str, torch.Tensor], settings: Mapping[str, str]
) -> dict[str, torch.Tensor]:
    """Streaming DiLoCo lays the trained parameters end to end, in the first rows of its parts."""
    shapes = {
        name.removeprefix(_TRAINED): [int(each) for each in re.findall(r"\d+", setting)[1:]]
        for name, setting in settings.items()
        if name.startswith(_TRAINED)
    }
    rows = (saved[f"synced.{part}"][0] for part in range(int(settings.get("parts", 0))))
    found, rest = {}, torch.empty(0)
    for name, shape in shapes.items():
        pieces, wanted = [], math.prod(shape)
        while wanted:
            rest = rest if len(rest) else next(rows)
            piece, rest = rest[:wanted], rest[wanted:]
            pieces.append(piece)
            wanted -= len(piece)
        whole = pieces[0] if len(pieces) == 1 else torch.cat([rest[:0], *pieces])
        found[name] = whole.view(shape)
    return found


def _averages(values: Mapping[str, Any], saved: _Tensors, path: str) -> dict[str, torch.Tensor]:
    if "ema_decay" not in values[OWN]["settings"]:
        raise ConfigError(f"{path} holds no moving average: its Replica had no ema_decay.")
    average = values["ema"]
    saved.fetch([spec.name for spec in average["of"].values()])
    return {name: saved[spec.name] for name, spec in average["of"].items() if average["steps"]}


def _evaluated(
    values: Mapping[str, Any], saved: Mapping[str, torch.Tensor], momenta: Mapping[str, float]
) -> dict[str, torch.Tensor]:
    """A schedule-free optimizer trains at one point, and its `eval()` moves to the one to keep."""
    found = {}
    for owner in (name for name, value in values.items() if is_optimizer(value)):
        wraps = "ScheduleFreeWrapper" in values[OWN]["settings"][owner]
        apart = values[owner].get("own", {}).get("schedulefree_state", {})
        unknown = False
        for number, group in enumerate(values[owner]["param_groups"]):
            if not (wraps or "train_mode" in group):
                continue
            beta = momenta.get(owner) if wraps else group.get("betas", [group.get("momentum")])[0]
            for position, name in enumerate(group["params"].splitlines()):
                state, weight = f"{owner}.state.{name}.", saved.get(_MODEL + name)
                spec = apart.get((number, position), {}).get("z")
                base = saved.get(spec.name if spec else f"{state}z")
                if weight is None:
                    continue
                if f"{state}x" in saved:
                    found[_MODEL + name] = saved[f"{state}x"].to(weight.dtype)
                elif base is not None and beta:
                    found[_MODEL + name] = weight.lerp(base.to(weight.dtype), 1 - 1 / float(beta))
                elif f"{state}ema" in saved and "ema_rate" in group:  # SPlus.
                    bias = 1.0 - group["ema_rate"] ** group["step"]
                    found[_MODEL + name] = saved[f"{state}ema"].to(weight.dtype).mul(1.0 / bias)
                else:
                    unknown |= base is not None
        if unknown:
            log.warning(
                "These are the weights that %s trains at. For those of its eval(), restore the "
                "checkpoint, call eval(), and save the model.",
                values[OWN]["settings"][owner],
            )
    return found


def _earlier_files(
    notes: Mapping[str, Any], weights: Mapping[str, torch.Tensor]
) -> dict[str, Any] | None:
    """Older notes hold just the `config`, perhaps of a module that only wraps the model."""
    if CONFIGURATION not in notes:
        return None
    architecture, text = notes[CONFIGURATION]
    config = json.loads(text) | {"architectures": [architecture]}
    if not _loads_under(config, weights):
        return {}
    if re.search("CausalLM|ConditionalGeneration|LMHead", architecture):
        log.warning(
            "The checkpoint has no %s. Copy the model's own beside the weights.", GENERATION
        )
    return {CONFIGURATION: config}


def _loads_under(config: Mapping[str, Any], weights: Mapping[str, torch.Tensor]) -> bool:
    """Whether the weights have the names that `from_pretrained` looks for."""
    if any(".base_layer." in name or name.startswith("base_model.") for name in weights):
        return False
    if not importlib.util.find_spec("transformers"):
        return True
    import transformers

    kind = config.get("model_type")
    if hasattr(transformers, config["architectures"][0]) or kind not in transformers.CONFIG_MAPPING:
        return True
    with torch.device("meta"):
        base = transformers.AutoModel.from_config(transformers.AutoConfig.for_model(**config))
    own = {name.removeprefix(f"{base.base_model_prefix}.") for name in weights}
    return 2 * len(own & base.state_dict().keys()) > len(base.state_dict())


def _with_dtype(config: Mapping[str, Any], weights: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    """`from_pretrained` casts to the config's dtype, so that must hold every weight exactly."""
    dtypes = {t.dtype for t in weights.values() if t.is_floating_point() and t.itemsize > 1}
    fitted = {key: value for key, value in config.items() if key != "torch_dtype"}
    if dtypes:
        fitted["dtype"] = str(functools.reduce(torch.promote_types, dtypes)).removeprefix("torch.")
    return fitted
