"""The trainer's side of the buffers, and the frozen Parameters, that both DiLoCos average."""

from __future__ import annotations

import bisect
import contextlib
import itertools
import logging
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from swarmfill.outer import buffers
from swarmfill.outer.buffers import Values
from swarmfill.torch.memory import assign
from swarmfill.torch.ranks.team import Team
from swarmfill.torch.schemes.local.frozen import Frozen, can_average, matching
from swarmfill.torch.state.sharding import is_sharded, local, region_of, speaks_for
from swarmfill.torch.state.weights import Weights

log = logging.getLogger(__name__)

ALL = slice(0, None)
_Places = slice | NDArray[np.int64]
"""Only the values of a shard may lie apart."""


class Room(NamedTuple):
    """Under streaming each value takes a whole row of an offer, so large buffers stay out."""

    rows: int
    """How many rows the weights take in a round."""
    exempt: Sequence[str]
    """Patterns for buffers that are synced whatever their size."""


class Averaged:
    """The persistent floating-point buffers but for the constant and the `unsynced`, end to end.

    A value that is or stands for an infinity, as in a mask, is left alone. So is a buffer that has
    changed its shape. With several ranks, rank 0's values are the worker's, and the others follow.

    The `frozen` Parameters come after the buffers. Of one that is sharded, each rank has its rows.
    """

    def __init__(
        self,
        weights: Weights,
        unsynced: Sequence[str],
        frozen: Frozen,
        team: Team | None,
        notes: Callable[[], dict[str, Any]],
        room: Room | None = None,
    ) -> None:
        self._notes, self._slots, self._shapes = notes, weights.buffer_slots, {}
        own, names = self._matching(unsynced, "unsynced_buffers"), dict[int, str]()
        self.frozen, self._replicated = frozen, weights.replicated
        self._ties: dict[str, str] = {}
        taken = {each.untyped_storage() for each in weights.replicated.values()}
        for name, slot in self._slots.items():
            buffer = getattr(*slot)
            if can_average(buffer) and not (name in own or buffer.untyped_storage() in taken):
                if (first := names.setdefault(id(buffer), name)) == name:
                    self._shapes[name] = buffer.shape
                else:
                    self._ties[name] = first
        if room:
            self._fit(room)
        self._shapes |= {name: param.shape for name, param in frozen.live.items()}
        self.sizes = {name: shape.numel() for name, shape in self._shapes.items()}
        self._names = list(self.sizes)
        self._edges = list(itertools.accumulate(self.sizes.values(), initial=0))
        self.size = self._edges[-1]
        self.settings: dict[str, Any] = {"the synced buffers' size": self.size} if self.size else {}
        self.settings |= {f"the frozen {name}": "averaged" for name in frozen.live}
        self._speaker = team.node.speaker if team else None
        self._read_rows = team.node.task(self._read_own_rows) if team else None
        self._write = team.node.order(self._write_own) if team else self._write_own
        self._hand = team.node.task(self._take) if team else self._take
        self._handed = b""
        self._base = np.zeros(0, np.float32)
        """The group's values as the model last got them."""
        self._offered: dict[int, tuple[slice, Values]] = {}

    def _matching(self, patterns: Sequence[str], argument: str) -> set[str]:
        return matching(self._slots, patterns, argument, "persistent buffer")

    def _fit(self, room: Room) -> None:
        exempt = self._matching(room.exempt, "large_synced_buffers")
        exempt |= {first for name, first in self._ties.items() if name in exempt}
        sizes = {name: shape.numel() for name, shape in self._shapes.items() if name not in exempt}
        if large := buffers.too_large(sizes, room.rows):
            log.warning(
                "%d of the model's buffers, such as %r, are too large to be synced by default, so "
                "each worker keeps its own. List each in constant_buffers if it never changes, in "
                "large_synced_buffers to have it averaged, or else in unsynced_buffers.",
                *(len(large), large[0].removeprefix("model.")),
            )
        for name in large:
            del self._shapes[name]
        self._ties = {name: first for name, first in self._ties.items() if first in self._shapes}

    @property
    def group(self) -> Values | None:
        return buffers.stored(self._notes(), self.sizes)

    @property
    def is_current(self) -> bool:
        """Whether the group's values are those that the model last got."""
        return (group := self.group) is None or group.tobytes() == self._base.tobytes()

    def found(self) -> None:
        """The model's values become the group's. Restored ones may have more digits, and stay."""
        self.frozen.keep()
        values, group = self._read(ALL), self.group
        for _, buffer, _, flat in self._pieces(ALL, wholes=True):
            if group is not None and copy_with(buffer, ALL, group[flat]).equal(buffer):
                np.copyto(values[flat], group[flat], where=np.isfinite(group[flat]))
        values[np.abs(values) > buffers.LARGEST] = np.nan
        self._store(values)

    def restored(self) -> None:
        """The saved run may have averaged other tensors. Each gets the values that it had there."""
        if self.group is not None or not (saved := buffers.by_name(self._notes())):
            return
        for name in saved.keys() & self._replicated.keys() - self.sizes.keys():
            assign(param := self._replicated[name], copy_with(param, ALL, saved[name]))
        values = np.full(self.size, np.nan, np.float32)
        for name, _, _, flat in self._pieces(ALL, wholes=True):
            if len(saved.get(name, ())) == self.sizes[name]:
                values[flat] = saved[name]
        self._store(values)

    def _store(self, values: Values) -> None:
        if self.size:
            buffers.store(self._notes(), self.sizes, self._ties, values)
        else:
            self._notes().pop(buffers.NOTE, None)

    def restart(self) -> None:
        """Gives the model the group's values."""
        if (group := self.group) is not None:
            self._write(0, group.tobytes())
            self._base, self._offered = group.copy(), {}

    @contextlib.contextmanager
    def editing(self) -> Iterator[None]:
        """What the only trainer writes to frozen Parameters meanwhile is the group's at once."""
        before = self._read(ALL)
        yield
        after, group = self._read(ALL), self.group
        edited = after.view(np.uint32) != before.view(np.uint32)
        edited[: self.size - sum(map(torch.numel, self.frozen.live.values()))] = False
        if group is None or not edited.any():
            return
        self.frozen.keep()
        for window, offered in self._offered.values():  # Or their syncs would add the edit again.
            np.copyto(offered, after[window], where=edited[window])
        after[np.abs(after) > buffers.LARGEST] = np.nan
        np.copyto(self._base, after, where=edited)
        self._store(np.where(edited, after, group))

    def offer(self, window: slice = ALL, sync: int = 0) -> Values:
        """How far this worker has moved these values."""
        self._offered[sync] = window, (live := self._read(window))
        base = self._rounded(window, self._base[window])
        with np.errstate(invalid="ignore", over="ignore"):
            moves: Values = np.nan_to_num(live - base, nan=0, posinf=0, neginf=0)
        return moves.clip(-buffers.LARGEST, buffers.LARGEST)

    def merge(self, window: slice, sync: int) -> None:
        """Gives the model what that sync has made of these values."""
        (_, offered), group = self._offered.get(sync, (window, None)), self.group
        self._offered = {later: each for later, each in self._offered.items() if later > sync}
        if group is None or window.start == window.stop:
            return
        before, after = (self._rounded(window, each[window]) for each in (self._base, group))
        if offered is None:
            values = np.where(after == before, np.float32("nan"), after)
        else:
            values = buffers.merged(self._read(window), offered, before, after)
        self._write(window.start, values.tobytes())
        self._base[window] = group[window]

    def hand_out(self) -> None:
        """Gives every rank the group's values, for `synced`."""
        self._hand(b"" if (group := self.group) is None else group.tobytes())

    def synced(self) -> dict[str, torch.Tensor]:
        """Returns copies of the group's buffers, under their names in the model."""
        values = np.frombuffer(self._handed, np.float32)
        live = self.frozen.live.items() if len(values) else ()
        copies = {name: param.detach().clone() for name, param in live if is_sharded(param)}
        for name, buffer, _, flat in self._pieces(slice(0, len(values))):
            if name in copies:
                local(copies[name]).copy_(copy_with(buffer, ALL, values[flat]))
            else:
                copies[name] = copy_with(buffer, ALL, values[flat]).cpu()
        copies |= {name: copies[first] for name, first in self._ties.items() if first in copies}
        return {name.removeprefix("model."): each for name, each in copies.items()}

    def _take(self, content: bytes) -> None:
        self._handed = content

    def _read(self, window: slice) -> Values:
        start, stop, _ = window.indices(self.size)
        live = (self.frozen.live.get(name) for name, *_ in self._pieces(window, wholes=True))
        if not (self._read_rows and any(map(is_sharded, live))):
            return self._read_own(window)
        by_rank = [np.frombuffer(each, np.float32) for each in self._read_rows(start, stop)]
        values: Values = np.fmax.reduce(by_rank)
        return values

    def _read_own_rows(self, start: int, stop: int) -> bytes:
        return self._read_own(slice(start, stop)).tobytes()

    def _read_own(self, window: slice) -> Values:
        """With NaN for the values that are another rank's to tell."""
        values = np.full(len(range(self.size)[window]), np.nan, np.float32)
        for name, buffer, own, flat in self._pieces(window):
            if speaks_for(self.frozen.live.get(name, buffer), self._speaker):
                # After `numpy()` on a view of it, the buffer could never be resized.
                torch.from_numpy(values)[flat] = buffer.detach().reshape(-1)[own].float().cpu()
        return values

    def _rounded(self, window: slice, values: Values) -> Values:
        """The group's values as the model can hold them. The rest is no move of the worker's."""
        rounded = values.copy()
        for _, buffer, _, flat in self._pieces(window, wholes=True):
            piece = torch.from_numpy(rounded)[flat]
            piece.copy_(piece.to(buffer.dtype))
        return rounded

    def _write_own(self, start: int, content: bytes) -> None:
        values = np.frombuffer(content, np.float32)
        for _, buffer, own, flat in self._pieces(slice(start, start + len(values))):
            if not torch.equal(new := copy_with(buffer, own, values[flat]), buffer):
                with torch.inference_mode(buffer.is_inference()):
                    assign(buffer, new)

    def _pieces(
        self, window: slice, wholes: bool = False
    ) -> Iterator[tuple[str, torch.Tensor, slice, _Places]]:
        """Each buffer in the window, and the shared range as it and the window count it.

        Of a Parameter it gives this rank's rows, or its copy if `wholes`.
        """
        start, stop, _ = window.indices(self.size)
        first = bisect.bisect(self._edges, start) - 1
        for at in range(first, bisect.bisect_left(self._edges, stop)):
            name, begins = self._names[at], self._edges[at]
            if (param := (self.frozen.copies if wholes else self.frozen.live).get(name)) is None:
                buffer = getattr(*self._slots[name])  # A forward pass may have replaced it.
                if not (torch.is_tensor(buffer) and buffer.shape == self._shapes[name]):
                    continue
            else:
                buffer = param
            region, low = region_of(buffer), start - begins
            if (own := region.own(low, stop - begins)).start == own.stop:
                continue
            flat: _Places
            if region.first is None:
                flat = region.take(torch.arange(stop - start, device="cpu"), low).numpy()
            else:
                flat = slice(region.first + own.start - low, region.first + own.stop - low)
            yield name, buffer if param is None else local(param), own, flat


def copy_with(buffer: torch.Tensor, own: slice, values: Values) -> torch.Tensor:
    """A copy with the finite ones of these values. A float64 one that agrees keeps its digits."""
    copy = buffer.detach().clone(memory_format=torch.contiguous_format)
    old, new = copy.view(-1)[own], torch.tensor(values, device=copy.device)
    old.copy_(torch.where(new.isfinite() & (new != old.float()), new.to(old.dtype), old))
    return copy
