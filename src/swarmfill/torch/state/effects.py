"""Tells whether a program's functions only compute, without calling them."""

from __future__ import annotations

import bisect
import builtins
import dis
import functools
import math
import types
import warnings
from collections.abc import Iterator
from typing import Any

import numpy as np

from swarmfill.torch.state.functions import Unknown, held_by_function, reached

_WRITES = frozenset(
    f"{verb}_{what}"
    for verb in ("STORE", "DELETE")
    for what in ("ATTR", "GLOBAL", "SLICE", "SUBSCR")
) | {"IMPORT_NAME"}
_CHANGING_METHODS = {
    name
    for kind, fixed in ((list, tuple), (set, frozenset), (dict, types.MappingProxyType))
    for name in set(dir(kind)) - set(dir(fixed))
} - {"copy"} | {"backward", "fill", "put"}
_BUILTINS = (
    "abs all any bool divmod enumerate float int isinstance len list max min pow range reversed "
    "round sorted str sum tuple zip"
)
_HARMLESS = (
    *(getattr(builtins, name) for name in _BUILTINS.split()),
    *vars(math).values(),
    *(bisect.bisect_left, bisect.bisect_right, warnings.warn),
    *(np.array, np.asarray, np.clip, np.interp, np.searchsorted, np.where),
    *(np.all, np.any, np.max, np.min, np.round, np.sum),  # A built-in's name leads to these too.
)
_LOOKED_INTO = (
    *(types.FunctionType, types.MethodType, functools.partial),
    types.WrapperDescriptorType,  # The `__call__` of a callable that is judged by itself.
)


def only_compute(functions: list[Any]) -> bool:
    """True if nothing that they name writes, logs, exits, draws a number or reads a clock.

    Whatever is not known to be harmless is taken to do so.
    """
    found = reached(functions)
    return found is not None and all(map(_is_harmless, found))


def keeps_to_its_arguments(method: types.FunctionType) -> bool:
    """True if it writes to nothing else, and whatever else it names only computes."""
    kinds = {each.opname for each in dis.get_instructions(method)}
    try:
        _, *named = held_by_function(method)
    except Unknown:
        return False
    return not kinds & {"STORE_GLOBAL", "IMPORT_NAME"} and all(
        isinstance(each, int | float | str | types.NoneType)
        or any(each is known for known in (super, math, np, warnings))
        or (isinstance(each, type) and method in vars(each).values())  # For `super()`.
        or (callable(each) and only_compute([each]))
        for each in named
    )


def _is_harmless(value: Any) -> bool:
    if isinstance(value, types.CodeType):
        return not any(_writes(each, value) for each in dis.get_instructions(value))
    if not callable(value):
        return not isinstance(value, Iterator)
    if isinstance(value, (*_LOOKED_INTO, np.ufunc)) or any(value is each for each in _HARMLESS):
        return True
    if isinstance(value, type):
        return issubclass(value, Exception)
    if isinstance(value, types.BuiltinMethodType):
        return isinstance(value.__self__, dict)  # The names of its changing methods are caught.
    return isinstance(type(value).__call__, types.FunctionType)


def _writes(instruction: dis.Instruction, code: types.CodeType) -> bool:
    kind, name = instruction.opname, instruction.argval
    if kind in ("LOAD_ATTR", "LOAD_METHOD"):  # A tensor's end in one underscore.
        return name in _CHANGING_METHODS or (name.endswith("_") and not name.endswith("__"))
    return kind in _WRITES or (kind in ("STORE_DEREF", "DELETE_DEREF") and name in code.co_freevars)
