"""A typed codec for plain values: the same value always gives the same bytes, and no code runs.

Every value becomes a MessagePack `[type name, content]` pair, so that an int key stays an int, a
tuple stays a tuple, and infinity and NaN survive.
"""

from __future__ import annotations

import re
import struct
from collections import Counter, OrderedDict
from collections.abc import Callable, Collection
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


class Listed(list[Any]):
    """A long list of plain values, few of which change between two encodings. Never write to it.

    It has the bytes of an ordinary list, and encodes each item only once.
    """

    encoded: list[msgspec.Raw]

    @classmethod
    def of(cls, items: list[Any]) -> Listed:
        made = cls(items)
        made.encoded = [msgspec.Raw(encode(each)) for each in items]
        return made

    def with_item(self, at: int, item: Any) -> Listed:
        made = Listed(self)
        made.encoded = self.encoded.copy()
        made[at], made.encoded[at] = item, msgspec.Raw(encode(item))
        return made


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
    return msgspec.msgpack.encode(_tag(value, reduce, path, depth))


def _tag(value: Any, reduce: Reduce | None, path: str, depth: int) -> tuple[str, Any]:
    """An inner function that called itself would be a cycle, and would keep `reduce`'s arrays."""
    require_depth(path, depth)
    kind, name = type(value), type(value).__name__
    if kind is str:
        return (name, value) if is_utf8(value) else (_RAW_STR, value.encode(*_RAW_TEXT))
    if kind is Listed:
        return "list", value.encoded
    if kind not in _KNOWN:
        plain = reduce(value, path) if reduce else NotImplemented
        if plain is NotImplemented:
            raise UnsupportedValue(path, f"{name} is neither an array nor a plain value")
        return EXTENSION, _tag(plain, reduce, path, depth + 1)
    if kind is int:
        return name, value.to_bytes(value.bit_length() // 8 + 1, "big", signed=True)
    if kind is float:
        return name, _FLOAT.pack(value)
    if name in _MAPPINGS:
        if depth < MAX_DEPTH and _are_ascii(value) and _are_ascii(value.values()):
            return name, [(("str", key), ("str", item)) for key, item in value.items()]
        return name, [
            (
                _tag(key, reduce, path, depth + 1),
                _tag(item, reduce, child_path(path, key), depth + 1),
            )
            for key, item in value.items()
        ]
    if kind is list and depth < MAX_DEPTH and _are_ascii(value):
        return name, [("str", item) for item in value]
    if name in _SEQUENCES:
        items = [
            _tag(item, reduce, child_path(path, at), depth + 1) for at, item in enumerate(value)
        ]
        if isinstance(value, set | frozenset):  # Their order differs between processes.
            items.sort(key=msgspec.msgpack.encode)
        return name, items
    return name, value


def _are_ascii(items: Collection[Any]) -> bool:
    """A sampler has thousands of such texts, which are encoded in every step."""
    return {*map(type, items)} == {str} and all(map(str.isascii, items))


def type_name(data: bytes) -> str:
    """Of the value that `data` encodes."""
    try:
        return msgspec.msgpack.decode(data, type=tuple[str, msgspec.Raw])[0]
    except (msgspec.DecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed values: {error}") from None


def decode(data: bytes, rebuild: Rebuild | None = None) -> Any:
    """Raises `ProtocolError` for anything that `encode` cannot have written."""
    try:
        return _untag(msgspec.msgpack.decode(data), rebuild, 0)
    except (
        ValueError,
        TypeError,
        LookupError,
        OverflowError,
        RecursionError,
        struct.error,
    ) as error:
        raise ProtocolError(f"malformed values: {error}") from None


def _untag(tagged: Any, rebuild: Rebuild | None, depth: int) -> Any:
    if depth > MAX_DEPTH:
        raise ValueError(f"nested over {MAX_DEPTH} deep")
    if type(tagged) is not list:
        raise ValueError("unknown type")
    name, content = tagged
    kind, depth = type(content), depth + 1
    if kind is _NATIVE.get(name):
        return content
    if name == EXTENSION and rebuild:
        return rebuild(_untag(content, rebuild, depth))
    if kind is bytes and name == _RAW_STR:
        return content.decode(*_RAW_TEXT)
    if kind is bytes and name == "int":
        return int.from_bytes(content, "big", signed=True)
    if kind is bytes and name == "float":
        return _FLOAT.unpack(content)[0]
    if kind is list and name in _SEQUENCES:
        return _SEQUENCES[name]([_untag(item, rebuild, depth) for item in content])
    if kind is list and name in _MAPPINGS:
        items = {_untag(key, rebuild, depth): _untag(item, rebuild, depth) for key, item in content}
        return items if name == "dict" else _MAPPINGS[name](items)
    raise ValueError("unknown type")
