"""Finds how a model is spread over the ranks, and refuses a way that would let them drift apart."""

from __future__ import annotations

import contextlib
import functools
import gc
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel

from swarmfill.errors import ConfigError, UnsupportedValue
from swarmfill.torch.memory import assign
from swarmfill.torch.state.names import peeled
from swarmfill.torch.state.regions import Region, Split, region
from swarmfill.torch.state.tensors import OWN_BYTES, PLAIN
from swarmfill.torch.state.wrapped import drop_caches, unwrapped

_AVERAGED_BY_TRAINER = "_replicated_grad_hook_registered"
"""Hugging Face's `Trainer` marks so the adapters whose gradients it averages over all ranks."""


class Share(NamedTuple):
    """This rank loads one of so many pieces of each batch. Other ranks may load the same."""

    at: int
    among: int


@dataclass(frozen=True)
class Sharding:
    model: torch.nn.Module
    """Without DDP's wrapper, so that its names are those of any other worker's."""
    groups: list[dist.ProcessGroup]
    """One for each dimension of the mesh."""
    device: torch.device
    share: Share
    speaker: int
    """The worker's rank 0, as the default process group counts it."""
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


def sharding_of(model: torch.nn.Module, data_mesh: Any = None) -> Sharding | None:
    """None for a model that one process holds alone."""
    if not isinstance(model, torch.nn.Module):
        return None
    for bare in (each for each in peeled(model) if isinstance(each, DistributedDataParallel)):
        for name, param in bare.module.named_parameters():
            if is_sharded(param):
                reason = "it is a DTensor under DDP. Use fully_shard, or its `replicate`, instead"
                raise UnsupportedValue(f"model.{name}", reason)
            if name in bare.parameters_to_ignore:
                raise UnsupportedValue(f"model.{name}", "DDP ignores it, so it differs by rank")
        group, unreduced = bare.process_group, _unreduced(bare)
        share = _share_in(data_mesh) if data_mesh else Share(group.rank(), group.size())
        place = bare.device, share, dist.get_global_rank(group, 0)
        return Sharding(bare.module, [group], *place, wrapper=bare, unreduced=unreduced)
    units: list[Any] = [m for m in model.modules() if hasattr(type(m), "_get_fsdp_state")]
    for module in units:
        module.reshard()
    params: dict[str, Any] = dict(model.named_parameters("model"))
    if not (meshes := [each.device_mesh for each in params.values() if is_sharded(each)]):
        return None
    managed = {id(each.sharded_param): each for each in _records_in(units)}
    mesh = _widest(meshes)
    if data_mesh is None and managed:  # That of the experts is narrower than the others'.
        data_mesh = _widest(each.mesh_info.mesh for each in managed.values())
    share, ranks = _share_in(data_mesh) if data_mesh else Share(0, 1), _ranks_of(mesh)
    if data_mesh and not _ranks_of(data_mesh) <= ranks:
        raise ConfigError("data_mesh has ranks that hold none of this model. Nothing was started.")
    for name, param in sorted(params.items(), key=lambda item: not is_sharded(item[1])):
        if is_sharded(param):
            _require_placed(name, param, ranks)
        if share.among > 1:
            _require_reduced(name, param, id(param) in managed, _ranks_of(data_mesh), len(ranks))
    place = torch.device(mesh.device_type), share, _first_rank(mesh)
    return Sharding(model, mesh.get_all_groups(), *place, units, [*managed.values()])


def _records_in(units: Iterable[Any]) -> Iterator[Any]:
    """FSDP2's. It notices only in its first forward pass that a load has replaced a parameter."""
    for group in (group for module in units for group in _param_groups(module)):
        for each in group.fsdp_params:
            held = getattr(each._module_info.module, each._module_info.param_name)
            if held is not each.sharded_param and is_sharded(held):
                each.reset_sharded_param()
            yield each


def _require_reduced(name: str, param: Any, is_managed: bool, data: set[int], ranks: int) -> None:
    """Its gradient must take in the samples of all `data` ranks."""
    if is_managed and not data <= _ranks_of(param.device_mesh):
        raise UnsupportedValue(
            name,
            "its mesh lacks some of the ranks that have samples of their own, so those hold other "
            "values under the same name. Make experts one DTensor that is sharded over those "
            "ranks, or give fully_shard a mesh of them all",
        )
    is_averaged = getattr(param, _AVERAGED_BY_TRAINER, False)
    if not (is_managed or is_averaged or _divides_among(param, ranks)):
        raise UnsupportedValue(
            name,
            "it is outside fully_shard, so its gradient differs by rank. Call fully_shard on "
            "the whole model, and ignore no parameter",
        )


def _widest(meshes: Iterable[Any]) -> Any:
    return max(meshes, key=lambda mesh: mesh.size())


def _ranks_of(mesh: Any) -> set[int]:
    return set(mesh.mesh.flatten().tolist())


def _share_in(mesh: Any) -> Share:
    at = 0
    for coordinate, size in zip(mesh.get_coordinate(), mesh.shape, strict=True):
        at = at * size + coordinate
    return Share(at, mesh.size())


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


def is_replicated(tensor: Any) -> bool:
    """Whether it is a DTensor that each rank holds whole."""
    return is_sharded(tensor) and _pieces_of(tensor) == 1


def placed_like(replicated: Any, values: torch.Tensor) -> Any:
    mesh, placements = replicated.device_mesh, replicated.placements
    return type(replicated).from_local(values, mesh, placements, run_check=False)


def local(tensor: Any) -> torch.Tensor:
    """This rank's values. Look them up each time: FSDP2 moves them at its first forward pass."""
    return unwrapped(_own(tensor)).detach()


def note_write(tensor: Any) -> None:
    """On every rank, once any has written to `local(tensor)`."""
    drop_caches(_own(tensor))


def _own(tensor: Any) -> Any:
    return tensor._local_tensor if is_sharded(tensor) else tensor


def region_of(tensor: Any) -> Region:
    """Where this rank's values lie among the whole tensor's."""
    splits = []
    if is_sharded(tensor):
        mesh = tensor.device_mesh
        for each, ways, at in zip(
            tensor.placements, mesh.shape, mesh.get_coordinate(), strict=True
        ):
            if ways > 1 and not each.is_replicate():
                factor = int(getattr(each, "split_factor", 1))
                splits.append(Split(each.dim % tensor.ndim, ways, at, factor))
    return region(tuple(tensor.shape), tuple(splits))


def rows_in(whole: torch.Tensor, tensor: torch.Tensor) -> torch.Tensor:
    """This rank's values of a whole tensor that is placed as `tensor` is. A view, if it can be."""
    if not is_sharded(tensor):
        return whole.detach()
    return region_of(tensor).take(whole.detach().view(-1)).view(local(tensor).shape)


def copy_rows(whole: torch.Tensor, tensor: torch.Tensor) -> None:
    """Writes this rank's values of `tensor` to their places in the whole."""
    if is_sharded(tensor):
        region_of(tensor).put(whole.detach().view(-1), 0, local(tensor).reshape(-1))
    else:
        assign(whole, local(tensor))


def speaks_for(tensor: Any, speaker: int | None) -> bool:
    """Of the ranks that hold the same values, one reads them out. See `Sharding.speaker`."""
    if not is_sharded(tensor):
        return speaker is None or speaker == dist.get_rank()
    mesh = tensor.device_mesh
    places = zip(tensor.placements, mesh.get_coordinate(), strict=True)
    is_first = not any(at for placement, at in places if placement.is_replicate())
    return is_first and speaker == _first_rank(mesh)


@functools.lru_cache(64)
def _first_rank(mesh: Any) -> int:
    return min(_ranks_of(mesh))


def can_lie_in_whole(tensor: Any, ranks: int) -> bool:
    """Whether no other rank has this rank's values, and they are side by side in the whole."""
    is_plain = type(_own(tensor)) in PLAIN
    return is_plain and _divides_among(tensor, ranks) and region_of(tensor).first is not None


def _divides_among(tensor: Any, ranks: int) -> bool:
    return is_sharded(tensor) and _pieces_of(tensor) == ranks


def _pieces_of(tensor: Any) -> int:
    places = zip(tensor.placements, tensor.device_mesh.shape, strict=True)
    return math.prod(ways for each, ways in places if not each.is_replicate())


def reduce_gradients(params: Iterable[Any]) -> None:
    """On every rank. Tensor parallelism may leave a gradient as a sum that is yet to be made."""
    for param in params:
        if is_sharded(grad := param.grad) and grad.placements != param.placements:
            param.grad = grad.redistribute(placements=param.placements)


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


def _require_placed(name: str, param: Any, ranks: set[int]) -> None:
    if (kind := type(local(param))) not in PLAIN:
        raise UnsupportedValue(name, f"its shard is a {kind.__name__}, {OWN_BYTES}")
    if not _ranks_of(param.device_mesh) <= ranks:
        raise UnsupportedValue(
            name, "its mesh has ranks that the model's widest lacks. Cut all from one mesh"
        )
    is_known = all(each.is_replicate() or hasattr(each, "dim") for each in param.placements)
    if is_known:
        rows, due = local(param), region_of(param)
        is_known = rows.shape == due.shape or not (rows.numel() or due.size)
    if not is_known:
        raise UnsupportedValue(
            name,
            f"its placements {param.placements} do not say which values this rank holds. Place it "
            "with Shard and Replicate",
        )
