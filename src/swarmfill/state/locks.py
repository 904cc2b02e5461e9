"""How a load reaches the read-only arrays of a tree.

The program may refer to an array that it built from outside the tree, so a load must not put
another in its place. One that `apply` made is looked up in the tree, and may share its memory with
anything, so that one is replaced.
"""

from __future__ import annotations

from collections.abc import Collection, Mapping
from types import SimpleNamespace
from weakref import WeakValueDictionary

import numpy as np

from swarmfill.errors import UnsupportedValue
from swarmfill.state import arrays
from swarmfill.state.arrays import Array
from swarmfill.state.identity import note_lent, token_of, was_lent


class Locks:
    """It refers to no array strongly, since that would keep alive those that `apply` replaces."""

    def __init__(self, built: Mapping[str, Array], is_held: bool = False) -> None:
        locked = locked_in(built)
        writable = [each for name, each in built.items() if name not in locked] if locked else None
        note_lent(built.values() if writable is None else writable, is_held)
        self._locked: WeakValueDictionary[tuple[str, int], object]
        self.loaded(built, locked)

    def lasting(self, named: Mapping[str, Array]) -> tuple[str, ...]:
        """This tree's `Placement.locked`."""
        return tuple(sorted(name for name, key in self._locked if id(named.get(name)) == key))

    def loaded(self, named: Mapping[str, Array], lasting: Collection[str]) -> None:
        tokens = {(n, id(named[n])): token_of(named[n]) for n in lasting if n in named}
        self._locked = WeakValueDictionary(tokens)

    def keeps(self, name: str, array: Array, lasting: Collection[str]) -> bool:
        """Whether a load leaves this array in the tree, as far as its flag decides that."""
        return not is_locked(array) or was_lent(array) or name in lasting

    def require_loadable(self, named: Mapping[str, Array], lasting: Collection[str]) -> None:
        """For a first load, in which every array is one that the program built."""
        for name in self.lasting(named):
            if not (self.keeps(name, named[name], lasting) and self.is_writable(named[name])):
                raise UnsupportedValue(name, "the array is read-only")

    def is_writable(self, array: Array) -> bool:
        """Whether nothing but a flag of numpy's protects its memory."""
        if not is_locked(array) or was_lent(array):
            return True
        if any(n > 1 and not step for n, step in zip(array.shape, array.strides, strict=True)):
            return False  # A broadcast has no room for other values.
        while is_locked(array) and isinstance(array.base, np.ndarray):
            array = array.base
        return array.flags.owndata or not is_locked(array)


def is_locked(array: Array) -> bool:
    return not array.flags.writeable


def locked_in(named: Mapping[str, Array]) -> dict[str, int]:
    """The read-only arrays' names and places."""
    names = list(named) if (places := arrays.oddities(named.values()).locked) else []
    return {names[at]: at for at in places}


def unlocked(array: Array) -> Array:
    """A writable view of an array that `is_writable`. No flag changes, even for a moment."""
    if not array.nbytes:
        return array.copy()
    address = array.__array_interface__["data"][0]
    form = {"shape": array.shape, "strides": array.strides, "typestr": f"|V{array.itemsize}"}
    interface = form | {"data": (address, False), "version": 3}
    return np.asarray(SimpleNamespace(__array_interface__=interface, base=array)).view(array.dtype)


def require_same(name: str, array: Array, loaded: memoryview) -> None:
    """For an array that can be neither written nor replaced, such as a file's read-only mapping."""
    if not np.array_equal(arrays.bytes_of(array), loaded):
        raise UnsupportedValue(
            name,
            "its bytes are not the group's, and its memory cannot be written. Start this worker "
            "again with a writable copy of it",
        )
