"""The frozen Parameters that a loop may move, as it does a router's bias.

They are averaged like buffers. See journal/frozen-parameters-that-move.md.
"""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from fnmatch import fnmatchcase

import torch

from swarmfill.errors import ConfigError
from swarmfill.torch.memory import assign, tensor_over
from swarmfill.torch.ranks.team import Team
from swarmfill.torch.state import tensors
from swarmfill.torch.state.names import plain
from swarmfill.torch.state.sharding import copy_rows, local, rows_in, speaks_for
from swarmfill.torch.state.weights import MAX_SEEDED_BYTES, Weights

_LONGEST_VECTOR = 1024
"""A router has a value for each expert."""


class Frozen:
    """The model's own are `live`, and no part of the replicated state.

    That holds their `copies`, as the founder had them. So a checkpoint's tensors do not depend on
    which are averaged, and a joiner gets the very bits of any that never move.
    """

    def __init__(
        self,
        weights: Weights,
        trained: Collection[str],
        patterns: Sequence[str] | None,
        team: Team | None,
    ) -> None:
        names = _chosen(weights, trained, patterns)
        own = team.wholes.own_view(weights) if team else weights
        self.live = {name: own.replicated[name] for name in names}
        self.copies = {
            name: torch.zeros_like(weights.replicated[name].detach(), device="cpu")
            for name in names
        }
        self._speaker = team.node.speaker if team else None
        self._gather = team.node.task(self._own_rows) if team else lambda: [self._own_rows()]
        self._scatter = team.node.task(self._take) if team else self._take

    def keep(self) -> None:
        """Copies the model's values."""
        by_rank = self._gather() if self.live else []
        for at, copy in enumerate(self.copies.values()):
            whole = torch.zeros(copy.nbytes, dtype=torch.uint8, device="cpu")
            for content in filter(None, (rows[at] for rows in by_rank)):
                whole |= tensor_over(content)
            assign(copy, whole.view(copy.dtype).view(copy.shape))

    def hand_out(self) -> None:
        """Gives the model the copies' values."""
        if self.live:
            self._scatter(list(map(_bytes_of, self.copies.values())))

    def _own_rows(self) -> list[bytes]:
        """Each whole, with zeros for the values that are another rank's to tell."""
        wholes = [torch.zeros(p.shape, dtype=p.dtype, device="cpu") for p in self.live.values()]
        for whole, param in zip(wholes, self.live.values(), strict=True):
            if speaks_for(param, self._speaker):
                copy_rows(whole, param)
        return list(map(_bytes_of, wholes))

    def _take(self, contents: Sequence[bytes]) -> None:
        for param, content in zip(self.live.values(), contents, strict=True):
            assign(local(param), rows_in(_like(param, content), param))


def can_average(tensor: torch.Tensor) -> bool:
    """A float of one byte is too coarse for a mean, or is two packed values."""
    return tensor.is_floating_point() and tensor.itemsize > 1


def matching(names: Collection[str], patterns: Sequence[str], argument: str, kind: str) -> set[str]:
    found = set()
    for each in patterns:
        if not (own := {n for n in names if fnmatchcase(n.removeprefix("model."), plain(each))}):
            raise ConfigError(f"{argument}: no {kind} matches {each!r}")
        found |= own
    return found


def _chosen(
    weights: Weights, trained: Collection[str], patterns: Sequence[str] | None
) -> list[str]:
    params = {n: p for n, p in weights.replicated.items() if isinstance(p, torch.nn.Parameter)}
    sharers = Counter(
        local(each).data_ptr() for each in weights.replicated.values() if each.numel()
    )
    fit = [
        name
        for name, param in params.items()
        if name not in trained and can_average(param) and sharers[param.data_ptr()] == 1
    ]
    if patterns is None:
        tied = {name: first for name, first in weights.aliases.items() if first in params}
        params |= {name: params[first] for name, first in tied.items()}
        trained = {*trained, *(name for name, first in tied.items() if first in trained)}
        chosen = _among_trained(fit, params, trained)
    else:
        if isinstance(patterns, str):
            raise ConfigError(f"averaged_parameters is a list of patterns, such as [{patterns!r}]")
        firsts = {name: name for name in fit}
        firsts |= {name: first for name, first in weights.aliases.items() if first in firsts}
        kind = "frozen parameter with floats of 16 bits or more"
        chosen = {firsts[n] for n in matching(firsts, patterns, "averaged_parameters", kind)}
        if sum(params[name].nbytes for name in chosen) > MAX_SEEDED_BYTES:
            raise ConfigError(
                f"averaged_parameters may total {MAX_SEEDED_BYTES >> 20} MiB, as buffers may. "
                "Name only those that the loop moves."
            )
    return [name for name in fit if name in chosen]


def _among_trained(
    names: Sequence[str], params: Mapping[str, torch.Tensor], trained: Collection[str]
) -> set[str]:
    """The short vectors whose nearest matrices are all trained, unlike those of a frozen base."""
    all_trained: dict[str, bool] = {}
    for name in (name for name, param in params.items() if not _is_vector(param)):
        for module in _modules_around(name):
            all_trained[module] = all_trained.get(module, True) and name in trained
    return {
        name
        for name in names
        if _is_vector(params[name]) and params[name].numel() <= _LONGEST_VECTOR
        if next((all_trained[each] for each in _modules_around(name) if each in all_trained), False)
    }


def _is_vector(tensor: torch.Tensor) -> bool:
    return tensor.numel() == max(tensor.shape, default=1)


def _modules_around(name: str) -> list[str]:
    """The innermost comes first."""
    return list(itertools.accumulate(f"{each}." for each in name.split(".")[:-1]))[::-1]


def _bytes_of(tensor: torch.Tensor) -> bytes:
    return tensors.bytes_of(local(tensor).contiguous())


def _like(tensor: torch.Tensor, content: bytes) -> torch.Tensor:
    return tensor_over(content, tensor.dtype).clone().view(tensor.shape)
