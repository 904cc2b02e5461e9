"""A streaming run's whole state, held with no model and no PyTorch.

Its layout and its parts are the group's. It steps the outer state and the sampler, and passes on
all else unchanged: frozen weights, the adapter's own values and the seeded state.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Collection, Hashable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from swarmfill.data.lending import Lender
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError, LayoutMismatch
from swarmfill.outer import books
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.outcome import Outcome
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.state import OuterState
from swarmfill.roots import Seals
from swarmfill.state import codec, pages
from swarmfill.state.layout import Description, Load, require_same
from swarmfill.state.parts import Parts
from swarmfill.updates.results import Update

PARTS_NOTE = "streaming parts"
"""The founder's note of the state's parts. Only a streaming run has it."""
_ADAPTER = "swarmfill"
_LEAST_MAPPED_BYTES = 1 << 21


@dataclass(frozen=True)
class _Foreign:
    """A value that only the adapter can rebuild, such as a tensor's name."""

    plain: Any


class _Step:
    """One step of the state. Most steps are never described, so the values are encoded late."""

    def __init__(self, describe: Callable[[], Description], views: Sequence[memoryview]) -> None:
        self._describe, self._views = functools.cache(describe), views

    def describe(self) -> Description:
        return self._describe()

    def buffers(self) -> Sequence[memoryview]:
        return list(self._views)


class _Load:
    """A pull writes the arrays where they lie, so only the values are left to take on."""

    def __init__(self, take: Callable[[Description], None], views: Sequence[memoryview]) -> None:
        self._take, self._views = take, views

    def buffers(self) -> Sequence[memoryview]:
        return list(self._views)

    def begin(self, description: Description) -> None:
        self._take(description)

    def settle(self, tensors: Sequence[int]) -> None:
        pass

    def finish(self, description: Description) -> None:
        self._take(description)


class HeldState:
    """A `swarmfill.State` with the layout of `description`, and zeros until it is pulled."""

    unit, touches_exactly = "group step", True

    def __init__(self, description: Description) -> None:
        values = _streaming_values(description)
        self._specs, self._terms = description.tensors, _terms(values)
        self.parts = Parts.decode(values[_ADAPTER]["notes"][PARTS_NOTE])
        self._part_of = functools.cache(self.parts.of)
        specs = {spec.name: spec for spec in self._specs}
        synced = [specs[f"synced.{part}"] for part in range(int(self._terms["parts"]))]
        lengths = [spec.shape[1] for spec in synced]
        self._schedule = Schedule.of(
            int(self._terms["inner_steps"]), len(synced), None, sum(lengths)
        )
        self._sampler = sampler = _sampler_of(values)
        dealer = Dealer(sampler, Lender(sampler), self._schedule) if sampler else None
        self.outer = OuterState(lengths, synced[0].dtype, int(self._terms["bits"]), dealer)
        # No program can write to a holder's frozen weights, so any change to them is damage too.
        own = {name for name in specs if self._part_of(name)}
        self.seals = self.outer.seals = Seals(True, own, self.outer.digest_of_values)
        arrays = dict(zip(self.outer.names, self.outer.arrays, strict=True))
        self.mapped = {
            name: arrays[name].data.cast("B") if name in arrays else _mapped(spec.nbytes)
            for name, spec in specs.items()
            if name in arrays or spec.nbytes >= _LEAST_MAPPED_BYTES
        }
        """The tensors that have pages of their own."""
        self._changes = 0
        self.is_pending = False
        """Whether a trainer at work had steps left to send, at the last update."""
        self._views = [
            self.mapped[name] if name in self.mapped else memoryview(bytearray(spec.nbytes))
            for name, spec in specs.items()
        ]
        self._take(description)

    @property
    def notes(self) -> Mapping[str, Any]:
        """The founder's."""
        return dict(self._values[_ADAPTER]["notes"])

    @property
    def trainer_step(self) -> int:
        return books.inner_step(self.outer, self._schedule)

    @property
    def version(self) -> tuple[int, int]:
        """The weights go on changing at one `trainer_step`, while the last work is sent."""
        return self.trainer_step, self._changes

    def touches(self, update: Update) -> list[str | None]:
        return [self._part_of(name) for name in self.outer.touches(update)]

    def apply(self, update: Update) -> Outcome:
        outcome = self.outer.apply(update, lambda name: self._part_of(name) in update.scope)
        self._changes += any(each.counted for each in outcome.syncs)
        self.is_pending = any(x.pending and not x.hung for x in outcome.headers.values())
        return outcome

    def capture(self) -> _Step:
        values, seeded = self._values | {"outer": self.outer.state_dict()}, self._seeded
        if self._sampler:
            values["sampler"] = self._sampler.state_dict()

        def describe() -> Description:
            return Description(self._specs, codec.encode(values, _plain), seeded)

        return _Step(describe, self._views)

    def load(self, description: Description) -> Load:
        require_same(self._specs, description.tensors)
        for name, theirs in _terms(_streaming_values(description)).items():
            if theirs != self._terms[name]:
                raise LayoutMismatch(name, self._terms[name], theirs)
        return _Load(self._take, self._views)

    # With these four, the worker fetches a member's seeded state now and then, and serves that.

    def copy_seeded(self) -> bytes:
        return self._seeded

    def merge_seeded(self, own: bytes, theirs: bytes) -> bytes:
        return theirs

    def seeded_entries(self) -> dict[Hashable, bytes]:
        return {}  # No program can set any.

    def take_seeded(self, theirs: bytes, kept: Collection[Hashable] = ()) -> None:
        self._seeded = theirs

    def _take(self, description: Description) -> None:
        self._values, self._seeded = _streaming_values(description), description.seeded
        self._changes, self.is_pending = self._changes + 1, False
        self.outer.load_state_dict(self._values["outer"])
        if self._sampler:
            self._sampler.load_state_dict(self._values["sampler"])


def is_finished(description: Description) -> bool:
    """Whether that state of a streaming run has used up its data."""
    return bool((sampler := _sampler_of(_streaming_values(description))) and sampler.done)


def _streaming_values(description: Description) -> dict[str, Any]:
    values = codec.decode(description.values, _Foreign)
    match values:
        case {"swarmfill": {"notes": dict(notes)}} if notes.get(PARTS_NOTE):
            return dict(values)
        case {"swarmfill": {"settings": _}}:
            kind = "trains by Replica or plain DiLoCo, whose steps need PyTorch"
        case _:
            kind = "has a state and an `apply` of its program's own"
    raise ConfigError(
        f"Only a run of StreamingDiLoCo can be held or followed, and this one {kind}. "
        "Start its own program as a standby, or use `swarmfill pull`."
    )


def _terms(values: Mapping[str, Any]) -> dict[str, str]:
    """The settings that `apply` depends on, and that the state's own values do not carry."""
    names = "parts", "inner_steps", "bits", "the sampler's length"
    settings = values[_ADAPTER]["settings"]
    sources = sorted((n, each) for n, each in settings.items() if n.startswith("the source "))
    return {name: settings.get(name, "missing") for name in names} | {"the sources": str(sources)}


def _sampler_of(values: Mapping[str, Any]) -> Sampler | None:
    return Sampler.of(values["sampler"]) if "sampler" in values else None


def _plain(value: object, path: str) -> Any:
    return value.plain if isinstance(value, _Foreign) else NotImplemented


def _mapped(size: int) -> memoryview:
    return memoryview(pages.zeroed(size))
