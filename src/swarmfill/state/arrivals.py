"""For a state whose owner keeps a second copy of some tensors, and fills it during a pull."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple, Protocol


class Mirror(NamedTuple):
    """Host memory that gets a tensor's bytes from `start` on, in the pass that receives them."""

    start: int
    buffer: memoryview
    widens: bool
    """It gets the tensor's bfloat16 values as float32."""


class Arrivals(Protocol):
    """Only a pull in parts uses it, on the caller's thread."""

    def forget(self) -> None:
        """The state itself calls this as any load begins."""

    def mirrors(self, tensor: str) -> Sequence[Mirror]:
        """In order, and not overlapping."""

    def landed(self, tensor: str, mirrored: bool) -> None:
        """The tensor is complete, and if it was `mirrored`, so are its mirrors.

        From now on only `apply` or another `load` changes it.
        """


def arrivals_of(state: object) -> Arrivals | None:
    """A `State` may have an attribute of that name."""
    return getattr(state, "arrivals", None)
