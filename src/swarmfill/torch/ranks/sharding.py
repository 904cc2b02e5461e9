"""Finds how FSDP2 or DDP has spread a model over the ranks, and refuses what else there may be."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from swarmfill.errors import UnsupportedValue
from swarmfill.torch.names import peeled
from swarmfill.torch.tensors import PLAIN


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
        return Sharding(bare.module, [bare.process_group], bare.device, wrapper=bare)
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
