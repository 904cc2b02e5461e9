"""Divides a state into parts: runs of parameters, each with all that a step changes beside it."""

from __future__ import annotations

import contextlib
import functools
import itertools
import logging
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

import torch
from torch.optim import Optimizer

from swarmfill.errors import UnsupportedValue
from swarmfill.state.layout import Tensor
from swarmfill.state.parts import Parts
from swarmfill.state.placement import Places
from swarmfill.torch.compat import catalog, stepping
from swarmfill.torch.compat.patience import awaiting_memory
from swarmfill.torch.state import buffers, separable
from swarmfill.torch.state.average import Average
from swarmfill.torch.state.components import Stateful
from swarmfill.torch.state.tensors import Flat
from swarmfill.torch.state.torch_state import TorchState
from swarmfill.updates.results import Update

log = logging.getLogger(__name__)

PART_BYTES = 8 << 20
"""Of parameters. Smaller ones are gathered up to this, so that a part is worth its round trip."""
_FEWEST_PARTS = 32
"""A small model is divided more finely, as far as its parameters allow."""
_MAX_COMMON_BYTES = 16_000_000
_SURVEYED_STEPS = 3
"""A third party's optimizer has made all the kinds of its state by then."""


class Division:
    """Sets the state's `parts`, or else its `unparted`. `obstacle` is a reason known already."""

    def __init__(
        self, state: TorchState, objects: Mapping[str, Stateful], probe: bool, obstacle: str = ""
    ) -> None:
        self._state = state
        self._optimizers = {n: o for n, o in objects.items() if isinstance(o, Optimizer)}
        ours = all(map(stepping.is_ours, self._optimizers.values()))
        self._surveys_left = 0 if ours else _SURVEYED_STEPS
        flat, places = state.survey()
        self._survey = _leaders(state, objects, flat), _followers(state, objects), places
        self._divide()
        self._obstacle = obstacle or self._in_memory(flat, places) or self._in_optimizers(probe)
        self.review()

    def _divide(self, apart: Collection[str] = ()) -> None:
        """The tensors that are `apart` share no part, and no part group, with any other."""
        leaders, followers, places = self._survey
        own = _gather([each for each in leaders if each.name in apart], followers, places)
        declared = _gather([each for each in leaders if each.name not in apart], followers, places)
        # Workers agree on the names of these, but not on their sizes or on which are equal.
        declared |= {buffers.NAME: [buffers.NAME]} if self._state.buffers.slots else {}
        self._parts = Parts(own | declared, apart=own)
        self._part_of = functools.cache(self._parts.of)

    def review(self) -> None:
        """Comes before each life of a worker, since the program may have changed its objects."""
        self._state.require_unmoved()
        reason = self._obstacle
        for name, optimizer in self._optimizers.items():
            if not reason and (hook := separable.hook_of(optimizer)):
                reason = f"{_titled(name, optimizer)} {hook}, which may touch any parameter"
        self._state.parts, self._state.unparted = None if reason else self._parts, reason

    def declare(self, writes: Callable[[Update], Iterable[str]], own: Collection[str] = ()) -> None:
        """`writes` names the tensors that an update changes. No program can reach those `own`."""
        self._divide({*own})
        self.review()

        def touches(update: Update) -> set[str]:
            parts = map(self._part_of, writes(update))
            return {part for part in parts if part is not None}

        self._state.touches, self._state.touches_exactly = touches, True

    def positions(self, update: Update, tensors: Iterable[str]) -> list[int] | None:
        """Of those in the update's scope. None if it leaves nothing out."""
        if not update.partial:
            return None
        scope = set(update.scope)
        return [at for at, name in enumerate(tensors) if self._part_of(name) in scope]

    def names(self, update: Update, tensors: Iterable[str]) -> list[str]:
        names = list(tensors)
        positions = self.positions(update, names)
        return names if positions is None else [names[at] for at in positions]

    @contextlib.contextmanager
    def stepping(self, update: Update, absent: Sequence[torch.Tensor]) -> Iterator[None]:
        """Spans the optimizers' step, which this worker leaves to the donors for those `absent`."""
        for optimizer in self._optimizers.values() if absent else ():
            separable.count_step(optimizer, set(map(id, absent)))
        try:
            with awaiting_memory():
                yield
        except Exception as error:  # It runs the user's optimizer, which may raise anything.
            if not update.partial:
                raise
            # The join's last check finds whatever this has left wrong.
            log.info("The optimizer failed on some of its parameters: %r", error)
        if self._surveys_left and not update.partial:
            self._surveys_left -= 1
            self._require_sendable()

    def _require_sendable(self) -> None:
        """Otherwise a large state might train for hours before a join or a save first reads it."""
        try:
            self._state.survey()
        except UnsupportedValue as error:
            name, key = error.path.partition(".")[0], error.path.rpartition(".")[2]
            if name not in self._optimizers:
                raise
            kind = type(self._optimizers[name]).__name__
            raise catalog.keeps_an_object(name, kind, key, error.reason) from None

    def _in_memory(self, flat: Flat, places: Places) -> str:
        for name, place in places.items():
            if name in flat.tensors and self._parts.of(name) != self._parts.of(place.home):
                return f"{name!r} shares memory with {place.home!r}, which is in another part"
        common = {s.name: s.nbytes for s in flat.specs if self._parts.of(s.name) is None}
        if sum(common.values()) >= _MAX_COMMON_BYTES:
            largest = max(common, key=common.__getitem__)
            return f"{largest!r} belongs to no parameter, and is too large for the common state"
        return ""

    def _in_optimizers(self, probe: bool) -> str:
        for name, optimizer in self._optimizers.items():
            if obstacle := separable.obstacle_in(optimizer, probe):
                return f"{_titled(name, optimizer)} {obstacle}"
        return ""


def _titled(name: str, optimizer: Optimizer) -> str:
    return f"{name!r} ({type(optimizer).__name__})"


def _leaders(state: TorchState, objects: Mapping[str, Stateful], flat: Flat) -> list[Tensor]:
    """The parameters and constant buffers, and those of further modules, such as a teacher."""
    names = set(state.tensors)
    for owner, module in objects.items():
        if isinstance(module, torch.nn.Module) and _loads_in_place(module):
            named = itertools.chain(
                module.named_parameters(owner, remove_duplicate=False),
                module.named_buffers(owner, remove_duplicate=False),
            )
            names.update(name for name, _ in named)
    return [spec for spec in flat.specs if spec.name in names]


def _loads_in_place(root: torch.nn.Module) -> bool:
    """Its load then copies each tensor onto itself, which PyTorch skips."""
    methods = ("state_dict", "_save_to_state_dict", "load_state_dict")
    return not any(
        module._state_dict_hooks
        or module._load_state_dict_pre_hooks
        or module._load_state_dict_post_hooks
        or any(getattr(type(module), m) is not getattr(torch.nn.Module, m) for m in methods)
        for module in root.modules()
    )


def _followers(state: TorchState, objects: Mapping[str, Stateful]) -> dict[str, list[str]]:
    """For each parameter, the paths that its optimizer state and its average have, or will."""
    return {
        name: [
            f"{owner}.of.{name}"
            if isinstance(each, Average)
            else f"{owner}.state.{name.removeprefix('model.')}"
            for owner, each in objects.items()
            if isinstance(each, Average | Optimizer)
        ]
        for name in state.tensors
    }


def _gather(
    leaders: Sequence[Tensor], followers: Mapping[str, Sequence[str]], places: Places
) -> dict[str, list[str]]:
    """Each of `leaders` takes the paths that follow it, and any leader that it overlaps.

    It goes by names and sizes alone, so neither training nor freezing changes the result.
    """
    target = min(PART_BYTES, sum(spec.nbytes for spec in leaders) // _FEWEST_PARTS)
    declared: dict[str, list[str]] = {}
    by_home: dict[str, str] = {}
    name, filled = "", 0
    for spec in leaders:
        home = places[spec.name].home if spec.name in places else spec.name
        if home not in by_home:
            if not name or filled + spec.nbytes > target:
                name, filled = spec.name, 0
            by_home[home] = name
            filled += spec.nbytes
        declared.setdefault(by_home[home], []).extend([spec.name, *followers.get(spec.name, ())])
    return declared
