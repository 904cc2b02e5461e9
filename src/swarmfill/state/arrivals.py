"""For a state whose owner keeps a second copy of some tensors, and fills it during a pull."""

from __future__ import annotations

from collections.abc import Collection, Sequence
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

        From now on only `apply` or another `load` changes it. A stand-in's `apply` says so by
        calling this again.
        """


def arrivals_of(state: object) -> Arrivals | None:
    """A `State` may have an attribute of that name."""
    return getattr(state, "arrivals", None)


class Relay:
    """The `Arrivals` of a stand-in. It passes on what has landed, once there is a state to tell."""

    def __init__(self) -> None:
        self._complete: dict[str, None] = {}
        self._theirs: Arrivals | None = None
        self._shared: Collection[str] = ()

    def attach(self, theirs: Arrivals | None, shared: Collection[str]) -> None:
        """The `shared` tensors have the same memory in both states."""
        self._theirs, self._shared = theirs, shared
        for tensor in list(self._complete):
            self.landed(tensor, False)

    def stepped(self, tensor: str) -> None:
        if tensor in self._complete:
            self.landed(tensor, False)

    def forget(self) -> None:
        self._complete = {}
        if self._theirs:
            self._theirs.forget()

    def mirrors(self, tensor: str) -> Sequence[Mirror]:
        return ()

    def landed(self, tensor: str, mirrored: bool) -> None:
        self._complete[tensor] = None
        if self._theirs and tensor in self._shared:
            self._theirs.landed(tensor, False)
