"""Finds how FSDP2 or DDP has spread a model over the ranks, and refuses what else there may be."""

from __future__ import annotations

import contextlib
import gc
import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel

from swarmfill.errors import UnsupportedValue
from swarmfill.torch.state.names import peeled
from swarmfill.torch.state.tensors import PLAIN


@dataclass(frozen=True)
class Sharding:
    model: torch.nn.Module
    """Without DDP's wrapper, so that its names are those of any other worker's."""
    groups: list[dist.ProcessGroup]
    """One for each dimension of the mesh."""
    device: torch.device
    units: Sequence[Any] = ()
    """The modules that `fully_shard` was called on."""
    managed: Sequence[Any] = ()
    """FSDP2's record of each parameter."""
    wrapper: DistributedDataParallel | None = None
    unreduced: Sequence[torch.nn.Parameter] = ()
    """Those that may have been frozen when DDP wrapped the model. It never reduces such a one."""

    def average_unreduced(self) -> None:
        """On every rank. A gradient that DDP has averaged already comes out the same."""
        params = [each for each in self.unreduced if each.requires_grad]
        if not (params and self.wrapper):
            return
        group = self.wrapper.process_group
        given = torch.tensor([int(each.grad is not None) for each in params], device=self.device)
        dist.all_reduce(given, group=group)
        for param in itertools.compress(params, given.tolist()):
            grad = torch.zeros_like(param) if param.grad is None else param.grad.to_dense()
            dist.all_reduce(share := grad.contiguous() / group.size(), group=group)
            param.grad = (
                share.to_sparse(1) if param.grad is not None and param.grad.is_sparse else share
            )

    def leave_alone(self, buffers: Iterable[torch.Tensor]) -> None:
        """DDP would write these in each forward pass, which passes for a change of the state."""
        if wrapper := self.wrapper:
            ids, named = set(map(id, buffers)), self.model.named_buffers(remove_duplicate=False)
            wrapper.parameters_to_ignore.update(name for name, each in named if id(each) in ids)
            wrapper._assign_modules_buffers()  # type: ignore[no-untyped-call]

    def follow_moves(self) -> None:
        """FSDP2 looks at its shards again. One that it has to pad returns to memory of its own."""
        for each in self.managed:
            each.reset_sharded_param()

    def reshard(self) -> None:
        """After a forward pass with no backward, FSDP2 still holds, and would use, old weights."""
        for module in self.units:
            module.reshard()


def sharding_of(model: torch.nn.Module) -> Sharding | None:
    """None for a model that one process holds alone."""
    if not isinstance(model, torch.nn.Module):
        return None
    for bare in (each for each in peeled(model) if isinstance(each, DistributedDataParallel)):
        for name, param in bare.module.named_parameters():
            if is_sharded(param):
                raise _tensor_parallel(f"model.{name}")
            if name in bare.parameters_to_ignore:
                raise UnsupportedValue(f"model.{name}", "DDP ignores it, so it differs by rank")
        groups, unreduced = [bare.process_group], _unreduced(bare)
        return Sharding(bare.module, groups, bare.device, wrapper=bare, unreduced=unreduced)
    units: list[Any] = [m for m in model.modules() if hasattr(type(m), "_get_fsdp_state")]
    for module in units:
        module.reshard()
    params: dict[str, Any] = dict(model.named_parameters("model"))
    if (first := next(filter(is_sharded, params.values()), None)) is None:
        return None
    managed = {
        id(each.sharded_param): each
        for module in units
        for group in _param_groups(module)
        for each in group.fsdp_params
    }
    for name, param in sorted(params.items(), key=lambda item: not is_sharded(item[1])):
        _require_rows(name, param, managed.get(id(param)), first.device_mesh)
    mesh = first.device_mesh
    return Sharding(
        model, mesh.get_all_groups(), torch.device(mesh.device_type), units, [*managed.values()]
    )


def _unreduced(wrapper: DistributedDataParallel) -> list[torch.nn.Parameter]:
    """DDP tells only how many it reduces. If others were unfrozen since, any may be among them."""
    params = list(wrapper.module.parameters())
    frozen = [each for each in params if not each.requires_grad]
    said = wrapper._get_ddp_logging_data()  # type: ignore[no-untyped-call]
    return frozen if said.get("num_parameter_tensors") == len(params) - len(frozen) else params


def require_no_unseen_ddp(model: torch.nn.Module) -> None:
    """Nothing leads from a module to its wrapper, so it looks through all objects."""

    def is_wrapped() -> bool:
        own = set(map(id, model.parameters()))
        wrappers = (o for o in gc.get_objects() if issubclass(type(o), DistributedDataParallel))
        return any(
            each.process_group.size() > 1 and not own.isdisjoint(map(id, each.parameters()))
            for each in wrappers
            if hasattr(each, "reducer")
        )

    if dist.is_available() and dist.is_initialized() and is_wrapped():
        gc.collect()
        if is_wrapped():
            raise UnsupportedValue(
                "model",
                "a DistributedDataParallel wraps it, whose other ranks would never get the group's "
                "updates. Nothing was changed. Hand over that wrapper, on every rank",
            )


class WrapperWatch:
    """Repeats `require_no_unseen_ddp`, but only once another wrapper has been made."""

    _made = 0

    def __init__(self) -> None:
        self._seen = self._made

    def check(self, model: torch.nn.Module) -> None:
        if self._seen != (made := self._made):
            require_no_unseen_ddp(model)
            self._seen = made

    @classmethod
    def count(cls, parent: torch.nn.Module, name: str, child: object) -> None:
        if isinstance(parent, DistributedDataParallel):
            cls._made += 1


# It stays, since a change to PyTorch's table of hooks fails any thread that is building a model.
register_module_module_registration_hook(WrapperWatch.count)


@contextlib.contextmanager
def standing_for(shard: Any, whole: torch.Tensor) -> Iterator[None]:
    """Meanwhile, whatever is done to the shard is done to the whole, and needs no other rank."""
    from torch.distributed.tensor import Replicate

    rows, spec = shard._local_tensor, shard._spec
    placements = (Replicate(),) * len(spec.placements)
    shard._local_tensor = whole.detach()
    shard._spec = type(spec)(spec.mesh, placements, tensor_meta=spec.tensor_meta)
    try:
        yield
    finally:
        shard._local_tensor, shard._spec = rows, spec


def is_sharded(tensor: object) -> bool:
    """By name, since importing `DTensor` takes a second."""
    return type(tensor).__name__ == "DTensor"


def local(tensor: Any) -> torch.Tensor:
    """This rank's rows. Look them up each time: FSDP2 moves them at its first forward pass."""
    rows: torch.Tensor = tensor._local_tensor if is_sharded(tensor) else tensor
    return rows.detach()


def first_value(tensor: Any) -> int:
    """Where this rank's rows begin among the whole tensor's values, in C order."""
    if not (is_sharded(tensor) and tensor.numel() and tensor.placements[-1].is_shard()):
        return 0
    mesh, rows = tensor.device_mesh, tensor.shape[0]
    first_row = min(-(-rows // mesh.shape[-1]) * mesh.get_coordinate()[-1], rows)
    return int(first_row * (tensor.numel() // rows))


def rows_in(whole: torch.Tensor, tensor: torch.Tensor) -> torch.Tensor:
    """The view of a whole tensor that this rank's rows of `tensor` stand for."""
    if not is_sharded(tensor):
        return whole.detach()
    own = local(tensor)
    return whole.detach().view(-1).narrow(0, first_value(tensor), own.numel()).view(own.shape)


def speaks_for(tensor: Any, rank: int) -> bool:
    """Of the ranks that hold the same rows, one reads them out."""
    if not is_sharded(tensor):
        return not rank
    places = zip(tensor.placements, tensor.device_mesh.get_coordinate(), strict=True)
    return not any(at for placement, at in places if placement.is_replicate())


def holds_alone(tensor: Any) -> bool:
    return is_sharded(tensor) and all(each.is_shard() for each in tensor.placements)


def move(param: Any, rows: torch.Tensor) -> None:
    """The parameter stays the same object, with other memory."""
    if is_sharded(param):
        param._local_tensor = rows
    else:
        param.data = rows


def _param_groups(module: Any) -> list[Any]:
    """In older releases of PyTorch, a module has one at most."""
    state = module._get_fsdp_state()
    if hasattr(state, "_fsdp_param_groups"):
        return list(state._fsdp_param_groups)
    return [state._fsdp_param_group] if state._fsdp_param_group else []


def _require_rows(name: str, param: Any, managed: Any, mesh: Any) -> None:
    if not is_sharded(param):
        raise UnsupportedValue(
            name,
            "it is outside fully_shard, so its gradient differs by rank. Call fully_shard on the "
            "whole model, and ignore no parameter",
        )
    if managed is None or managed.is_dtensor:
        raise _tensor_parallel(name)
    if (kind := type(param._local_tensor)) not in PLAIN:
        raise UnsupportedValue(name, f"its shard is a {kind.__name__}, whose bytes are its own")
    if not (param.placements[-1].is_shard(0) or param.placements[-1].is_replicate()):
        placement = param.placements[-1]
        raise UnsupportedValue(name, f"it is placed as {placement!r}; shard it along dimension 0")
    if param.device_mesh != mesh:
        raise UnsupportedValue(name, "it is on another mesh than the model's first parameter")


def _tensor_parallel(name: str) -> UnsupportedValue:
    return UnsupportedValue(
        name,
        "it is sharded by tensor or expert parallelism, whose ranks share one batch, while each "
        "rank of a worker trains on its own samples. Use only fully_shard or DDP inside a worker",
    )
