"""A typed codec for plain values: the same value always gives the same bytes, and no code runs.

Every value becomes a MessagePack `[type name, content]` pair, so that an int key stays an int, a
tuple stays a tuple, and infinity and NaN survive.
"""

from __future__ import annotations

import re
import struct
from collections import Counter, OrderedDict
from collections.abc import Callable
from typing import Any

import msgspec

from swarmfill.errors import ProtocolError, UnsupportedValue

MAX_DEPTH = 64

_FLOAT = struct.Struct("!d")
_NATIVE: dict[str, type] = {kind.__name__: kind for kind in (type(None), bool, str, bytes)}
_SEQUENCES: dict[str, type] = {kind.__name__: kind for kind in (list, tuple, set, frozenset)}
_MAPPINGS: dict[str, type] = {kind.__name__: kind for kind in (dict, OrderedDict, Counter)}
_KNOWN = {*_NATIVE.values(), *_SEQUENCES.values(), *_MAPPINGS.values(), int, float}
EXTENSION = "extension"
_RAW_STR, _RAW_TEXT = "raw str", ("utf-8", "surrogatepass")
_SURROGATE = re.compile("[\ud800-\udfff]")

Reduce = Callable[[Any, str], Any]
"""From a value of an unknown type and its path to plain values, or to NotImplemented."""
Rebuild = Callable[[Any], Any]
"""The inverse of a `Reduce`."""


def child_path(path: str, key: object) -> str:
    return f"{path}.{key}" if path else str(key)


def is_utf8(text: str) -> bool:
    """A file's name that is in another encoding is not, once Python has decoded it."""
    return text.isascii() or not _SURROGATE.search(text)


def require_depth(path: str, depth: int) -> None:
    if depth > MAX_DEPTH:
        raise UnsupportedValue(path, f"it contains itself, or nests over {MAX_DEPTH} deep")


def encode(value: object, reduce: Reduce | None = None, path: str = "", depth: int = 0) -> bytes:
    """Raises `UnsupportedValue`, with its path, for a type that neither it nor `reduce` knows."""

    def tag(value: Any, path: str, depth: int) -> tuple[str, Any]:
        require_depth(path, depth)
        kind, name = type(value), type(value).__name__
        if kind is str:
            return (name, value) if is_utf8(value) else (_RAW_STR, value.encode(*_RAW_TEXT))
        if kind not in _KNOWN:
            plain = reduce(value, path) if reduce else NotImplemented
            if plain is NotImplemented:
                raise UnsupportedValue(path, f"{name} is neither an array nor a plain value")
            return EXTENSION, tag(plain, path, depth + 1)
        if kind is int:
            return name, value.to_bytes(value.bit_length() // 8 + 1, "big", signed=True)
        if kind is float:
            return name, _FLOAT.pack(value)
        if name in _MAPPINGS:
            return name, [
                (tag(key, path, depth + 1), tag(item, child_path(path, key), depth + 1))
                for key, item in value.items()
            ]
        if name in _SEQUENCES:
            items = [tag(item, child_path(path, at), depth + 1) for at, item in enumerate(value)]
            if isinstance(value, set | frozenset):  # Their order differs between processes.
                items.sort(key=msgspec.msgpack.encode)
            return name, items
        return name, value

    return msgspec.msgpack.encode(tag(value, path, depth))


def type_name(data: bytes) -> str:
    """Of the value that `data` encodes."""
    try:
        return msgspec.msgpack.decode(data, type=tuple[str, msgspec.Raw])[0]
    except (msgspec.DecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed values: {error}") from None


def decode(data: bytes, rebuild: Rebuild | None = None) -> Any:
    """Raises `ProtocolError` for anything that `encode` cannot have written."""

    def untag(tagged: Any, depth: int) -> Any:
        if depth > MAX_DEPTH:
            raise ValueError(f"nested over {MAX_DEPTH} deep")
        if type(tagged) is not list:
            raise ValueError("unknown type")
        name, content = tagged
        kind, depth = type(content), depth + 1
        if kind is _NATIVE.get(name):
            return content
        if name == EXTENSION and rebuild:
            return rebuild(untag(content, depth))
        if kind is bytes and name == _RAW_STR:
            return content.decode(*_RAW_TEXT)
        if kind is bytes and name == "int":
            return int.from_bytes(content, "big", signed=True)
        if kind is bytes and name == "float":
            return _FLOAT.unpack(content)[0]
        if kind is list and name in _SEQUENCES:
            return _SEQUENCES[name]([untag(item, depth) for item in content])
        if kind is list and name in _MAPPINGS:
            items = {untag(key, depth): untag(item, depth) for key, item in content}
            return items if name == "dict" else _MAPPINGS[name](items)
        raise ValueError("unknown type")

    try:
        return untag(msgspec.msgpack.decode(data), 0)
    except (
        ValueError,
        TypeError,
        LookupError,
        OverflowError,
        RecursionError,
        struct.error,
    ) as error:
        raise ProtocolError(f"malformed values: {error}") from None
    finally:
        rebuild = None  # It may hold arrays, and `untag` refers to itself, so it is freed late.
