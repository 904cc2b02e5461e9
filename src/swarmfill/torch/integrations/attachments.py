"""Carries states of any size from one worker to another, in pieces, beside the group's state."""

from __future__ import annotations

import io
import time
from collections.abc import Iterator
from typing import Any

from swarmfill import headroom
from swarmfill.errors import JoinRefused
from swarmfill.state import codec
from swarmfill.state.layout import Tensor
from swarmfill.torch.memory import HostViews, on_host
from swarmfill.torch.state import tensors
from swarmfill.transfer import Puller
from swarmfill.worker import api

PIECE_BYTES = 16 << 20
_PATIENCE_S, _POLL_S = 300.0, 0.01


def pack(step: int, root: Any) -> list[bytes]:
    """The first piece has the step and the size of the outline, with which the others begin."""
    flat = tensors.Flat().of(root)
    if (size := sum(spec.nbytes for spec in flat.specs)) > headroom.free_memory_bytes():
        return refusal(step, f"it has no memory for a copy of {size:,} bytes")
    specs = [(each.name, each.dtype, each.shape, each.nbytes) for each in flat.specs]
    outline = codec.encode((flat.values, specs))
    pieces, piece = [codec.encode((step, len(outline)))], io.BytesIO()

    def add(view: memoryview) -> None:
        nonlocal piece
        while view:
            view = view[piece.write(view[: PIECE_BYTES - piece.tell()]) :]
            if piece.tell() == PIECE_BYTES:
                pieces.append(piece.getvalue())
                piece = io.BytesIO()

    add(memoryview(outline))
    for tensor in flat.tensors.values():
        views = HostViews([on_host(tensor)])
        add(views.buffers[0])
    return [*pieces, piece.getvalue()]


def refusal(step: int, reason: str) -> list[bytes]:
    return [codec.encode((step, reason))]


def fetch(core: api.Worker, address: str) -> Any:
    """What that worker has packed at this worker's step. Raises `JoinRefused`."""
    controls, give_up_at = core.controls, time.monotonic() + _PATIENCE_S
    with Puller(controls.credentials, [address], run=controls.run) as puller:
        get = puller.attachment(core.step)
        while not (head := get(0)) or codec.decode(head)[0] < core.step:
            if time.monotonic() > give_up_at:
                raise JoinRefused(f"{address} made no copy within {_PATIENCE_S:.0f} s")
            time.sleep(_POLL_S)
        step, size = codec.decode(head)
        if step != core.step or isinstance(size, str):
            raise JoinRefused(f"{address} says: {size if step == core.step else 'it has gone on'}")

        def pieces() -> Iterator[memoryview]:
            number = 0
            while piece := get(number := number + 1):
                yield memoryview(piece)
            raise JoinRefused(f"{address} went on during the copy")

        source, rest = pieces(), memoryview(b"")

        def fill(view: memoryview) -> None:
            nonlocal rest
            while view:
                rest = rest or next(source)
                count = min(len(view), len(rest))
                view[:count] = rest[:count]
                view, rest = view[count:], rest[count:]

        fill(memoryview(outline := bytearray(size)))
        values, specs = codec.decode(bytes(outline))
        found = {spec[0]: tensors.allocate(Tensor(*spec)) for spec in specs}
        for tensor in found.values():
            views = HostViews([tensor])
            fill(views.buffers[0])
        if get(0) != head:  # The last pieces may be those of a later step.
            raise JoinRefused(f"{address} went on during the copy")
    return tensors.rebuild(values, found.__getitem__)
