"""What the hooks of Accelerate's `save_state` and `load_state` keep, such as an average."""

from __future__ import annotations

import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import torch

from swarmfill.errors import ProtocolError

_FOLDER = "checkpoint"


class SaveStateHooks:
    """Their state is the files that they write. Both kinds are given a temporary folder."""

    def __init__(self, accelerator: Any) -> None:
        self._accelerator = accelerator
        self._saving = list(accelerator._save_model_state_pre_hook.values())
        self._loading = list(accelerator._load_model_state_pre_hook.values())

    def __bool__(self) -> bool:
        return bool(self._saving and self._loading)

    def state_dict(self) -> dict[str, torch.Tensor]:
        models = list(self._accelerator._models)
        weights = [self._accelerator.get_state_dict(each, unwrap=False) for each in models]
        with tempfile.TemporaryDirectory() as home:
            (folder := Path(home, _FOLDER)).mkdir()
            for hook in self._saving:
                hook(models, weights, str(folder))
            return {
                str(path.relative_to(home)): torch.from_numpy(np.fromfile(path, np.uint8))
                for path in sorted(Path(home).rglob("*"))
                if path.is_file()
            }

    def load_state_dict(self, files: dict[str, torch.Tensor]) -> None:
        models = list(self._accelerator._models)
        with tempfile.TemporaryDirectory() as home:
            (folder := Path(home, _FOLDER)).mkdir()
            for name, content in files.items():
                if Path(name).is_absolute() or ".." in Path(name).parts:
                    raise ProtocolError(f"{name!r} lies outside the checkpoint")
                (path := Path(home, name)).parent.mkdir(parents=True, exist_ok=True)
                content.numpy().tofile(path)
            for hook in self._loading:
                hook(models, str(folder))
