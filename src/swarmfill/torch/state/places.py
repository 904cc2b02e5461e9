"""How tensors lie in memory, and new tensors that lie as the group's do."""

from __future__ import annotations

import itertools
from collections.abc import Collection

import torch

from swarmfill.errors import ProtocolError
from swarmfill.state import arrays, placement
from swarmfill.state.placement import Place, PlacementPlan, Places, Strides
from swarmfill.torch.memory import extent_bytes, view_of
from swarmfill.torch.state.tensors import Flat

_ALIGNMENT_BYTES = 256
"""cuBLAS chooses its kernels by alignment up to this, and MKL up to 64."""
_STORAGE_BYTES = 1 << 42
"""Each storage is surveyed as a range of this size, since real addresses may move meanwhile."""


def places_of(flat: Flat) -> dict[str, Place]:
    return tensor_places(flat) | array_places(flat)


def array_places(flat: Flat) -> dict[str, Place]:
    places: dict[str, Place] = {}
    for name, array in flat.arrays.items():
        places |= arrays.places_of({name: array})
    return places


def tensor_places(flat: Flat, fixed: tuple[str, ...] = ()) -> dict[str, Place]:
    """Names that begin with `fixed` cannot be moved, so their alignment alone is not told."""
    names, tensors = list(flat.tensors), list(flat.tensors.values())
    firsts = [int(tensor.storage_offset()) for tensor in tensors]
    unusual: dict[int, Strides | None] = {}

    def skew(at: int) -> int:
        return firsts[at] * tensors[at].itemsize % _ALIGNMENT_BYTES

    for at, (spec, tensor) in enumerate(zip(flat.specs, tensors, strict=True)):
        usual = flat.usual_strides.get(spec.name) or placement.c_strides(spec.shape)
        if (strides := tensor.stride()) != usual and spec.nbytes:
            unusual[at] = strides
        elif firsts[at] and spec.nbytes and skew(at) and not spec.name.startswith(fixed):
            unusual[at] = None
    storages = [tensor.untyped_storage() for tensor in tensors]
    bases = dict(zip(storages, itertools.count(0, _STORAGE_BYTES), strict=False))
    places: dict[str, Place] = {}
    if unusual or len(bases) < len(storages):
        lows = [
            bases[s] + f * t.itemsize for s, f, t in zip(storages, firsts, tensors, strict=True)
        ]
        extents = [spec.nbytes for spec in flat.specs]
        for at in unusual:
            extents[at] = extent_bytes(tensors[at])
        places = placement.survey(names, lows, extents, unusual, skew, _ALIGNMENT_BYTES)
    return places


def lay_out(
    tensors: dict[str, torch.Tensor], kept: Collection[str], places: Places, plan: PlacementPlan
) -> None:
    """Replaces each new tensor that has a place with one that lies in it, as yet unfilled."""
    blocks: dict[str, torch.UntypedStorage] = {}
    for name, place in places.items():
        if name in kept or name not in tensors:
            continue
        like = tensors[name]
        if name in plan.within:
            outer, offset = tensors[plan.within[name][0]], plan.within[name][1]
            storage = outer.untyped_storage()
            offset += int(outer.storage_offset()) * outer.itemsize
        else:
            if place.home not in blocks:
                size = plan.blocks[place.home]
                blocks[place.home] = like.new_empty(size, dtype=torch.uint8).untyped_storage()
            storage, offset = blocks[place.home], place.offset_bytes
        strides = place.strides or like.stride()
        try:
            fitted = torch.empty_strided(like.shape, strides, dtype=like.dtype, device="meta")
        except RuntimeError as error:
            raise ProtocolError(f"{name!r} cannot have its strides: {error}") from None
        if offset % like.itemsize or extent_bytes(fitted) > place.extent_bytes:
            raise ProtocolError(f"{name!r} does not fit its place")
        tensors[name] = view_of(storage, like.dtype, offset // like.itemsize, like.shape, strides)
