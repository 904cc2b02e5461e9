"""Parts: sets of arrays that `apply` can advance without reading one another."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Protocol, runtime_checkable

import msgspec

from swarmfill.errors import ConfigError
from swarmfill.state.layout import Description, Load

Declaration = Mapping[str, Iterable[str] | str]
"""For each part, the dotted paths of its arrays, or of subtrees that hold them."""
Touches = Callable[[Any], Iterable[str] | str | None]
"""Given an update, it names the parts that `apply` will write. None stands for all."""


class Parts:
    """Maps a state's arrays to its parts.

    Plain values, and arrays that no part lists, form the common state.
    """

    def __init__(self, declared: Declaration, apart: Iterable[str] = ()) -> None:
        if not isinstance(declared, Mapping):
            raise ConfigError("`parts` maps each part's name to the paths of its arrays.")
        self.names, self.apart = tuple(declared), frozenset(apart)
        """Each part in `apart` is a part group by itself, and so is sealed and repaired alone."""
        self._owners: dict[str, str] = {}
        for name, paths in declared.items():
            for path in [paths] if isinstance(paths, str) else paths:
                if not (isinstance(name, str) and isinstance(path, str)):
                    raise ConfigError(f"A part's name and paths are text, not {name!r}: {path!r}.")
                if (owner := self._owners.setdefault(path, name)) != name:
                    raise ConfigError(f"{path!r} is in two parts, {owner!r} and {name!r}.")

    def encode(self) -> bytes:
        """Serializes the parts, for a worker that takes them from the group."""
        declared: dict[str, list[str]] = {name: [] for name in self.names}
        for path, name in self._owners.items():
            declared[name].append(path)
        return msgspec.msgpack.encode((declared, sorted(self.apart)))

    @classmethod
    def decode(cls, data: bytes) -> Parts:
        return cls(*msgspec.msgpack.decode(data, type=tuple[dict[str, list[str]], list[str]]))

    def of(self, tensor: str) -> str | None:
        """The part with the longest path that leads to this array."""
        while tensor and tensor not in self._owners:
            tensor = tensor.rpartition(".")[0]
        return self._owners.get(tensor)


def parts_of(state: object) -> Parts | None:
    """A `State` declares its parts as an attribute of that name, which must not change."""
    return getattr(state, "parts", None)


def touched_by(state: object, update: object) -> frozenset[str] | None:
    """The parts that the state says the update will write. None for all, which is the default."""
    touches, parts = getattr(state, "touches", None), parts_of(state)
    if not (touches and parts) or (said := touches(update)) is None:
        return None
    if not isinstance(said, Iterable):
        raise ConfigError(f"`touches` returns the names of parts, or None for all, not {said!r}.")
    names = frozenset([said] if isinstance(said, str) else said)
    if unknown := names.difference(parts.names):
        raise ConfigError(f"`touches` named {min(map(repr, unknown))}, which is not in `parts`.")
    return names


@runtime_checkable
class PartLoad(Protocol):
    """The load of a state that has parts, which needs no `finish`."""

    def begin(self, description: Description) -> None:
        """Takes on the values and seeded state, so that `apply` can run on what has arrived.

        The buffers of the other tensors are written meanwhile, and must stay theirs.
        """

    def settle(self, tensors: Sequence[int]) -> None:
        """The buffers at these places are complete, and `apply` may now use their tensors."""


def finish(load: Load, description: Description) -> None:
    """Ends a load of which every byte has been written and verified."""
    if hasattr(load, "finish") or not isinstance(load, PartLoad):
        load.finish(description)
    else:
        load.begin(description)
        load.settle(range(len(description.tensors)))
