"""What the hooks of Accelerate's `save_state` and `load_state` keep, such as an average."""

from __future__ import annotations

import contextlib
import itertools
import logging
import re
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from accelerate import checkpointing

from swarmfill.errors import ProtocolError
from swarmfill.torch.integrations import sendable

log = logging.getLogger(__name__)

_USUAL_NAMES = "checkpoint-", "checkpoint_", "step_", ""

Folder = tuple[str, bool]
"""A folder's name, and whether a hook gets it as a `Path` and not as text."""


class Naming(NamedTuple):
    """How the program has named a checkpoint."""

    name: str
    is_path: bool
    step_at: tuple[int, int] | None = None
    """Where the name has the checkpoint's step."""

    @classmethod
    def of(cls, folder: Any, step: int) -> Naming:
        """At step 0 every count is 0, so only a usual name shows that it counts steps."""
        name = Path(folder).resolve().name
        spans = [
            each.span()
            for each in re.finditer("[0-9]+", name)
            if int(each[0]) == step and (step or name[: each.start()] in _USUAL_NAMES)
        ]
        return cls(name, isinstance(folder, Path), max(spans, default=None))

    def at(self, step: int) -> str:
        """What the program would call the checkpoint of that step."""
        if not self.step_at:
            return self.name
        start, stop = self.step_at
        return f"{self.name[:start]}{step:0{stop - start}}{self.name[stop:]}"


class SaveStateHooks:
    """Their state is the files that they write, and what they add to the weights.

    Both kinds are given a temporary folder, which is named as the program names its own.
    """

    def __init__(self, accelerator: Any) -> None:
        self._accelerator = accelerator
        self._saving = list(accelerator._save_model_state_pre_hook.values())
        self._loading = list(accelerator._load_model_state_pre_hook.values())

    def __bool__(self) -> bool:
        return bool(self._saving and self._loading)

    def state_dict(self) -> dict[str, Any]:
        """A hook may read the name, and the program may not have given one yet."""
        known, step, errors = self._accelerator._naming, self._accelerator._turn_step, []
        names = [known.at(step), known.name] if known else []
        names += [f"{each}{step}" for each in _USUAL_NAMES]
        kinds = (True, False) if known and known.is_path else (False, True)
        for naming in itertools.product(dict.fromkeys(names), kinds):
            try:
                return self._save(naming)
            except Exception as error:
                errors.append(error)
        raise errors[0]

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Accelerate's own files are large, so they are written only for hooks that need them."""
        if self._holds(state):
            return self._say_skipped(state)
        if not any(added for _, added in state["weights"]):
            with contextlib.suppress(Exception):
                return self._load(state, whole=False)
        return self._load(state, whole=True)

    def _say_skipped(self, state: dict[str, Any]) -> None:
        """Hooks that save nothing may be there to read a count from the folder's name."""
        if not (state["files"] or any(added for _, added in state["weights"])):
            log.warning(
                "The hooks of load_state were not run, since those of save_state write nothing. If "
                "one sets a variable of the loop, such as a count from the folder's name, this "
                "worker lacks it. Keep it in an object given to register_for_checkpointing."
            )

    def _holds(self, state: dict[str, Any]) -> bool:
        """Whether the hooks save the same here, in a folder of that name. A load may be lossy."""
        try:
            own = self._save(state["naming"])
            return sendable.same(sendable.of(own, {}), sendable.of(state, {}))
        except Exception:  # A hook may have nothing to save until it has loaded.
            return False

    def _save(self, naming: Folder) -> dict[str, Any]:
        models, first = list(self._accelerator._models), self._weights()
        places = {id(each[key]): (at, key) for at, each in enumerate(first) for key in each}
        weights = [each.copy() for each in first]
        with _temporary(naming) as (folder, given):
            for hook in self._saving:
                hook(models, weights, given)
            files = {
                str(path.relative_to(folder.parent)): torch.from_numpy(np.fromfile(path, np.uint8))
                for path in sorted(folder.parent.rglob("*"))
                if path.is_file()
            }
        left = [  # Every worker has the models' own tensors, so their places suffice.
            (
                {key: places[id(value)] for key, value in each.items() if id(value) in places},
                {key: value for key, value in each.items() if id(value) not in places},
            )
            for each in weights
        ]
        return {"naming": naming, "files": files, "weights": left}

    def _load(self, state: dict[str, Any], whole: bool) -> None:
        models = list(self._accelerator._models)
        with _temporary(state["naming"]) as (folder, given):
            for name, content in state["files"].items():
                (path := _inside(folder.parent, name)).parent.mkdir(parents=True, exist_ok=True)
                content.numpy().tofile(path)
            if whole:
                self._add_accelerates_files(str(folder), state["weights"])
            for hook in self._loading:
                hook(models, given)

    def _add_accelerates_files(self, folder: str, left: list[tuple[Any, Any]]) -> None:
        """Only a call of `save_state` says in which format the weights are, so both are written."""
        tool, own = self._accelerator, self._weights()
        weights = [
            {key: own[at][name] for key, (at, name) in places.items()} | added
            for places, added in left
        ]
        save, rest = checkpointing.save_accelerator_state, (0, tool.step, tool.scaler)
        stepped = tool._optimizers, tool._schedulers
        save(folder, weights, *stepped, [], *rest, safe_serialization=False)
        if all(torch.is_tensor(value) for each in weights for value in each.values()):
            save(folder, weights, [], [], [], *rest)  # Safetensors holds nothing else.
        for at, each in enumerate(tool._custom_objects):
            if each is not tool._progress:
                checkpointing.save_custom_state(each, folder, at)

    def _weights(self) -> list[dict[str, Any]]:
        tool = self._accelerator
        return [tool.get_state_dict(each, unwrap=False) for each in tool._models]


@contextlib.contextmanager
def _temporary(naming: Folder) -> Iterator[tuple[Path, Path | str]]:
    """The folder, and what a hook is given for it."""
    name, is_path = naming
    with tempfile.TemporaryDirectory() as home:
        (folder := _inside(Path(home), name)).mkdir()
        yield folder, folder if is_path else str(folder)


def _inside(home: Path, name: str) -> Path:
    if Path(name).is_absolute() or ".." in Path(name).parts:
        raise ProtocolError(f"{name!r} lies outside the checkpoint")
    return home / name
