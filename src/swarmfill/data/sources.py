"""What a program says about its data, checked and in the form in which the group keeps it."""

from __future__ import annotations

import bisect
import functools
import math
import numbers
import operator
import re
import reprlib
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any, TypeVar

import msgspec

from swarmfill.errors import ConfigError
from swarmfill.net.name_rules import LAB_NAME

T = TypeVar("T")
Stages = tuple[tuple[int, T], ...]
"""Values, each with the count of samples from which it applies. The first count is 0."""

PLAIN = "data"
"""The name of a plain sampler's only source."""
SOURCE_SPACE = 10**14
"""In a mixture, a sample's number is its index, plus so many times its source's slot."""
MOST_SOURCES, _MOST_STAGES, _MOST_WEIGHTS = 4096, 1000, 20_000
_NAME = re.compile(r"[\w.:/+-]{1,64}")
_LONGEST_FINGERPRINT = 256


@dataclass(frozen=True)
class Source:
    """One indexed data set of a mixture.

    `weight` is its share of the samples, relative to the other sources'. A dict gives the weight
    from each count of the run's samples on. With no weights, the sources all end together.
    `epochs` and `block` replace the sampler's, and `epochs=math.inf` repeats it for ever. Only the
    workers of its `labs` get its samples, if it names any.
    """

    length: int
    _: KW_ONLY
    weight: float | Mapping[int, float] | None = None
    epochs: float | None = None
    labs: Sequence[str] | None = None
    block: int | None = None
    fingerprint: str | None = None


class Declared(msgspec.Struct, frozen=True, omit_defaults=True):
    length: int
    weights: Stages[float] = ((0, 1.0),)
    epochs: float | None = None
    """None for the sampler's, and 0 for no end."""
    labs: tuple[str, ...] = ()
    block: int | None = None
    fingerprint: str | None = None

    @property
    def identity(self) -> str:
        """What every worker must agree on."""
        labs = f" in {' and '.join(self.labs)}" if self.labs else ""
        mark = f" with the fingerprint {self.fingerprint}" if self.fingerprint else ""
        return f"{self.length:,} samples{labs}{mark}"


Declaration = dict[str, Declared | None]
"""By name. None says that the source is dropped."""


def declared(sources: Mapping[str, Source | None], epochs: float | None) -> str:
    """Checks them, and gives their `Declaration` as text. `epochs` are the sampler's."""
    if len(sources) > MOST_SOURCES:
        raise ConfigError(f"A sampler has at most {MOST_SOURCES:,} sources, not {len(sources):,}.")
    found: Declaration = {}
    for name, source in sources.items():
        if not (isinstance(name, str) and _NAME.fullmatch(name)):
            raise ConfigError(
                f"{reprlib.repr(name)} cannot name a source. Use up to 64 letters, digits and "
                "any of _ . : / + -"
            )
        if not isinstance(source, Source | None):
            kind = type(source).__name__
            raise ConfigError(f"{name!r} must be a swarmfill.Source(length), not of type {kind}")
        try:
            found[name] = _declared(source, epochs) if source else None
        except ConfigError as error:
            raise ConfigError(f"In the source {name!r}, {error}") from None
    unweighed = [name for name, each in sources.items() if each and each.weight is None]
    kept = [each for each in found.values() if each]
    if 0 < len(unweighed) < len(kept):
        raise ConfigError(f"Give every source a weight, or none. {unweighed[0]!r} has none.")
    if sum(len(each.weights) for each in kept) > _MOST_WEIGHTS:
        raise ConfigError(
            f"The sources may have {_MOST_WEIGHTS:,} weights in all. Use fewer steps."
        )
    if not any(weight for each in kept for _, weight in each.weights):
        raise ConfigError("A sampler needs a source whose weight is above 0.")
    return msgspec.json.encode(found, order="sorted").decode()


@functools.lru_cache(16)
def from_text(text: str) -> Declaration:
    return msgspec.json.decode(text, type=Declaration)


def declared_in(settings: Mapping[str, Any]) -> Declaration:
    """A plain sampler's settings describe one source."""
    if settings["sources"]:
        return from_text(settings["sources"])
    return {PLAIN: Declared(settings["length"], fingerprint=settings["fingerprint"])}


def _declared(source: Source, default_epochs: float | None) -> Declared:
    length = whole("length", source.length, most=SOURCE_SPACE)
    epochs = source.epochs
    if epochs is not None:
        epochs = 0 if epochs == math.inf else checked_epochs(epochs)
    weight = source.weight
    if weight is None:
        weight = length * ((default_epochs if epochs is None else epochs) or 1)
    block = None if source.block is None else whole("block", source.block)
    terms = staged("weight", weight, _weight), epochs, _labs(source.labs), block
    return Declared(length, *terms, checked_fingerprint(source.fingerprint))


def _weight(name: str, value: Any) -> float:
    if not (isinstance(value, numbers.Real) and (value == 0 or 1e-30 < float(value) < 1e30)):
        raise ConfigError(
            f"{name} must be a finite number from 0 up, or a dict of those by the samples used, "
            f"not {reprlib.repr(value)}"
        )
    return float(value)


def _labs(labs: Any) -> tuple[str, ...]:
    if labs is None:
        return ()
    is_list = isinstance(labs, Collection) and not isinstance(labs, str) and len(labs) > 0
    if not (is_list and all(isinstance(lab, str) and LAB_NAME.fullmatch(lab) for lab in labs)):
        raise ConfigError(
            "labs must list one or more labs as their certificates name them, such as ['oslo'], "
            f"not {reprlib.repr(labs)}"
        )
    return tuple(sorted(set(labs)))


def staged(name: str, given: Any, check: Callable[[str, Any], T]) -> Stages[T]:
    """One value, or a dict of them by the count of samples from which each applies."""
    if not isinstance(given, Mapping):
        return ((0, check(name, given)),)
    if 0 not in given or len(given) > _MOST_STAGES:
        raise ConfigError(
            f"{name} must have a value from 0 samples on, and at most {_MOST_STAGES:,} in all"
        )
    counts = {whole(f"a key of {name}", count, least=0): each for count, each in given.items()}
    return tuple((count, check(name, counts[count])) for count in sorted(counts))


def stage_at(stages: Sequence[Sequence[Any]], count: int) -> int:
    return bisect.bisect(stages, count, key=operator.itemgetter(0)) - 1


def whole(name: str, value: Any, least: int = 1, most: int = (1 << 63) - 1) -> int:
    if not (hasattr(value, "__index__") and least <= value <= most):
        top = "2**63 - 1" if most >> 62 else f"{most:,}"
        raise ConfigError(
            f"{name} must be a whole number from {least} to {top}, not {reprlib.repr(value)}"
        )
    return operator.index(value)


def checked_epochs(epochs: float) -> float:
    """With a fraction, the run ends within its last epoch."""
    if isinstance(epochs, float) and 0 < epochs < 1 << 53:
        return int(epochs) if epochs.is_integer() else float(epochs)
    return whole("epochs", epochs)


def checked_fingerprint(fingerprint: str | None) -> str | None:
    fits = isinstance(fingerprint, str) and 0 < len(fingerprint) <= _LONGEST_FINGERPRINT
    if fingerprint is not None and not (fits and fingerprint.isprintable()):
        raise ConfigError(
            f"fingerprint must be printable text of 1 to {_LONGEST_FINGERPRINT} characters, such "
            f"as a hash's hexdigest(), not {reprlib.repr(fingerprint)}"
        )
    return fingerprint
