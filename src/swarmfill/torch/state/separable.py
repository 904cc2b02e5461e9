"""Finds out whether an optimizer can step some parameters while the others are still arriving.

Two copies take the same steps on tiny parameters. One steps them all. The other is loaded as a
joiner is, and steps only those that it has been given. Both must end with the same bits.
"""

from __future__ import annotations

import dataclasses
import inspect
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer
from torch.optim import optimizer as stock

from swarmfill.torch.compat import sleepers, stepping, trial
from swarmfill.torch.memory import assign
from swarmfill.torch.state import tensors
from swarmfill.torch.state.components import OptimizerComponent

_SHAPES = ((6, 4), (4, 5), (3, 3))
_FIRST_STEPS = 2
_HELD_AFTER_STEPS = (0, 1, 1, 2, 2, 3)
"""How many of `_SHAPES` the joiner holds for each of its steps."""


class Inseparable(Exception):
    """Completes the sentence "The optimizer ..."."""


@dataclasses.dataclass(frozen=True)
class Separable:
    """An optimizer that has passed the trial."""

    optimizer: Optimizer
    counters: frozenset[str]
    """The keys of each parameter's state that count its steps as plain numbers."""

    def count_step(self, absent: Iterable[torch.Tensor]) -> None:
        """Plain values are common state, so they advance also for parameters outside the scope."""
        for param in absent if self.counters else ():
            state = self.optimizer.state.get(param, {})
            for key in self.counters & state.keys():
                if not torch.is_tensor(state[key]):
                    state[key] += 1


def hook_of(optimizer: Optimizer) -> str:
    """What else runs with it, in words. That works on the real model, so it cannot be tried."""
    if stock._global_optimizer_pre_hooks or stock._global_optimizer_post_hooks:
        return "is under a global step hook"
    if any(vars(optimizer)[key] for key in trial.hook_names(optimizer)):
        return "has a hook"
    step = vars(optimizer).get("step")
    if step and not _is_schedulers(step, type(optimizer).step):
        return "has had its step() replaced"
    if _is_compiled(inspect.unwrap(type(optimizer).step, stop=_is_compiled)):
        return "has a compiled step()"
    return ""


def _is_schedulers(wrapper: Any, step: Any) -> bool:
    """The scheduler marks its wrapper, but `functools.wraps` copies the mark to any around it."""
    return hasattr(wrapper, "_wrapped_by_lr_sched") and getattr(wrapper, "__wrapped__", 0) is step


def _is_compiled(function: Any) -> bool:
    """Each set of parts is compiled anew, and after a few PyTorch runs it uncompiled."""
    return hasattr(function, "_torchdynamo_orig_callable") and not hasattr(
        function, "_torchdynamo_disable"
    )


def probe(optimizer: Optimizer) -> Separable:
    """Raises `Inseparable`."""
    if name := trial.reaches_the_program(optimizer):
        raise Inseparable(f"was not tried, since its {name!r} could change the program's objects")
    try:
        return Separable(optimizer, _try(optimizer))
    except Inseparable:
        raise
    except Exception as error:  # It runs the user's optimizer, which may raise anything.
        problem = f"{type(error).__name__}: {error}"
        raise Inseparable(f"failed a trial step of some of its parameters ({problem})") from error


def starts_from_zeros(optimizer: Optimizer) -> bool:
    """Whether a sleeper's state can be made ahead. Another's may depend on a parameter's size."""
    if not stepping.is_ours(optimizer):
        return False
    try:
        lazy, eager = _Copy(optimizer, 0), _Copy(optimizer, 0)
        for number, held in enumerate((1, 1, len(_SHAPES), len(_SHAPES))):
            lazy.step(number, held)
            eager.step(number, held)
            sleepers.fill_in(eager.optimizer, lambda _: True)
    except Exception:  # It wants other gradients, such as sparse ones, or another state.
        return False
    ours, theirs = eager.flatten(), lazy.flatten()
    return (ours.values, _bytes(ours.tensors)) == (theirs.values, _bytes(theirs.tensors))


class _Copy:
    def __init__(self, optimizer: Optimizer, seed: int) -> None:
        self._bits = np.random.PCG64(seed)
        groups = trial.groups_of(optimizer)
        self.ranks: dict[torch.Tensor, int] = {}
        """For each parameter, how many others of its kind arrive before it."""
        for group, own in zip(groups, optimizer.param_groups, strict=True):
            kinds = {(p.ndim, p.dtype): p.device for p in own["params"] if p.is_floating_point()}
            for (ndim, dtype), device in kinds.items():
                for rank, shape in enumerate(_SHAPES):
                    noise = trial.noise(self._bits, (*shape, *[2] * ndim)[:ndim], dtype, device)
                    param = torch.nn.Parameter(noise)
                    group["params"].append(param)
                    self.ranks[param] = rank
        self.optimizer = trial.copy_of(optimizer, groups)
        self._named = {f"p{at}": param for at, param in enumerate(self.ranks)}
        self._component = OptimizerComponent("optimizer", self.optimizer, self._named)

    def step(self, number: int, held: int = len(_SHAPES)) -> None:
        bits = np.random.PCG64(number)
        for param, rank in self.ranks.items():
            # They lean one way, since a method such as Prodigy adapts only to a steady direction.
            grad = trial.noise(bits, param.shape, param.dtype, param.device).add_(0.25)
            param.grad = grad if rank < held else None
        stepping.step(self.optimizer, number)

    def flatten(self) -> tensors.Flat:
        flat = tensors.Flat(self._named)
        return flat.of(self._component.arrange(self._component.read(), flat))

    def within(self, flat: tensors.Flat, wanted: Callable[[int], bool]) -> dict[str, torch.Tensor]:
        """The tensors of the wanted ranks. Those of no parameter have rank -1."""

        def rank(name: str) -> int:
            owner = name.removeprefix("optimizer.").removeprefix("state.").partition(".")[0]
            return self.ranks[self._named[owner]] if owner in self._named else -1

        return {name: tensor for name, tensor in flat.tensors.items() if wanted(rank(name))}

    def begin(self, theirs: tensors.Flat, common: Mapping[str, Any]) -> dict[str, torch.Tensor]:
        """Gives the tensors that a join would fill. All but the `common` ones hold noise."""
        targets = {
            name: tensor.detach().clone() if name in common else self._noise_like(tensor)
            for name, tensor in theirs.tensors.items()
        }
        targets |= self._named
        self._component.begin(tensors.rebuild(theirs.values, targets.__getitem__), targets)
        return targets

    def counts(self) -> Iterator[tuple[str, int | float]]:
        for state in map(self.optimizer.state.__getitem__, self.ranks):
            yield from ((key, value) for key, value in state.items() if type(value) in (int, float))

    def _noise_like(self, tensor: torch.Tensor) -> torch.Tensor:
        return trial.noise(self._bits, tensor.shape, tensor.dtype, tensor.device)


def _try(optimizer: Optimizer) -> frozenset[str]:
    member, joiner = _Copy(optimizer, 0), _Copy(optimizer, 1)
    for number in range(_FIRST_STEPS):
        before = list(member.counts())
        member.step(number)
    pairs = zip(before, member.counts(), strict=False)
    counters = frozenset(key for (key, old), new in pairs if new == (key, old + 1))
    theirs = member.flatten()
    targets, arrived = joiner.begin(theirs, member.within(theirs, lambda rank: rank < 0)), 0
    for number, held in enumerate(_HELD_AFTER_STEPS, _FIRST_STEPS):
        for name, tensor in member.within(theirs, range(arrived, held).__contains__).items():
            assign(targets[name], tensor.detach())
        arrived, has, lacks = held, held.__gt__, held.__le__
        untouched = _bytes(joiner.within(joiner.flatten(), lacks))
        member.step(number)
        joiner.step(number, held)
        absent = [param for param, rank in joiner.ranks.items() if lacks(rank)]
        Separable(joiner.optimizer, counters).count_step(absent)
        theirs, ours = member.flatten(), joiner.flatten()
        if _bytes(joiner.within(ours, lacks)) != untouched:
            raise Inseparable("changes parameters that have no gradient")
        if (ours.values, _bytes(joiner.within(ours, has))) != (
            theirs.values,
            _bytes(member.within(theirs, has)),
        ):
            raise Inseparable("gives other bits when it steps only some of its parameters")
    return counters


def _bytes(named: Mapping[str, torch.Tensor]) -> dict[str, bytes]:
    return {name: tensors.bytes_of(tensor) for name, tensor in named.items()}
