"""A model and the objects that train it, as a `swarmfill.State`."""

from __future__ import annotations

import contextlib
import copy
import dataclasses
import functools
import operator
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch.utils import _pytree as pytree

from swarmfill.data import outages
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError, LayoutMismatch, ProtocolError
from swarmfill.roots import Seals
from swarmfill.state import condition, placement
from swarmfill.state.layout import Description, Load, Tensor, require_same
from swarmfill.state.parts import Parts, Touches
from swarmfill.state.placement import Place, Placement, PlacementPlan, Places
from swarmfill.state.restoring import Saved
from swarmfill.torch.compat import catalog
from swarmfill.torch.device import devices
from swarmfill.torch.state import buffers, exportable, places, tensors
from swarmfill.torch.state.components import Component, OptimizerComponent, Stateful
from swarmfill.torch.state.extras import component_of
from swarmfill.torch.state.memo import LayoutMemo, ViewMemo
from swarmfill.torch.state.probe import Probe
from swarmfill.torch.state.restoring import OWN, Restore, require_settings, values_of
from swarmfill.torch.state.sentinel import Sentinel
from swarmfill.torch.state.settings import Settings
from swarmfill.torch.state.stream import TensorCapture, TensorLoad, TensorPartLoad
from swarmfill.torch.state.upgrading import upgraded
from swarmfill.torch.state.weights import Weights

_Survey = tuple[tensors.Flat, dict[str, Place]]
_BY_WORKER = frozenset(("buffers", "extra", "objects", "reads", "statistics"))
"""The entries of a description's seeded state that are the worker's own."""


class TorchState:
    """Presents a PyTorch model and the objects that train it as one `swarmfill.State`.

    `objects` are replicated with the model's parameters. Its buffers and `seeded` are copied from
    one donor. `masters` are replicated in the place of the parameters of the same names. `settings`
    are values that every worker must have been started with. A restore may change them, but not the
    `fixed_settings`. `digests` are hashes of values outside the state, which a restore may change
    only if it is told to. `own` are further dense tensors, all on one device, which no program can
    reach and whose form never changes. So a step need not look at each.

    `after_values` runs as soon as a load has replaced the plain values, and `after_load` once every
    tensor has been replaced too. `after_restore` comes between them, with the checkpoint's step and
    the `repr` of each of its settings.
    """

    remedy = (
        "move it into Replica's `after_step`, or make it on every worker inside "
        "`with worker.editing():`. To evaluate other weights, use `editing(undo=True)`"
    )
    """For a program that has changed the state between two commits."""

    def __init__(
        self,
        model: torch.nn.Module | Weights,
        objects: Mapping[str, Stateful] | None = None,
        *,
        seeded: Mapping[str, Stateful] | None = None,
        masters: Mapping[str, torch.Tensor] | None = None,
        own: Mapping[str, torch.Tensor] | None = None,
        settings: Mapping[str, Any] | None = None,
        fixed_settings: Mapping[str, Any] | None = None,
        digests: Mapping[str, str] | None = None,
        after_values: Callable[[], object] | None = None,
        after_restore: Callable[[int, Mapping[str, str]], object] | None = None,
        after_load: Callable[[], object] | None = None,
        probe: bool = True,
    ) -> None:
        objects = objects or {}
        if reserved := {"model", OWN, buffers.NAME} & objects.keys():
            raise ConfigError(f"the name {min(reserved)!r} is taken; choose another")
        self._weights = model if isinstance(model, Weights) else Weights(model)
        self.tensors = {**self._weights.replicated, **(own or {}), **(masters or {})}
        """The replicated tensors that stand outside every state dict."""
        self.constants: Collection[str] = ()
        """Those that no `apply` writes, if a trainer can reach them during one."""
        self._pinned: dict[str, torch.Tensor] = {}
        self.parts: Parts | None = None
        """Set by whoever owns `apply`."""
        self.unparted = ""
        self.touches: Touches | None = None
        self.touches_exactly = False
        self.seals: Seals | None = None
        self.around_restore: Callable[[Callable[[], None]], None] = operator.call
        """A worker of several ranks has one of them restore, and the others take their rows."""
        self.convert: Callable[[Saved], Saved] = lambda saved: saved
        """Rewrites a checkpoint whose layout differs in a way that its owner can bridge."""
        self._after_values, self._after_load = after_values, after_load
        self._after_restore = after_restore
        self.notes: dict[str, Any] = {}
        """Plain values that whoever owns `apply` wants replicated."""
        self.attached: Sequence[bytes] = ()
        """Pieces that another worker may ask for. They are no part of the state."""
        self._incomplete = False
        self._unset = self._weights.unset
        self._modules = self._give_memory(objects, seeded or {})
        self.buffers = buffers.FirstBuffers(self._modules, self._weights.local, self._unset)
        optimizers = {n: o for n, o in objects.items() if isinstance(o, torch.optim.Optimizer)}
        self._optimizers = list(optimizers.values())
        for name, optimizer in optimizers.items() if probe else ():
            catalog.require_replicable(name, optimizer)
        self._name_parameters(optimizers)
        self._components = [
            component_of(name, each, self._weights, self.tensors) for name, each in objects.items()
        ]
        self._fixed = (
            "model.",
            *(f"{component.name}." for component in self._components if component.fixed),
        )
        self.stepped_buffers: set[str] = set()
        """The seeded buffers that `after_step` has written, which a repair takes from its donor."""
        self._sampler = next((s for s in objects.values() if isinstance(s, Sampler)), None)
        self._seeded = [Component(name, each) for name, each in (seeded or {}).items()]
        self._settings = {
            **{component.name: component.kind for component in self._components},
            **{f"seeded.{component.name}": component.kind for component in self._seeded},
            **{name: f"tied to {first!r}" for name, first in self._weights.aliases.items()},
            **{name: repr(value) for name, value in (fixed_settings or {}).items()},
            **{name: repr(value) for name, value in (settings or {}).items()},
            **(digests or {}),
            "probe": repr(probe),
        }
        self._digests = list(digests or {})
        self._replaceable = [*(settings or {}), *self._digests, "probe"]
        self._components.append(buffers.BuffersComponent(buffers.NAME, self.buffers))
        self._began = b""
        """The `Settings` that the run began with."""
        scheduled = any(
            isinstance(o, torch.optim.lr_scheduler.LRScheduler) for o in objects.values()
        )
        self._probe = Probe(optimizers, scheduled) if probe else None
        self._record = self._probe.record if self._probe else None
        self._last: TensorCapture | None = None
        first_own = len(self._weights.replicated)
        steady = slice(first_own, first_own + len(own or {}))
        self._layout, self._views = LayoutMemo(self._fixed, steady), ViewMemo(steady)
        flat, _ = self.survey()  # Refuses an unsupported value now, and not in the first join.
        self._chosen = Settings(objects, self.tensors)
        self._began = self._chosen.packed
        self._devices = devices.among([*flat.tensors.values(), *self._weights.replicated.values()])
        tensors.pack(self._copy_seeded())
        # An optimizer may have been stepped already, and the fixed tensors are always compared.
        others = (*self._fixed, f"{buffers.NAME}.", *(f"{name}." for name in optimizers))
        first = [spec for spec in flat.specs if not spec.name.startswith(others)]
        self._origin = placement.fingerprint([*first, *self._weights.seeded_specs()], {})
        self._own_origin = self._origin
        self.took_seeded = False
        """Whether the last load replaced the seeded state. A repair does not."""

    def capture(self) -> TensorCapture:
        if self._last and self._last.failure:
            raise self._last.failure
        seeded, read, origin = self._copy_seeded(), functools.cache(self._reader()), self._origin

        def pack() -> bytes:
            return tensors.pack({**seeded, "placement": Placement(origin, read()[1]).encode()})

        self._views.captured()
        self._last = TensorCapture(lambda: read()[0], pack, self._devices)
        self._last.buffers_of = self._views.buffers
        self._last.attached = lambda: self.attached
        if seals := self.seals:  # They outlast a step, as a swap may.
            self._last.swapped = seals.is_altered
            self._last.watch = lambda: lambda: not seals.verify(seals.exposed)
        else:
            sentinel = Sentinel(self.tensors.values())
            self._last.swapped, self._last.watch = sentinel.swapped, sentinel.watch
        return self._last

    def pin(self) -> None:
        """Until it is called again, captures read the model's tensors where they lie now.

        So another thread does not follow a program that assigns to their `data` for a while.
        """
        self._pinned = {
            name: tensor.data
            for name, tensor in self._weights.replicated.items()
            if self.tensors[name] is tensor and type(tensor) in (torch.nn.Parameter, torch.Tensor)
        }

    def reformed(self) -> list[str]:
        """The tensors that have had another dtype or shape since `pin`."""
        pairs = ((name, self.tensors[name], old) for name, old in self._pinned.items())
        return [
            name for name, new, old in pairs if (new.dtype, new.shape) != (old.dtype, old.shape)
        ]

    def unpin(self) -> None:
        self._pinned = {}

    def load(self, description: Description) -> Load:
        self.unpin()  # A load may give the model's tensors other memory.
        return self._load(description, None)

    def copy_seeded(self) -> bytes:
        return tensors.pack(self._copy_seeded())

    def merge_seeded(self, own: bytes, theirs: bytes) -> bytes:
        with _well_formed():
            lying = tensors.unpack(own)["placement"]
            return tensors.pack({**tensors.unpack(theirs), "placement": lying})

    def without_seeded(self, theirs: bytes) -> bytes:
        with _well_formed():
            found = tensors.unpack(theirs)
            kept = {key: found[key] for key in found if key not in _BY_WORKER}
            stepped = {name: found["buffers"][name] for name in found.get("stepped", ())}
            return tensors.pack(kept | {"stepped_values": stepped})

    def seeded_entries(self) -> dict[Hashable, bytes]:
        return {key: tensors.pack([value]) for key, value in self._seeded_entries().items()}

    def _seeded_entries(self) -> dict[tuple[str, str], Any]:
        own, kinds = self._copy_seeded(), ("buffers", "extra", "objects", "statistics")
        return {(kind, name): value for kind in kinds for name, value in own[kind].items()}

    def take_seeded(self, theirs: bytes, kept: Collection[Hashable] = ()) -> None:
        own = self._seeded_entries() if kept else {}
        with _well_formed():
            seeded = tensors.unpack(theirs)
            for kind, name in own.keys() & kept:
                seeded[kind][name] = own[kind, name]
            self._take_seeded(seeded)
        if self._after_load:  # It also passes the buffers on to the other ranks.
            self._after_load()

    streams_contents = True

    def restore(self, saved: Saved) -> None:
        """Takes the checkpoint's state, and this program's settings where it has changed them."""
        self.around_restore(functools.partial(self._restore, saved))

    def memory_owners(self) -> list[object]:
        """Returns the objects that stand for this state's memory, to be weakly referenced.

        The tensors are left out, since PyTorch cannot swap one that has a weak reference.
        """
        return [self, *self._modules.values()]

    def _restore(self, saved: Saved) -> None:
        saved = saved.safe_for(self)
        ours = self.capture().describe()
        self._last = None
        with _well_formed():
            saved = dataclasses.replace(saved, description=upgraded(saved.description))
            saved = self.convert(saved)
            plan = Restore(
                saved, ours, self._components, self._chosen, self._replaceable, self._digests
            )
            changed = self.buffers.changed(plan.saved_buffers(), saved.prefer)
            rewritten = plan.rewritten()
        for module in (self._modules[name] for name in sorted(plan.fresh & self._modules.keys())):
            if blank := self._unset.first_of([*module.parameters(), *module.buffers()]):
                raise ConfigError(
                    f"Cannot restore: {blank!r} was built on the meta device, and the checkpoint "
                    "has no values for it. Nothing was loaded. Build it on a real device."
                )

        def resume() -> None:
            plan.require_loaded(rewritten, self.survey()[0])
            self._record = self._probe.record if self._probe else None
            self._began, self._origin = self._chosen.packed, self._own_origin
            plan.finish()
            self.buffers.resume(changed)
            if self._after_restore:
                self._after_restore(saved.step, plan.settings)

        load = self._load(rewritten.description, resume)
        condition.note_mixed(self)
        rewritten.fill(load)

    def _load(self, description: Description, resume: Callable[[], None] | None) -> Load:
        """Begins a load. A restore passes `resume`, which runs at the end.

        A restore skips the probe's check, since it has no group whose bits it must match.
        """
        ours, own = self.survey()
        specs = {spec.name: spec for spec in description.tensors}
        with _well_formed():
            theirs = values_of(description)
            settings = theirs[OWN]["settings"]
            require_settings(self._settings, settings, [*self._settings, *settings])
            seeded = tensors.unpack(description.seeded)
            # An older checkpoint has no record of strides and overlaps, so ours stay as they are.
            said = Placement.decode(seeded["placement"]) if "placement" in seeded else None
            follows = said is not None and said.origin == self._origin
            self._check_tensors(ours.specs, description.tensors, follows)
            if "buffers" in seeded:  # A repair has none.
                self._weights.check_seeded(seeded, forms=not follows)
            for component in self._components:
                component.check(theirs[component.name])
            kept = {s.name: ours.tensors[s.name] for s in ours.specs if specs.get(s.name) == s}
            said = said or Placement(self._origin, {n: p for n, p in own.items() if n in kept})
            if not resume:
                self._check_bits(theirs[OWN]["probe"], own, said.places)
                self.buffers.has_run = True
            plan = self._plan(own, said.places, kept)
            targets = self._allocate(theirs, specs, kept, ours)
        places.lay_out(targets, kept, said.places, plan)
        finish, parts = functools.partial(self._finish, targets, said, resume), self.parts
        if parts is None:
            return TensorLoad(list(targets.values()), finish)
        return TensorPartLoad(
            list(targets.values()),
            finish,
            self._views.views,
            lambda: [at for at, name in enumerate(targets) if parts.of(name) is None],
            functools.partial(self._take_values, targets, said, whole=False),
            functools.partial(setattr, self, "_incomplete", True),
        )

    def begin_run(self) -> None:
        """Called as a run is founded from this state."""
        condition.require_whole(self)
        self.require_values()
        self.buffers.keep()
        self.buffers.has_run = True
        optimizers = {
            c.name: c.target for c in self._components if isinstance(c, OptimizerComponent)
        }
        self.notes |= exportable.notes_of(self._weights.source, optimizers)

    def require_unmoved(self) -> None:
        self._weights.require_unmoved()

    def require_unreplaced(self) -> None:
        self._weights.require_unreplaced()

    def require_values(self) -> None:
        """Raises `ConfigError` for what was built on the meta device and has not been loaded."""
        modules = self._modules.values()
        self._unset.require_none(t for m in modules for t in (*m.parameters(), *m.buffers()))
        self._unset.require_none(self.survey()[0].tensors.values())
        self.buffers.require_values()

    def complete(self) -> None:
        """Every part is at one step. Runs `after_load`, if any has arrived since it last ran."""
        incomplete, self._incomplete = self._incomplete, False
        if incomplete:
            for component in self._components:
                component.complete()
            self._end_load()

    def _end_load(self) -> None:
        self.buffers.hand_out()
        self._unset.clear()
        if self._after_load:
            self._after_load()

    def survey(self) -> _Survey:
        """Returns the replicated tensors as they are now, and their layout in memory."""
        return self._reader()()

    def _give_memory(
        self, objects: Mapping[str, Stateful], seeded: Mapping[str, Stateful]
    ) -> dict[str, torch.nn.Module]:
        """Allocates what was built on the meta device beside the model. Returns every module."""
        named = {**objects, **{f"seeded.{name}": each for name, each in seeded.items()}}
        modules = {n: each for n, each in named.items() if isinstance(each, torch.nn.Module)}
        for name, each in named.items():
            if isinstance(each, torch.nn.Module):
                self._unset.adopt_module(name, each)
            elif isinstance(each, torch.optim.Optimizer):
                params = [group["params"] for group in each.param_groups]
                leaves = pytree.tree_leaves([params, list(each.state.values())])
                self._unset.adopt((name, leaf) for leaf in leaves if torch.is_tensor(leaf))
        return {"model": self._weights.model, **modules}

    def _name_parameters(self, optimizers: dict[str, torch.optim.Optimizer]) -> None:
        """Also takes on parameters that are not the model's, such as master weights."""
        names = {id(tensor): name for name, tensor in self.tensors.items()}
        for owner, optimizer in optimizers.items():
            params = (param for group in optimizer.param_groups for param in group["params"])
            for position, param in enumerate(params):
                if id(param) not in names:
                    names[id(param)] = name = f"{owner}.params.{position}"
                    tensors.spec_of(name, param)
                    self.tensors[name] = param

    def _copy_seeded(self) -> dict[str, Any]:
        objects = {component.name: copy.deepcopy(component.read()) for component in self._seeded}
        statistics = self._copy_statistics()
        seeded = {**self._weights.copy_seeded(), "objects": objects, "statistics": statistics}
        if self._sampler and self._sampler.usual_reads:
            seeded["reads"] = outages.stored(self._sampler.usual_reads, self._sampler.lengths)
        stepped = sorted(self.stepped_buffers & seeded["buffers"].keys())
        return seeded | {"stepped": stepped} if stepped else seeded

    def _copy_statistics(self) -> dict[str, torch.Tensor]:
        return {name: each.detach().clone() for name, each in self.statistics().items()}

    def statistics(self) -> dict[str, torch.Tensor]:
        """The live tensors of further modules that differ by worker."""
        return {f"{c.name}.{n}": t for c in self._components for n, t in c.statistics().items()}

    def _reader(self) -> Callable[[], _Survey]:
        """Takes references now, and leaves the slow part to whoever needs it, on any thread."""
        state_dicts = [component.read() for component in self._components]
        trained = self._trained_flags()
        own = {"settings": self._settings, "probe": self._record, "trained": trained}
        own |= {"began": self._began, "notes": self.notes.copy()}

        components, named, layout = self._components, self.tensors | self._pinned, self._layout

        def flatten() -> _Survey:
            flat, pairs = tensors.Flat(named), zip(components, state_dicts, strict=True)
            flat.encode({OWN: own, **{c.name: c.arrange(each, flat) for c, each in pairs}})
            return flat, layout.survey(flat)

        return flatten

    def _trained_flags(self) -> bytes:
        return bytes(map(operator.attrgetter("requires_grad"), self.tensors.values()))

    def _take_flags(self, flags: bytes) -> None:
        for tensor, trained in zip(self.tensors.values(), flags, strict=True):
            tensor.requires_grad, tensor.grad = bool(trained), None

    def _is_fixed(self, name: str) -> bool:
        return name in self.tensors or name.startswith(self._fixed)

    def _check_bits(self, record: Any, ours: Places, theirs: Places) -> None:
        if not self._probe:
            return
        self._probe.require_same(record)
        turned = {}
        for name in sorted((ours.keys() | theirs.keys()) & self.tensors.keys()):
            param, strides = self.tensors[name], theirs[name].strides if name in theirs else None
            if (strides := strides or placement.c_strides(tuple(param.shape))) != param.stride():
                turned[name] = param, strides
        self._probe.require_same_in(record, turned)

    def _check_tensors(
        self, ours: Sequence[Tensor], theirs: Sequence[Tensor], follows: bool
    ) -> None:
        """Raises `LayoutMismatch` if our tensors do not match the group's.

        An optimizer makes its tensors as it goes, so either side may lack some of those. If this
        worker began as the run did (`follows`), they may also have changed shape or type.
        """
        if ours is theirs:
            return
        own, others = ({spec.name: spec for spec in side} for side in (ours, theirs))
        differing = [
            name
            for name in own | others
            if own.get(name) != others.get(name)
            and (self._is_fixed(name) or (name in own and name in others and not follows))
        ]
        mine, other = ([side[n] for n in differing if n in side] for side in (own, others))
        require_same(mine, other, in_order=False)
        for name, spec in zip(self.tensors, theirs, strict=False):
            if name != spec.name:  # Gradients and flags are sent by position.
                raise LayoutMismatch(name, f"declared before {spec.name!r}", "after it")

    def _plan(self, ours: Places, theirs: Places, kept: dict[str, torch.Tensor]) -> PlacementPlan:
        """Removes from `kept` the tensors whose layout in memory differs from the group's."""
        placed = sorted((ours.keys() | theirs.keys()) & kept.keys())
        held = dict.fromkeys(sorted(placed, key=lambda name: -kept[name].nbytes))
        plan = placement.plan(ours, theirs, held, set(filter(self._is_fixed, held)))
        for name in plan.moved:
            del kept[name]
        return plan

    def _allocate(
        self,
        theirs: Any,
        specs: dict[str, Tensor],
        kept: dict[str, torch.Tensor],
        ours: tensors.Flat,
    ) -> dict[str, torch.Tensor]:
        made = kept.copy()
        for component in self._components:
            made |= component.allocate(theirs[component.name], specs, kept)
        for name in (ours.tensors.keys() - kept.keys()) & specs.keys():
            device = ours.tensors[name].device  # A replacement goes where its forerunner is.
            if name not in made or made[name].device != device:
                made[name] = tensors.allocate(specs[name], device)
        return {n: made[n] if n in made else tensors.allocate(s) for n, s in specs.items()}

    def _finish(
        self,
        targets: dict[str, torch.Tensor],
        said: Placement,
        resume: Callable[[], None] | None,
        description: Description,
    ) -> None:
        self._take_values(targets, said, description, whole=True)
        if resume:
            resume()
        self._incomplete = False
        self._end_load()

    def _take_values(
        self,
        targets: dict[str, torch.Tensor],
        said: Placement,
        description: Description,
        whole: bool,
    ) -> None:
        theirs = tensors.rebuild(description.values, targets.__getitem__, places=said.places)
        # A further module's load puts constants in the place of its statistics.
        seeded = {"statistics": self._copy_statistics(), **tensors.unpack(description.seeded)}
        self._record, self._origin = theirs[OWN]["probe"], said.origin
        if theirs[OWN]["began"] not in (self._began, b""):
            self._chosen.log_taken_over(theirs[OWN]["began"])
        self._began, self.notes = theirs[OWN]["began"], theirs[OWN]["notes"]
        self._take_flags(theirs[OWN]["trained"])
        for component in self._components:
            (component.load if whole else component.begin)(theirs[component.name], targets)
        self._take_seeded(seeded)
        if self._after_values:
            self._after_values()

    def _take_seeded(self, seeded: dict[str, Any]) -> None:
        self.took_seeded = "buffers" in seeded
        if self.took_seeded:
            self._weights.load_seeded(seeded)
        self._weights.load_buffers(seeded.get("stepped_values", {}))
        self.stepped_buffers.update(seeded.get("stepped", ()))
        if self._sampler and (reads := seeded.get("reads")):
            self._sampler.usual_reads = outages.loaded(reads, self._sampler.lengths)
        for name, live in self.statistics().items():
            if (values := seeded.get("statistics", {}).get(name)) is not None:
                live.detach().copy_(values)
        for component in self._seeded if "objects" in seeded else ():
            component.target.load_state_dict(seeded["objects"][component.name])


@contextlib.contextmanager
def _well_formed() -> Iterator[None]:
    try:
        yield
    except (LookupError, TypeError, AttributeError) as error:
        raise ProtocolError(f"the group's state is not this adapter's: {error!r}") from error
