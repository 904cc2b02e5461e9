"""Makes a valid value of any wire type, so that a test can send every message that there is."""

import contextlib

import msgspec
from msgspec import inspect as types


def kinds_in(decoder):
    """The tagged messages that it accepts."""
    whole = types.type_info(decoder.type)
    structs = (x for x in getattr(whole, "types", [whole]) if isinstance(x, types.StructType))
    return [each for each in structs if each.tag]


class Samples:
    """Every text is `text`, but for the fields that are `known` by their names and types."""

    def __init__(self, text, known):
        self._text, self._known = text, known

    def of(self, kind):
        """Yields the plainest such message, and then one for each other choice of a field, each
        with what it has chosen."""
        plain = self._plain(kind)
        yield "", plain
        for field in kind.fields:
            if not field.required:
                chosen = {field.name: self._value(field.type, field.name, True)}
                yield field.name, msgspec.structs.replace(plain, **chosen)

    def _plain(self, kind, is_full=False):
        fields = (each for each in kind.fields if each.required or is_full)
        return kind.cls(**{x.name: self._value(x.type, x.name, is_full) for x in fields})

    def _value(self, kind, name="", is_full=False):
        """It is never empty, zero or None, where the type allows anything else."""
        with contextlib.suppress(KeyError):
            return self._known[name, type(kind)]
        match kind:
            case types.StructType():
                return self._plain(kind, is_full)
            case types.NamedTupleType():
                return kind.cls(*(self._value(each.type, each.name) for each in kind.fields))
            case types.UnionType():
                chosen = next(x for x in kind.types if not isinstance(x, types.NoneType))
                return self._value(chosen, name, is_full)
            case types.Metadata():
                return self._value(kind.type, name, is_full)
            case types.TupleType():
                return tuple(map(self._value, kind.item_types))
            case types.CollectionType():
                return (self._value(kind.item_type),) * max(kind.min_length or 1, 1)
            case types.DictType():
                return {self._value(kind.key_type): self._value(kind.value_type)}
            case types.BytesType():
                return b"\1" * (kind.min_length or min(kind.max_length or 16, 16))
            case types.StrType():
                return self._text
            case types.IntType() | types.FloatType():
                return max(kind.ge or 1, 1)
            case types.EnumType():
                return [*kind.cls][-1]
            case types.LiteralType():
                return kind.values[-1]
        return True
