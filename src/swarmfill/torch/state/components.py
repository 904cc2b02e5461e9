"""How each kind of object with a state dict is read, compared with the group's, and loaded."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Container, Iterator, Mapping
from typing import Any, Protocol, runtime_checkable

import torch
from torch.utils import _pytree as pytree

from swarmfill.errors import ConfigError, LayoutMismatch, UnsupportedValue
from swarmfill.state.layout import Tensor
from swarmfill.torch.compat.wrappers import Adapted, layers
from swarmfill.torch.state import tensors

_OTHER_FORM = "own"
_OWN_KEYS = ("forms", "shared", "first_groups")


@runtime_checkable
class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state_dict: Any, /) -> Any: ...


class Component:
    """Any object with a state dict. In `check` and `allocate`, `theirs` has specs for tensors."""

    def __init__(self, name: str, target: Stateful) -> None:
        if not isinstance(target, Stateful):
            kind = type(target).__name__
            raise ConfigError(f"{name!r} ({kind}) needs state_dict() and load_state_dict()")
        self.name, self.target = name, target
        self.fixed = isinstance(target, torch.nn.Module)
        """Whether its tensors are all there from the start."""

    @property
    def kind(self) -> str:
        if isinstance(self.target, torch.amp.GradScaler):
            return "a GradScaler" if self.target.is_enabled() else "a disabled GradScaler"
        return _kind_of(self.target)

    def read(self) -> Any:
        """On the training thread, after every step."""
        return self.target.state_dict()

    def arrange(self, state_dict: Any, flat: tensors.Flat) -> Any:
        """What `read` gave, as it is sent. On any thread, and only if the step is ever sent."""
        return state_dict

    def check(self, theirs: Any) -> None:
        """Raises `LayoutMismatch` for what a comparison of tensors cannot show."""

    def allocate(
        self, theirs: Any, specs: Mapping[str, Tensor], kept: Container[str]
    ) -> dict[str, torch.Tensor]:
        """Those of the group's tensors that this object does not keep, each on its device."""
        return {}

    def load(self, theirs: Any, loaded: Mapping[str, torch.Tensor]) -> None:
        self.target.load_state_dict(theirs)

    def begin(self, theirs: Any, loaded: Mapping[str, torch.Tensor]) -> None:
        """Like `load`, while the tensors of parts are unfilled. Those must not be copied."""
        self.load(theirs, loaded)

    def complete(self) -> None:
        """The tensors of its parts have been filled."""

    def statistics(self) -> dict[str, torch.Tensor]:
        """Its live tensors that differ by worker, and so are seeded."""
        return {}


class OptimizerComponent(Component):
    """Sent with its parameters' names, since PyTorch matches them only by position.

    Thousands of parameters have state of one form, so each run of a form is described once.
    """

    target: torch.optim.Optimizer

    def __init__(
        self, name: str, target: torch.optim.Optimizer, params: Mapping[str, torch.Tensor]
    ) -> None:
        """`params` are all that it holds, or may be given later."""
        super().__init__(name, target)
        self._params = {key.removeprefix("model."): param for key, param in params.items()}
        self._names = {id(param): key for key, param in self._params.items()}
        self._first = self._grouping()
        """How the run began. `after_step` may add parameters and groups."""

    @property
    def kind(self) -> str:
        own = [each for each in layers(self.target) if not isinstance(each, Adapted)]
        return " around ".join(map(_kind_of, own))

    def read(self) -> Any:
        """A state dict of another form than PyTorch's, such as a wrapper's, is sent as it is."""
        state_dict = self.target.state_dict()
        if has_usual_form(state_dict):
            return state_dict
        groups = [  # A load changes the place of "params" among the keys.
            {k: v for k, v in group.items() if k != "params"}
            | {"params": [0] * len(group["params"])}
            for group in self.target.param_groups
        ]
        return {"state": {}, "param_groups": groups, _OTHER_FORM: state_dict}

    def arrange(self, state_dict: Any, flat: tensors.Flat) -> Any:
        grouping, state = self._grouping(), dict(state_dict["state"])
        positions = (index for group in state_dict["param_groups"] for index in group["params"])
        forms, plain = [], {}
        for position, name in zip(positions, itertools.chain(*grouping), strict=True):
            param = self._params[name]
            values, in_order = state.pop(position, {}), param.is_contiguous()
            for key, value in values.items():
                path = f"{self.name}.state.{name}.{key}"
                if not (isinstance(value, torch.Tensor) and flat.add(path, value)):
                    plain[f"{name}.{key}"] = value
                elif not in_order and value.shape == param.shape:
                    flat.usual_strides[path] = torch.empty_like(param, device="meta").stride()
            forms.append(tuple(values))
        return {
            **state_dict,
            **({} if grouping == self._first else {"first_groups": self._first}),
            "state": plain,
            "forms": [(form, len(list(run))) for form, run in itertools.groupby(forms)],
            "shared": state,
            "param_groups": [
                {**saved, "params": "\n".join(group)}
                for saved, group in zip(state_dict["param_groups"], grouping, strict=True)
            ],
        }

    def check(self, theirs: Any) -> None:
        groups, own = _grouping_in(theirs), self._grouping()
        began_alike = theirs.get("first_groups", groups) == self._first
        if groups == own or (began_alike and self._params.keys() >= {*itertools.chain(*groups)}):
            return
        ours, others = self._places(own), self._places(groups)
        missing = f"not in {self.name!r}"
        for name in [*ours.keys() ^ others.keys(), *ours]:
            if ours.get(name) != others.get(name):
                raise LayoutMismatch(
                    f"model.{name}", ours.get(name, missing), others.get(name, missing)
                )
        raise LayoutMismatch(self.name, f"in {len(own)} groups", f"in {len(groups)}")

    def allocate(
        self, theirs: Any, specs: Mapping[str, Tensor], kept: Container[str]
    ) -> dict[str, torch.Tensor]:
        made = {}
        for name, param, keys, settings in self._entries(theirs):
            device, in_order = param.device, param.is_contiguous()
            for key in keys:
                if not (spec := specs.get(f"{self.name}.state.{name}.{key}")):
                    for inner in specs_in(theirs["state"][f"{name}.{key}"]):
                        if inner.name not in kept and inner.name not in made:
                            made[inner.name] = tensors.allocate(inner, device)
                elif spec.name in kept:
                    continue
                elif key == "step" and not (settings.get("fused") or settings.get("capturable")):
                    made[spec.name] = tensors.allocate(spec)
                elif in_order or spec.shape != param.shape:
                    made[spec.name] = tensors.allocate(spec, device)
                else:
                    made[spec.name] = torch.empty_like(param, dtype=tensors.dtype_of(spec))
        return made

    def load(self, theirs: Any, loaded: Mapping[str, torch.Tensor]) -> None:
        self._load(theirs, loaded, _uncast)

    def begin(self, theirs: Any, loaded: Mapping[str, torch.Tensor]) -> None:
        self._load(theirs, loaded, _given)

    def complete(self) -> None:
        """A `load_state_dict` of its own may work something out from the tensors' values.

        So it is called again, now that they have arrived. The state keeps the same tensors.
        """
        if self._loads_as_stock() or not has_usual_form(state_dict := self.target.state_dict()):
            return
        states = {param: _same_leaves(each) for param, each in self.target.state.items()}
        self.target.load_state_dict(_same_leaves(state_dict))
        for param, values in states.items():
            self.target.state[param] = _put_back(self.target.state[param], values, _given)

    def _loads_as_stock(self) -> bool:
        return type(self.target).load_state_dict is torch.optim.Optimizer.load_state_dict and not (
            self.target._optimizer_load_state_dict_pre_hooks
            or self.target._optimizer_load_state_dict_post_hooks
        )

    def _load(
        self, theirs: Any, loaded: Mapping[str, torch.Tensor], choose: Callable[..., torch.Tensor]
    ) -> None:
        self._regroup(theirs)
        if _OTHER_FORM in theirs:
            self.target.load_state_dict(theirs[_OTHER_FORM])
            return
        plain, state, params = theirs["state"], {}, []
        for position, (name, param, keys, _) in enumerate(self._entries(theirs)):
            params.append(param)
            if keys:
                state[position] = {
                    key: plain[path] if path in plain else loaded[f"{self.name}.state.{path}"]
                    for key in keys
                    for path in [f"{name}.{key}"]
                }
        # The stock method casts each tensor, after a search of the group that is slow in a large
        # one, and does nothing else with them. So it need not see them.
        stock = self._loads_as_stock()
        copies = {} if stock else _same_leaves(state)  # It may edit them.
        positions = itertools.count()
        self.target.load_state_dict(
            {
                **{key: value for key, value in theirs.items() if key not in _OWN_KEYS},
                "state": theirs["shared"] | copies,
                "param_groups": [
                    {**settings, "params": [next(positions) for _ in group["params"]]}
                    for settings, group in zip(
                        theirs["param_groups"], self.target.param_groups, strict=True
                    )
                ],
            }
        )
        for position, values in state.items():
            if stock:
                self.target.state[params[position]] = values
            else:
                _put_back(self.target.state[params[position]], values, choose)

    def _entries(self, theirs: Any) -> Iterator[tuple[str, torch.Tensor, Any, dict[str, Any]]]:
        """Each parameter's name, the parameter, the keys of its state, and its group's settings."""
        forms = itertools.chain.from_iterable(itertools.starmap(itertools.repeat, theirs["forms"]))
        for settings, group in zip(theirs["param_groups"], _grouping_in(theirs), strict=True):
            for name, keys in zip(group, forms, strict=False):
                yield name, self._params[name], keys, settings

    def _regroup(self, theirs: Any) -> None:
        grouping = _grouping_in(theirs)
        self._first = theirs.get("first_groups", grouping)
        if grouping != self._grouping():
            self.target.param_groups[:] = [
                {**settings, "params": [self._params[name] for name in group]}
                for settings, group in zip(theirs["param_groups"], grouping, strict=True)
            ]

    def _grouping(self) -> list[list[str]]:
        try:
            return [[self._names[id(p)] for p in g["params"]] for g in self.target.param_groups]
        except KeyError:
            raise UnsupportedValue(
                self.name,
                "it was given a parameter that the model did not have at the start, which no "
                "joiner could make. Build the model with it, frozen",
            ) from None

    def _places(self, groups: list[list[str]]) -> dict[str, str]:
        return {
            name: f"parameter {position} of group {number} of {self.name!r}"
            for number, group in enumerate(groups)
            for position, name in enumerate(group)
        }


def has_usual_form(state_dict: Mapping[str, Any]) -> bool:
    """Whether an optimizer's state dict is laid out as PyTorch's are."""
    return {"state", "param_groups"} <= state_dict.keys()


def _same_leaves(tree: Any) -> Any:
    """New containers around the same tensors."""
    return pytree.tree_map(lambda leaf: leaf, tree)


def _kind_of(target: object) -> str:
    package, name = type(target).__module__.partition(".")[0], type(target).__name__
    return f"{package}'s {name}" if package in ("torch", "swarmfill") else name


def _grouping_in(theirs: Any) -> list[list[str]]:
    return [group["params"].splitlines() for group in theirs["param_groups"]]


def specs_in(value: Any) -> Iterator[Tensor]:
    """The tensors in a value that is not one itself, such as SOAP's list of bases."""
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from specs_in(item)


def _put_back(loaded: Any, given: Any, choose: Callable[..., torch.Tensor]) -> Any:
    """What `load_state_dict` made of `given`, with the chosen one of each pair of tensors."""
    if isinstance(loaded, torch.Tensor) and isinstance(given, torch.Tensor):
        return choose(loaded, given)
    if isinstance(loaded, dict) and isinstance(given, dict):
        loaded.update({k: _put_back(loaded[k], given[k], choose) for k in given if k in loaded})
    elif type(loaded) is type(given) in (list, tuple) and len(loaded) == len(given):
        return type(loaded)(map(_put_back, loaded, given, itertools.repeat(choose)))
    return loaded


def _uncast(loaded: torch.Tensor, given: torch.Tensor) -> torch.Tensor:
    return loaded if loaded.dtype is given.dtype else given.to(loaded.device)


def _given(loaded: torch.Tensor, given: torch.Tensor) -> torch.Tensor:
    return given
