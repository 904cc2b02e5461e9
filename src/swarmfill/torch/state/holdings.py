"""Which Parameter a model had under each name when it was handed over."""

from __future__ import annotations

import torch
from torch.nn.modules import module as hooks

from swarmfill.errors import NotReproducible
from swarmfill.torch.state.names import modules_of


class Holdings:
    registrations = 0
    """How often any module has been given a parameter or a child."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._model = model
        self._checked_at, self._forms = self.registrations, self._forms_now()

    def moved(self) -> list[str]:
        """The names that have gained or lost a Parameter, or whose dtype or device is new."""
        now = self._forms_now()
        return [name for name in now | self._forms if now.get(name) != self._forms.get(name)]

    def replaced(self) -> str | None:
        """A name that has another. It walks the model only after some registration."""
        if self._checked_at == (count := self.registrations):
            return None
        for name, (now, *_) in self._forms_now().items():
            if name in self._forms and self._forms[name][0] != now:
                return name
        self._checked_at = count
        return None

    @classmethod
    def note_registration(cls, *_: object) -> None:
        cls.registrations += 1

    def _forms_now(self) -> dict[str, tuple[int, torch.dtype, torch.device]]:
        return {
            f"model.{prefix}{key}": (id(param), param.dtype, param.device)
            for prefix, module in modules_of(self._model)
            for key, param in module._parameters.items()
            if param is not None
        }


# They stay, since a change to PyTorch's tables of hooks fails any thread that is building a model.
hooks.register_module_parameter_registration_hook(Holdings.note_registration)
hooks.register_module_module_registration_hook(Holdings.note_registration)


def was_replaced(name: str) -> NotReproducible:
    return NotReproducible(
        f"{name!r} was replaced by another Parameter, which the group does not replicate, so this "
        "worker has left. Write into the old one, inside `with worker.editing():`, and do not load "
        "with `assign=True`."
    )
