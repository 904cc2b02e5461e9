"""Tells whether a schedule's function is the saved run's, without calling it."""

from __future__ import annotations

import builtins
import contextlib
import dis
import functools
import types
import warnings
from collections.abc import Iterator, Mapping
from numbers import Number
from typing import Any

import numpy as np
import torch
from xxhash import xxh3_64_digest

_MOST_OBJECTS, _MOST_VALUES = 2000, 1 << 20
_ARRAYS = np.ndarray, torch.Tensor
_PLAIN = Number, str, bytes, range, types.NoneType


class Unknown(Exception):
    pass


def digest(functions: list[Any]) -> bytes | None:
    """Of their code, and of the values that it names. An object's other attributes do not count.

    It is None if what they reach is not known.
    """
    with warnings.catch_warnings(action="ignore"):
        if (found := reached(functions)) is None:
            return None
        return xxh3_64_digest(ascii(list(map(_value_of, found))).encode())


def reached(functions: list[Any]) -> list[Any] | None:
    """Their code and all that it names. None if a variable is yet to be set, or it is too much."""
    names: list[str] = []
    with contextlib.suppress(Unknown), warnings.catch_warnings(action="ignore"):
        while True:  # A name may lead to a method, and so to more names.
            found = _reached(functions, names)
            codes = [each for each in found if isinstance(each, types.CodeType)]
            used = {n for code in codes for n in code.co_names + code.co_consts if type(n) is str}
            if used <= set(names):
                return found
            names = sorted(used.union(names))
    return None


def _reached(functions: list[Any], names: list[str]) -> list[Any]:
    found, seen = list(functions), set()
    for each in found:
        if not isinstance(each, _PLAIN + _ARRAYS) and id(each) not in seen:
            seen.add(id(each))
            if len(seen) > _MOST_OBJECTS:
                raise Unknown
            found += _held_by(each, names)
    return found


def _value_of(value: Any) -> Any:
    """A `Parameter` is left out, since it begins with other values each time."""
    if type(value) in _ARRAYS:
        with contextlib.suppress(RuntimeError):  # It may be sparse, or have no memory.
            return value.reshape(-1)[:_MOST_VALUES].tolist()
    return value if isinstance(value, _PLAIN) else ()


def _held_by(value: Any, names: list[str]) -> list[Any]:
    if isinstance(value, types.FunctionType):
        return held_by_function(value)
    if isinstance(value, types.CodeType):
        return [value.co_code, *value.co_names, *value.co_consts]
    if isinstance(value, functools.partial):
        return [value.func, *value.args, *value.keywords.values()]
    if isinstance(value, types.MethodType):
        return [value.__func__, value.__self__]
    if type(value) in (list, tuple):
        return list(value)
    if isinstance(value, set | frozenset):
        return sorted(repr(each) for each in value if isinstance(each, _PLAIN))
    held: list[Any] = [type(value).__call__] if callable(value) else []
    with contextlib.suppress(Exception):
        for key in value if isinstance(value, Mapping) else ():
            held += [key, value[key]] if key in names or isinstance(key, Number) else []
        held += [len(value)] if "len" in names else []
    is_module = isinstance(value, types.ModuleType)  # It might import what it is asked for.
    for name in names:
        with contextlib.suppress(Exception):  # Most of the names are those of other objects.
            held.append(vars(value)[name] if is_module else getattr(value, name))
    return held


def _globals_in(code: types.CodeType) -> Iterator[str]:
    yield from (each.argval for each in dis.get_instructions(code) if each.opname == "LOAD_GLOBAL")
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from _globals_in(inner)


def held_by_function(function: types.FunctionType) -> list[Any]:
    known = vars(builtins) | function.__globals__
    try:
        held = [known[name] for name in _globals_in(function.__code__)]
        held += [cell.cell_contents for cell in function.__closure__ or ()]
    except (KeyError, ValueError):
        raise Unknown from None
    defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
    return [function.__code__, *held, *defaults]
