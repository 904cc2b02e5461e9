"""Finds a bit that has flipped between a restore and the founding of a run from it.

No other copy can outvote that bit, and the program may change the state in between, so a hash alone
says nothing. Parities name the one bit that could explain a change, and the hash then proves it.
"""

from __future__ import annotations

import contextlib
import logging
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128

from swarmfill import shortage
from swarmfill.errors import NotReproducible
from swarmfill.state import condition
from swarmfill.state.layout import Capture, State, Tensor
from swarmfill.state.store import Range, own_store

log = logging.getLogger(__name__)

T = TypeVar("T")
_Bytes = NDArray[np.uint8]
_Slice = tuple[Tensor, int]
"""A tensor, and the offset of up to `_SLICE_BYTES` of it."""

_SLICE_BYTES, _ROW_BYTES, _THREADS = 4 << 20, 4096, 8
_LEAST_BYTES = 256
"""Programs often change one bit of a smaller array, as when they halve a rate or count a restart.
So there a change that may be meant passes at once, and any other if it comes again."""
_FLOATS = {"float64": (8, 52), "float32": (4, 23), "bfloat16": (2, 7), "float16": (2, 10)}
"""Each type's bytes, and the bits of its mantissa."""
_EDITED_MANTISSA_BITS, _EDITED_EXPONENT_BITS = 12, 4


class _Change(NamedTuple):
    byte: int
    bit: int
    may_be_meant: bool


class _Summary(NamedTuple):
    """Of bytes that are laid out in rows of 64-bit words."""

    digest: bytes
    word: int
    """The XOR of all the words."""
    rows: bytes
    columns: bytes
    """For each row and each column, the XOR of its bytes."""


_restored: dict[_Slice, _Summary] = {}
_noted: set[Path] = set()
"""The changes that were first seen since the last restore."""
_AGAIN = (
    " If the program made that change, it is accepted once it comes again after a restore, on a "
    "machine with the same `handover_folder` or temporary folder."
)


def note_restored(state: State) -> None:
    _restored.clear()
    _noted.clear()
    _restored.update(_over_slices(state.capture(), lambda _, data: _summary(data)))
    condition.note_restored(state)


def require_unflipped(state: State, folder: Path | str | None = None, owner: str = "") -> None:
    """Raises `NotReproducible` if a slice has changed in just one bit.

    A program's edit comes again after the next restore, and a flip does not. So a change that may
    be an edit is noted in `folder`, and passes when the same `owner` shows it a second time.
    """
    if not (_restored and condition.was_restored_last(state)):
        return
    refusals = []
    for (tensor, start), change in _over_slices(state.capture(), _one_bit_change).items():
        is_small = tensor.nbytes < _LEAST_BYTES
        if not change or (is_small and change.may_be_meant):
            continue
        may_repeat = is_small or change.may_be_meant
        what = f"one bit of {tensor.name!r}, in byte {start + change.byte:,}, has changed"
        key = xxh3_128(f"{owner} {what} {change.bit}".encode()).hexdigest()
        note = Path(folder or tempfile.gettempdir()) / f"swarmfill-edit-{key}"
        if may_repeat and _is_repeated(note):
            log.warning("Since the restore, %s again, so the program must mean that.", what)
            continue
        refusals.append(
            f"Cannot found a run: {what} since the checkpoint was restored. Restore it again. If "
            "other bits change then, this machine's memory is faulty." + _AGAIN * may_repeat
        )
    if refusals:
        raise NotReproducible(refusals[0])
    _restored.clear()


def _is_repeated(note: Path) -> bool:
    if note.exists():
        return note not in _noted
    _noted.add(note)
    with contextlib.suppress(OSError):
        note.parent.mkdir(parents=True, exist_ok=True)
        note.touch()
    return False


def _may_be_meant(dtype: str, data: _Bytes, byte: int, bit: int) -> bool:
    """Whether an ordinary edit changes just this bit: a new sign, a halving, or 1 to 1.5 or inf."""
    if dtype not in _FLOATS:
        return dtype != "bool" or not bit
    size, mantissa = _FLOATS[dtype]
    first, place = byte - byte % size, byte % size * 8 + bit
    value = int.from_bytes(data[first : first + size].tobytes(), "little")
    is_near = -_EDITED_MANTISSA_BITS <= place - mantissa < _EDITED_EXPONENT_BITS
    return is_near or place == 8 * size - 1 or (place > mantissa and not value % (1 << mantissa))


def _one_bit_change(where: _Slice, data: _Bytes) -> _Change | None:
    if not (then := _restored.get(where)) or xxh3_128(data.data).digest() == then.digest:
        return None
    now = _summary(data)
    rows, columns = _differing(then.rows, now.rows), _differing(then.columns, now.columns)
    if (len(rows), len(columns), (then.word ^ now.word).bit_count()) != (1, 1, 1):
        return None
    within, bit = divmod((then.word ^ now.word).bit_length() - 1, 8)
    byte, undone = rows[0] * _ROW_BYTES + columns[0] * 8 + within, data.copy()
    undone[byte : byte + 1] ^= 1 << bit
    if xxh3_128(undone.data).digest() != then.digest:
        return None
    return _Change(byte, bit, _may_be_meant(where[0].dtype, data, byte, bit))


def _differing(ours: bytes, theirs: bytes) -> list[int]:
    return [at for at, (a, b) in enumerate(zip(ours, theirs, strict=True)) if a != b]


def _summary(data: _Bytes) -> _Summary:
    padding = -len(data) % _ROW_BYTES
    padded = np.concatenate((data, np.zeros(padding, np.uint8))) if padding else data
    words, xor = padded.view("<u8").reshape(-1, _ROW_BYTES // 8), np.bitwise_xor.reduce
    rows, columns = xor(words, 1), xor(words, 0)
    folded = (xor(each.view(np.uint8).reshape(-1, 8), 1).tobytes() for each in (rows, columns))
    return _Summary(xxh3_128(data.data).digest(), int(xor(rows)), *folded)


def _over_slices(capture: Capture, work: Callable[[_Slice, _Bytes], T]) -> dict[_Slice, T]:
    tensors, store, turn = capture.describe().tensors, own_store(capture), threading.Lock()
    buffers = () if store else capture.buffers()

    def read(place: int, start: int) -> tuple[_Slice, T]:
        size = min(_SLICE_BYTES, tensors[place].nbytes - start)
        with turn:  # A read may need a window of a device's memory, or a copy of a strided array.
            data = memoryview(bytearray(size)) if store else buffers[place].cast("B")[start:][:size]
            if store:
                store.scan([Range((place,), start, size)], [data]).run(1)
        return (where := (tensors[place], start)), work(where, np.frombuffer(data, np.uint8))

    slices = [
        (place, start)
        for place, tensor in enumerate(tensors)
        for start in range(0, tensor.nbytes, _SLICE_BYTES)
    ]
    with shortage.Pool(_THREADS, "swarmfill-parity") as pool:
        shares = pool.map(
            lambda at: [read(*each) for each in slices[at::_THREADS]], range(_THREADS)
        )
        return dict(pair for share in shares for pair in share)
