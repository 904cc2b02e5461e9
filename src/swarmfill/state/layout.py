"""What a state is made of, and the interface through which Swarmfill reads and loads it."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Annotated, Any, Protocol, runtime_checkable

import msgspec

from swarmfill.errors import LayoutMismatch

Count = Annotated[int, msgspec.Meta(ge=0)]


class Tensor(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One array. The state's byte stream is its tensors' bytes, in order, each in C order."""

    name: str
    dtype: str
    shape: tuple[Count, ...]
    nbytes: Count

    def __str__(self) -> str:
        return f"{self.dtype}{list(self.shape)}"


class Description(msgspec.Struct, frozen=True, array_like=True):
    """Everything about one step of a state but its tensors' bytes."""

    tensors: tuple[Tensor, ...]
    values: bytes
    """The replicated plain values, encoded. They are part of the state's hash."""
    seeded: bytes
    """The seeded state, encoded. It is copied from one donor, and is no part of the hash."""

    @property
    def nbytes(self) -> int:
        return sum(tensor.nbytes for tensor in self.tensors)


class Capture(Protocol):
    """One step of a state. Both methods may run on any thread, until the state next changes."""

    def describe(self) -> Description: ...

    def buffers(self) -> Sequence[memoryview]:
        """One contiguous host buffer for each tensor."""


class Load(Protocol):
    """A state that is being overwritten."""

    def buffers(self) -> Sequence[memoryview]:
        """One contiguous, writable host buffer for each tensor, holding its present bytes."""

    def finish(self, description: Description) -> None:
        """Called once every byte is verified, with the values and seeded state to take on."""


@runtime_checkable
class State(Protocol):
    """A training state. Both methods run on the training thread.

    A state may also have any of these:

    - `parts`, a `Parts` that never changes, so that it can be joined with no second copy. Its load
      must then be a `state.parts.PartLoad`. Otherwise `unparted` may say why it has no parts.
    - `touches(update)`, which names the parts that the update will write.
    - `unit`, the word for one update in `status`, the metrics and checkpoints. By default "step".
    - `prepare()`, which is called by `found` and at the start of a pull. If it returns the state's
      tensors, the donors get their orders a round trip sooner.
    - `restore(saved)`, which loads a `state.restoring.Saved` checkpoint by rules of its own.
    - The methods of `worker.joining.reseeding.Reseedable`, which keep a standby's seeded state
      recent.
    - `without_seeded(theirs)`, which turns a donor's `Description.seeded` into one whose load
      leaves the worker's own seeded state alone. Without it, a repair loads the worker's own bytes.

    For memory that the host cannot address, a capture and a load may have `store()`, which returns
    a `state.store.Store`. A capture may have `arrangement()`, a hash of its tensors' strides and
    overlaps, and a join in parts starts again if that changes. A load may have
    `stored(start, stop)`, which is called once for all of its bytes, before `finish`.
    """

    def capture(self) -> Capture:
        """Returns the current step. It runs after every step, so take references, not copies."""

    def load(self, description: Description) -> Load:
        """Begins a load: checks the layout, and allocates what is missing.

        Raises `LayoutMismatch` before anything has changed.
        """


def require_same(ours: Sequence[Tensor], theirs: Sequence[Tensor], in_order: bool = True) -> None:
    """Raises `LayoutMismatch` for the first tensor that differs.

    Bytes go to a load's buffers by position. So only a load that gives its buffers in the order of
    `theirs`, whatever its own, may leave out `in_order`.
    """
    own = {tensor.name: tensor for tensor in ours}
    for tensor in theirs:
        found = own.pop(tensor.name, None)
        if found != tensor:
            raise LayoutMismatch(tensor.name, str(found or "missing"), str(tensor))
    for name, tensor in own.items():
        raise LayoutMismatch(name, str(tensor), "missing")
    for at, (mine, other) in enumerate(zip(ours, theirs, strict=True) if in_order else ()):
        if mine != other:
            raise LayoutMismatch(f"tensor {at}", repr(mine.name), repr(other.name))


def keeping_seeded(state: State) -> Callable[[Description], Description]:
    """What a repair does to a description, so that only the replicated state is loaded from it."""
    without = getattr(state, "without_seeded", None)
    own = b"" if without else state.capture().describe().seeded
    return lambda theirs: msgspec.structs.replace(
        theirs, seeded=without(theirs.seeded) if without else own
    )


def arrangement_of(capture: Capture) -> bytes:
    """A capture may have `arrangement()`, a hash of its tensors' strides and overlaps."""
    return bytes(getattr(capture, "arrangement", bytes)())


def attached_to(capture: Capture, piece: int) -> bytes:
    """A capture may have `attached()`, pieces of bytes that are no part of the state."""
    pieces: Sequence[bytes] = getattr(capture, "attached", tuple)()
    return pieces[piece] if piece < len(pieces) else b""


def memo_of(capture: Capture) -> dict[str, Any]:
    """A dict that a tree's captures share while they have the same tensors in the same memory."""
    memo: dict[str, Any] = getattr(capture, "memory_memo", dict)()
    return memo


def watch(capture: Capture) -> Callable[[], bool]:
    """A capture may have `watch()`. It returns a dearer `swapped`, which misses no change."""
    return getattr(capture, "watch", lambda: bool)()


def is_swapped(capture: Capture) -> bool:
    """A capture may have `swapped()`, which says that its memory holds other values for a while."""
    return bool(getattr(capture, "swapped", bool)())
