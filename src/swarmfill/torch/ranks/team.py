"""What a scheme needs of its ranks, and what they are handed at the end of each call."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import Any, TypeVar

import torch
from torch.amp.grad_scaler import GradScaler, OptState
from torch.distributed.device_mesh import DeviceMesh
from torch.optim import Optimizer

from swarmfill.errors import ConfigError, UnsupportedValue
from swarmfill.torch.compat.wrappers import layers
from swarmfill.torch.data.reading import seeded
from swarmfill.torch.member import Training
from swarmfill.torch.memory import assign
from swarmfill.torch.ranks.feed import Feed
from swarmfill.torch.ranks.node import Node, name_of
from swarmfill.torch.ranks.wholes import Wholes, room_for
from swarmfill.torch.state import tensors
from swarmfill.torch.state.components import Component, Stateful
from swarmfill.torch.state.extras import LAMBDAS, LambdasComponent
from swarmfill.torch.state.names import plain
from swarmfill.torch.state.sharding import (
    Sharding,
    is_sharded,
    local,
    placed_like,
    require_no_unseen_ddp,
    rows_in,
    sharding_of,
)
from swarmfill.torch.state.weights import Weights, require_no_inner_ddp
from swarmfill.worker.joining import preparation

T = TypeVar("T")
Tensors = Mapping[str, torch.Tensor]


def open_model(
    model: torch.nn.Module,
    constant_buffers: Sequence[str],
    local_buffers: Sequence[str],
    device: torch.device | str | None,
    data_mesh: DeviceMesh | None = None,
) -> tuple[Weights, Team | None]:
    """The weights as one process would hold them, and the ranks over which they are spread."""
    if not (sharding := sharding_of(model, data_mesh)):
        weights = Weights(model, constant_buffers, local_buffers, device)
        require_no_inner_ddp(model)
        require_no_unseen_ddp(model)
        return weights, None
    require_no_inner_ddp(sharding.model)
    team = Team(sharding, constant_buffers, local_buffers)
    return team.weights, team


class Team:
    """Every rank builds the whole adapter, so all refuse alike. Only rank 0's ever runs."""

    def __init__(
        self, sharding: Sharding, constant_buffers: Sequence[str], local_buffers: Sequence[str]
    ) -> None:
        self._sharding = sharding
        self.node = node = Node(sharding, room_for(sharding.model))
        if not node.leads:
            preparation.close_all()
        self.wholes = Wholes(sharding, node)
        self.weights = Weights(self.wholes.model, constant_buffers, local_buffers, sharding.device)
        self.weights.source = sharding.model
        sharding.leave_alone(self._constant_buffers().values())
        self.training: Training
        self.feed: Feed
        self.guard: Callable[[], AbstractContextManager[None]] = nullcontext
        """Spans each life of the worker, on every rank."""
        self._optimizers: list[Optimizer] = []
        self._stepped: dict[str, Stateful] = {}
        self._components: dict[str, Component] = {}
        self._extra: Mapping[str, Stateful] = {}
        self._scaler: GradScaler | None = None
        self._after_load: Callable[[], object] | None = None
        self._hooked = self._loaded = self.applied = False
        self.gather, self._take = node.task(self.wholes.gather), node.task(self._take_news)
        self._scatter, self._place = node.task(self.wholes.scatter), node.task(self._place_own)
        self._align = node.task(self._take_tables)
        self._placed: dict[str, torch.Tensor] = {}

    # For a scheme's constructor.

    def step_whole(
        self,
        optimizers: Iterable[Optimizer],
        schedulers: Mapping[str, Stateful],
        scaler: GradScaler | None,
        extra: Mapping[str, Stateful],
    ) -> None:
        """Rank 0 steps these on the whole parameters, and the other ranks' follow."""
        sharded = any(map(is_sharded, self._sharding.model.parameters()))
        if scaler and sharded and self._sharding.device.type != "cpu":
            raise ConfigError(
                "Under FSDP2, Replica steps its optimizer on the host, where a GPU's GradScaler "
                "cannot unscale. Nothing was started. Train in bfloat16, which needs no scaler."
            )
        for path, module in self._sharding.model.named_modules(prefix="model"):
            if getattr(module, "max_norm", None) is not None and hasattr(module, "num_embeddings"):
                raise UnsupportedValue(path, "with max_norm, each rank would rescale other rows")
        self._optimizers, self._scaler, self._extra = list(optimizers), scaler, extra
        if any(hasattr(each, "consolidate_state_dict") for each in self._optimizers):
            raise ConfigError(
                "Under Replica, rank 0 steps the whole optimizer, so no ZeroRedundancyOptimizer "
                "can divide it. Nothing was started. Use the one within it, or a DiLoCo."
            )
        self._stepped = {**schedulers, **({"scaler": scaler} if scaler else {})}
        for name, each in {**self._stepped, **extra}.items():
            lambdas = LambdasComponent(name, each) if isinstance(each, LAMBDAS) else None
            self._components[name] = lambdas or Component(name, each)
        if any(hasattr(layer, "eval") for each in self._optimizers for layer in layers(each)):
            raise ConfigError(
                "A schedule-free optimizer's eval() needs its state, which only rank 0 would have. "
                "Nothing was started. With several ranks, use another."
            )
        for optimizer in self._optimizers:
            self.wholes.take_over(optimizer)

    def after_step(self, hook: Callable[[int], object] | None) -> Callable[[int], None] | None:
        """It runs on rank 0 alone, where it finds the whole parameters in the model.

        So it must not move that rank's generators on.
        """

        def on_wholes(step: int) -> None:
            assert hook
            devices = {local(each).device for each in self._sharding.model.parameters()}
            with self.wholes.in_model(), seeded(step, devices):
                hook(step)
            for optimizer in self._optimizers:
                self.wholes.regroup(optimizer)

        self._hooked = hook is not None
        return on_wholes if hook else None

    def after_load(self, hook: Callable[[], object] | None) -> Callable[[], None]:
        """It runs on every rank, once that has its rows."""
        self._after_load = hook
        return lambda: setattr(self, "_loaded", True)

    def attach(self, training: Training, kept: Iterable[torch.Tensor]) -> None:
        """`kept` are the whole tensors that the scheme reads and writes."""
        self.training, self.feed = training, Feed(self.node, training.sampler)
        self.wholes.keep(kept)
        training.state.around_restore = self._restore

    # For every rank at once.

    def call(self, name: str, lead: Callable[[list[Any]], T], given: Any = None) -> T:
        """See `Node.call`. When it ends, each rank has what rank 0 has made of the model."""

        def leading(gathered: list[Any]) -> T:
            try:
                self.feed.show_live()
                return lead(gathered)
            finally:
                if not self.node.links.cause:
                    self.node.await_others()
                    self._hand_out()

        self._sharding.reshard()
        return self.node.call(name, given, leading)

    def reshard(self) -> None:
        self._sharding.reshard()

    def replaced(self) -> str | None:
        """The name of a Parameter that this rank's program has replaced."""
        self.reshard()  # Until then FSDP2 has put others in the model.
        return self.wholes.holdings.replaced()

    def give_gradients(self) -> None:
        stages = self._scaler._per_optimizer_states.values() if self._scaler else ()
        if any(stage["stage"] is not OptState.READY for stage in stages):
            raise ValueError(
                "With several ranks, the optimizer gets its gradients only inside commit(), so the "
                "loop cannot unscale them. Nothing was committed. Take scaler.unscale_() out."
            )
        self._sharding.average_unreduced()
        self.wholes.give_gradients()

    def sharded(self, name: str, read: Callable[[], Tensors]) -> dict[str, torch.Tensor]:
        """Rank 0 reads whole tensors under parameters' names. Each rank gets them placed alike."""

        def lead(_: object) -> None:
            for key, values in read().items():
                self.window(values.shape, values.dtype).copy_(values)
                self._place(key, name_of(values.dtype))

        self.call(name, lead)
        placed, self._placed = self._placed, {}
        return placed

    def placed(self, buffers: Tensors) -> dict[str, torch.Tensor]:
        """Those of these whole tensors that the program's model holds as DTensors become such."""
        own = {plain(n): each for n, each in self._sharding.model.named_buffers("", True, False)}
        return {
            name: placed_like(own[name], each) if is_sharded(own.get(name)) else each
            for name, each in buffers.items()
        }

    def window(self, shape: Sequence[int], dtype: torch.dtype = torch.float32) -> torch.Tensor:
        """The same shared memory each time, through which up to a model's values can pass."""
        return self.wholes.spare.view(dtype)[: torch.Size(shape).numel()].view(tuple(shape))

    def _place_own(self, name: str, dtype: str) -> None:
        param, kind = self.wholes.own(name), getattr(torch, dtype)
        self._placed[name] = placed = torch.empty_like(param.detach(), dtype=kind)
        local(placed).copy_(rows_in(self.window(param.shape, kind), param))

    # For rank 0, inside a call.

    def scatter(self) -> None:
        self._scatter(False, self.wholes.offer(False))

    def after_gathering(self, enter: Callable[[], T], needed: bool) -> T:
        """Outside a worker's life, the program may have written to its shards."""
        self.wholes.require_unmoved()
        if needed:
            self.gather()
        return enter()

    def share_tables(self) -> None:
        """A founder's ranks may each have drawn their own buffers, and rank 0's are the group's."""
        if self.node.size > 1:
            first = self.training.state.buffers.state_dict()
            self._align(tensors.pack({"constant": self._constant_buffers(), "first": first}))

    def _take_tables(self, packed: bytes) -> None:
        if not self.node.leads:
            news, buffers = tensors.unpack(packed), self.training.state.buffers
            for name, values in news["constant"].items():
                assign(self.weights.replicated[name], values)
            buffers.load_state_dict(news["first"])
            buffers.hand_out()

    def _restore(self, restore: Callable[[], None]) -> None:
        self.call("restore", lambda _: self.after_gathering(restore, False))

    def _hand_out(self) -> None:
        loaded, applied = self._loaded, self.applied
        self._loaded = self.applied = False
        if loaded or applied:
            everything = loaded or self._hooked
            news = tensors.pack(self._news(loaded)) if self.node.size > 1 else b""
            self._take(loaded, everything, self.wholes.offer(everything), news)
        self.feed.hand_out()
        self.feed.show_mirror()

    def _news(self, loaded: bool) -> dict[str, Any]:
        names, regrouped = self.weights.names, loaded or self._hooked

        def described(group: dict[str, Any]) -> dict[str, Any]:
            params = "\n".join(names[id(each)] for each in group["params"]) if regrouped else None
            return {**group, "params": params}

        news: dict[str, Any] = {
            "groups": [list(map(described, each.param_groups)) for each in self._optimizers],
            "objects": {name: self._components[name].read() for name in self._objects(loaded)},
        }
        if loaded or self._hooked:
            news["constant"] = self._constant_buffers()
        if loaded and self.training.state.took_seeded:
            news["seeded"] = self.training.seeded.copy()
        elif loaded and (stepped := self.training.state.stepped_buffers):
            buffers = self.training.seeded.copy()["buffers"]
            news["stepped"] = {name: buffers[name] for name in stepped & buffers.keys()}
        if loaded:
            news["first"] = self.training.state.buffers.state_dict()
        return news

    def _take_news(self, loaded: bool, everything: bool, trained: list[bool], news: bytes) -> None:
        self.wholes.scatter(everything, trained)
        if not self.node.leads:
            self._follow(tensors.unpack(news), loaded)
        if loaded:
            if self._after_load:
                self._after_load()
            self.training.seeded.keep()

    def _follow(self, news: dict[str, Any], loaded: bool) -> None:
        if loaded and "seeded" not in news:  # A further module's load overwrites its statistics.
            news["seeded"] = self.training.seeded.copy()
            news["seeded"]["buffers"] |= news.get("stepped", {})
        for optimizer, theirs in zip(self._optimizers, news["groups"], strict=True):
            groups = optimizer.param_groups
            groups[len(theirs) :] = []
            groups += [{} for _ in theirs[len(groups) :]]
            for group, settings in zip(groups, theirs, strict=True):
                if (names := settings.pop("params")) is not None:
                    group["params"] = [self.weights.replicated[n] for n in names.splitlines()]
                group.update(settings)
        for name in self._objects(loaded):
            self._components[name].load(news["objects"][name], {})
        for name, values in news.get("constant", {}).items():
            assign(self.weights.replicated[name], values)
        if loaded:
            self.training.seeded.load(news["seeded"])
            self.training.state.buffers.load_state_dict(news["first"])
            self.training.state.buffers.hand_out()

    def _objects(self, loaded: bool) -> dict[str, Stateful]:
        """Only a load or `after_step` changes the `extra` ones."""
        return {**self._stepped, **(self._extra if loaded or self._hooked else {})}

    def _constant_buffers(self) -> dict[str, torch.Tensor]:
        named = self.weights.replicated.items()
        return {name: each for name, each in named if not isinstance(each, torch.nn.Parameter)}
