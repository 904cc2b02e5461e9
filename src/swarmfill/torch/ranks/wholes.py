"""The model as one process would hold it, in memory that the ranks share.

The adapter sees only this. So its state is the same whatever the number of ranks, and no thread
that reads or loads it ever touches a shard.
"""

from __future__ import annotations

import contextlib
import copy
import mmap
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer
from torch.utils import _pytree as pytree

from swarmfill.errors import ConfigError
from swarmfill.torch.device.ring import ring_bytes
from swarmfill.torch.ranks.node import ALIGNMENT_BYTES, Node
from swarmfill.torch.state.emptied import mark_emptied, slots_on_meta
from swarmfill.torch.state.holdings import Holdings
from swarmfill.torch.state.meta import Unset
from swarmfill.torch.state.names import modules_of
from swarmfill.torch.state.sharding import (
    Sharding,
    can_lie_in_whole,
    copy_rows,
    is_replicated,
    is_sharded,
    local,
    move,
    note_write,
    placed_like,
    reduce_gradients,
    rows_in,
    speaks_for,
    standing_for,
)
from swarmfill.torch.state.tensors import PLAIN
from swarmfill.torch.state.weights import Weights

_SHARD = "_swarmfill_shard"


class _Param(NamedTuple):
    own: torch.nn.Parameter
    """The program's, which is a shard or one of DDP's copies."""
    whole: torch.nn.Parameter
    """The adapter's. Under DDP, rank 0's is its `own`, and so may be on a GPU."""
    values: torch.Tensor
    gradient: torch.Tensor


class _Unsharded(MutableMapping[str, Any]):
    """A module's buffers. One that is a replicated DTensor shows as this rank's plain tensor."""

    def __init__(self, buffers: dict[str, Any]) -> None:
        self._buffers = buffers

    def __getitem__(self, key: str) -> Any:
        buffer = self._buffers[key]
        return buffer._local_tensor if is_replicated(buffer) else buffer

    def __setitem__(self, key: str, buffer: Any) -> None:
        if is_replicated(self._buffers.get(key)):
            buffer = placed_like(self._buffers[key], buffer)
        self._buffers[key] = buffer

    def __delitem__(self, key: str) -> None:
        del self._buffers[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self._buffers)

    def __len__(self) -> int:
        return len(self._buffers)


class _Shadow(torch.nn.Module):
    """Has a module's very buffers, and other parameters."""

    def __init__(self, real: torch.nn.Module, wholes: dict[int, torch.nn.Parameter]) -> None:
        super().__init__()
        vars(self).update(
            real=real,
            _buffers=_Unsharded(real._buffers),
            _non_persistent_buffers_set=real._non_persistent_buffers_set,
        )
        self._parameters.update({k: wholes.get(id(p)) for k, p in real._parameters.items()})
        children = {k: m for k, m in real._modules.items() if m is not None}
        self._modules.update({k: _shadow(m, wholes) for k, m in children.items()})
        # `Unset` refuses a plain attribute that is on the meta device.
        vars(self).update({k: v for k, v in vars(real).items() if isinstance(v, torch.Tensor)})


class _StatefulShadow(_Shadow):
    real: torch.nn.Module

    def get_extra_state(self) -> Any:
        return self.real.get_extra_state()

    def set_extra_state(self, state: Any) -> None:
        self.real.set_extra_state(state)


def _shadow(real: torch.nn.Module, wholes: dict[int, torch.nn.Parameter]) -> _Shadow:
    stateful = type(real).get_extra_state is not torch.nn.Module.get_extra_state
    return (_StatefulShadow if stateful else _Shadow)(real, wholes)


def room_for(model: torch.nn.Module) -> int:
    """Shared bytes for the values, the gradients, a spare copy and a ring. Few are ever touched."""
    sizes = (param.numel() * (2 * param.itemsize + 8) for param in model.parameters())
    ring = ring_bytes(sum(map(torch.numel, model.parameters()))) + mmap.PAGESIZE
    return sum(size + 3 * ALIGNMENT_BYTES for size in sizes) + ALIGNMENT_BYTES + ring


class Wholes:
    """A parameter that is `kept` has its values here. Any other whole one only has a form."""

    def __init__(self, sharding: Sharding, node: Node) -> None:
        self._sharding, self._real, self._node = sharding, sharding.model, node
        blank = {name for name, p in _named(self._real).items() if local(p).is_meta}
        tables = [slot for slot in slots_on_meta(self._real) if is_sharded(getattr(*slot))]
        if blank or tables:
            Unset(sharding.device).adopt(self._real.named_parameters("model"))  # The plain ones.
            homes = {
                id(each.sharded_param): "cpu" if each.offload_to_cpu else sharding.device
                for each in sharding.managed
            }
            self._real._apply(  # type: ignore[no-untyped-call]
                lambda t: (
                    torch.empty_like(t, device=homes.get(id(t), sharding.device))
                    if _is_blank(t)
                    else t
                )
            )
        mark_emptied(tables)
        self._params = {name: self._pair(own) for name, own in _named(self._real).items()}
        self._blank = {name: self._params[name].own._version for name in blank}
        count = sum(each.own.numel() for each in self._params.values())
        self.spare = node.take(torch.empty(8 * count, dtype=torch.uint8, device="meta"))
        self._kept: list[_Param] = []
        self.stepped_by_ranks: set[int] = set()
        """The ids of the program's parameters that a DiLoCo trains. It may freeze them at will."""
        self.model = _shadow(self._real, {id(p.own): p.whole for p in self._params.values()})
        self.holdings = Holdings(self._real)
        self._marks: list[int] = []

    def keep(self, wholes: Iterable[torch.Tensor]) -> None:
        wanted = set(map(id, wholes))
        self._kept = [each for each in self._params.values() if id(each.whole) in wanted]
        blank = {id(self._params[name].own) for name in self._blank}
        for own, whole, values, _ in self._kept:
            # Rows on the CPU that no other rank writes can lie in the whole, and need no copying.
            can_lie = type(own) in PLAIN if whole is own else can_lie_in_whole(own, self._node.size)
            if can_lie and local(own).is_cpu:
                rows = rows_in(values, own)
                move(own, rows if id(own) in blank else rows.copy_(local(own)))
        self._sharding.follow_moves()

    def own(self, name: str) -> torch.Tensor:
        return self._params[name].own

    def own_view(self, weights: Weights) -> Weights:
        """With the program's parameters in the place of the whole ones."""
        owns = {id(each.whole): each.own for each in self._params.values()}
        view = copy.copy(weights)
        view.replicated = {n: owns.get(id(t), t) for n, t in weights.replicated.items()}
        view.names = {id(tensor): name for name, tensor in view.replicated.items()}
        return view

    def take_over(self, optimizer: Optimizer) -> None:
        """It steps the whole parameters from now on, and only on rank 0."""
        wholes = {id(each.own): each.whole for each in self._params.values()}
        held = [param for group in optimizer.param_groups for param in group["params"]]
        new = {id(param): wholes.get(id(getattr(param, _SHARD, param))) for param in held}
        if any(whole is None for whole in new.values()):
            raise ConfigError(
                "With several ranks, the optimizer may hold only the model's own parameters. Make "
                "it after fully_shard."
            )
        for group in optimizer.param_groups:
            group["params"] = [new[id(param)] for param in group["params"]]
        vars(optimizer)["zero_grad"] = _also_clearing(optimizer)
        for param in filter(optimizer.state.__contains__, held):
            state = pytree.tree_map(_gathered, optimizer.state.pop(param))
            if self._node.leads:
                optimizer.state[new[id(param)]] = state  # type: ignore[index]

    def require_unmoved(self) -> None:
        for name in self.holdings.moved():
            raise ConfigError(
                f"{name!r} was replaced, or moved to another device or dtype, after the model was "
                "handed over. Nothing has changed. Do that before making the optimizer."
            )

    def require_values(self) -> None:
        for name, version in sorted(self._blank.items()):
            if self._params[name].own._version == version:
                raise ConfigError(
                    f"Cannot found a run: 'model.{name}' was built on the meta device, and has no "
                    "values. Nothing was started. Initialise it, or restore a checkpoint."
                )

    def gather(self) -> None:
        """On every rank: its rows become the whole parameters'."""
        for each in self._params.values():
            each.whole.requires_grad_(each.own.requires_grad)
        for own, whole, values, _ in self._kept:
            if whole is not own and speaks_for(own, self._node.speaker):
                copy_rows(values, own)
        self._mark()

    def offer(self, everything: bool) -> list[bool]:
        """On rank 0, before `scatter`. Gives which parameters are trained."""
        for own, whole, values, _ in self._changed(everything):
            if whole is own:
                _copy(values, own.detach())
        return [each.whole.requires_grad for each in self._params.values()]

    def scatter(self, everything: bool, trained: list[bool]) -> None:
        """On every rank: the whole parameters' rows become its own."""
        for each, flag in zip(self._params.values(), trained, strict=True):
            if id(each.own) in self.stepped_by_ranks:
                continue
            if each.own.requires_grad != flag or each.whole.requires_grad != flag:
                each.own.requires_grad = each.whole.requires_grad = flag
        for own, whole, values, _ in self._changed(everything):
            if whole is not own:
                _copy(local(own), rows_in(values, own))
                note_write(own)
        if everything:
            self._blank.clear()
        self._mark()

    def give_gradients(self) -> None:
        """On every rank, before the call that commits them."""
        reduce_gradients(each.own for each in self._params.values())
        for own, _, _, gradient in self._kept:
            if is_sharded(own) and own.grad is not None and speaks_for(own, self._node.speaker):
                copy_rows(gradient, own.grad)

    def take_gradients(self) -> None:
        """On rank 0. What the loop has done to a shard is then seen in its whole, and refused."""
        for (own, whole, _, gradient), mark in self._marked():
            if whole is not own:
                whole.grad = None if own.grad is None else gradient.detach()
                if _mark_of(own) != mark:
                    torch.autograd.graph.increment_version(whole)

    @contextlib.contextmanager
    def excused(self) -> Iterator[None]:
        """On every rank: what is written meanwhile will be put back, and so is no change."""
        were_same = [_mark_of(each.own) == mark for each, mark in self._marked()]
        try:
            yield
        finally:
            pairs = zip(self._marked(), were_same, strict=True)
            self._marks = [_mark_of(each.own) if same else mark for (each, mark), same in pairs]

    @contextlib.contextmanager
    def rows_kept(self, tensors: Iterable[torch.Tensor]) -> Iterator[None]:
        """On rank 0: puts the other ranks' rows of these back, even those of a rank that has died.

        Only on the CPU do the ranks write into the wholes.
        """
        wanted = set(map(id, tensors))
        homes = [
            values.data
            for own, whole, values, _ in self._kept
            if id(whole) in wanted and whole is not own and local(own).is_cpu
        ]
        kept = [each.clone() for each in homes]
        try:
            yield
        finally:
            for home, before in zip(homes, kept, strict=True):
                home.copy_(before)

    def _marked(self) -> Iterator[tuple[_Param, int]]:
        return zip(self._kept, self._marks, strict=True)

    def drop_gradients(self) -> None:
        for each in self._kept:
            each.own.grad = None

    @contextlib.contextmanager
    def in_model(self) -> Iterator[None]:
        """Meanwhile, the program's model holds the whole parameters.

        The program may have listed its shards beforehand, so those stand for the wholes too.
        """
        pairs = [(p.own, p.whole) for p in self._params.values() if p.own is not p.whole]
        flags = [whole.requires_grad for _, whole in pairs]
        shadows = [each for each in self.model.modules() if isinstance(each, _Shadow)]
        slots = [vars(shadow)["real"]._parameters for shadow in shadows]
        before = [dict(each) for each in slots]
        for slot, shadow in zip(slots, shadows, strict=True):
            slot.update(shadow._parameters)
        try:
            with contextlib.ExitStack() as stack:
                for own, whole in pairs:
                    own.requires_grad = whole.requires_grad
                    stack.enter_context(standing_for(own, whole))
                yield
        finally:
            # One that has been replaced stays, so that the next commit refuses it.
            for slot, own_slot, shadow in zip(slots, before, shadows, strict=True):
                lent = shadow._parameters
                slot.update({k: p for k, p in own_slot.items() if slot.get(k) is lent.get(k)})
            for (own, whole), flag in zip(pairs, flags, strict=True):
                if own.requires_grad != flag:
                    whole.requires_grad = own.requires_grad

    def regroup(self, optimizer: Optimizer) -> None:
        """A group that `after_step` has added may hold shards."""
        wholes = {id(each.own): each.whole for each in self._params.values()}
        for group in optimizer.param_groups:
            group["params"][:] = [wholes.get(id(each), each) for each in group["params"]]

    def _pair(self, own: torch.nn.Parameter) -> _Param:
        like = torch.empty(own.shape, dtype=own.dtype, device="meta")
        like = like if is_sharded(own) else torch.empty_like(own, device="meta")
        values, gradient = self._node.take(like), self._node.take(like)
        if self._node.leads and not is_sharded(own):
            return _Param(own, own, values, gradient)
        whole = torch.nn.Parameter(values, own.requires_grad)
        setattr(whole, _SHARD, own)
        return _Param(own, whole, values, gradient)

    def _changed(self, everything: bool) -> list[_Param]:
        return [
            each
            for each in self._kept
            if everything or each.whole.requires_grad or id(each.own) in self.stepped_by_ranks
        ]

    def _mark(self) -> None:
        self._marks = [_mark_of(each.own) for each in self._kept]


def _named(model: torch.nn.Module) -> dict[str, torch.nn.Parameter]:
    """Under the names that the adapter gives them."""
    firsts: dict[int, tuple[str, torch.nn.Parameter]] = {}
    for prefix, module in modules_of(model):
        for key, param in module.named_parameters(recurse=False):
            firsts.setdefault(id(param), (prefix + key, param))
    return dict(firsts.values())


def _also_clearing(optimizer: Optimizer) -> Callable[..., None]:
    """Until `commit` the gradients are on the shards, and a loop may want to discard them."""

    def zero_grad(set_to_none: bool = True) -> None:
        type(optimizer).zero_grad(optimizer, set_to_none)
        for group in optimizer.param_groups:
            for param in filter(lambda each: hasattr(each, _SHARD), group["params"]):
                getattr(param, _SHARD).grad = None

    return zero_grad


def _copy(target: torch.Tensor, source: torch.Tensor) -> None:
    if target.data_ptr() != source.data_ptr():
        target.copy_(source)


def _mark_of(param: torch.Tensor) -> int:
    return 2 * param._version + param.requires_grad


def _is_blank(tensor: torch.Tensor) -> bool:
    return is_sharded(tensor) and local(tensor).is_meta


def _gathered(value: Any) -> Any:
    """Of an optimizer that has a state already, as Adagrad has from the start."""
    if _is_blank(value):
        return torch.empty(value.shape, dtype=value.dtype, device="meta")
    return value.full_tensor().cpu() if is_sharded(value) else value
