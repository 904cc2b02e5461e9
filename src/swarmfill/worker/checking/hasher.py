"""Hashes the trainer's own state."""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Callable, Collection
from concurrent.futures import Future

from swarmfill import shortage
from swarmfill.state.layout import Capture, State, is_swapped
from swarmfill.worker.checking.blocks import Blocks, blocks_of, digests_of, undo_flip
from swarmfill.worker.effects import Change


class Hasher:
    def __init__(self) -> None:
        self._background = shortage.Pool(1, "swarmfill-hash")
        self._running: Future[bytes] | None = None
        self._costs_s: deque[float] = deque(maxlen=3)
        self.sealed = b""
        """What `seal` last gave, unless the library has changed the state since."""
        self._recent: tuple[Blocks, ...] = ()
        """The blocks of the last few roots."""
        self._sealed_blocks: Blocks | None = None
        self._constants: dict[str, bytes] = {}
        self.is_spoiled = False
        """As in `Sealed`, of the last seal."""

    @property
    def cost_s(self) -> float:
        """The least of the last few times. The first alone may include a kernel's compilation."""
        return min(self._costs_s) if len(self._costs_s) > 1 else 0.0

    def tensors_root(self, root: bytes) -> bytes:
        """The tensors' share of a recent root, which no program may change."""
        blocks = self._blocks(root)
        return blocks.tensors_root if blocks else b""

    def start(self, capture: Capture) -> None:
        """Begins the next `root` in the background."""
        self._running = self._running or self._background.submit(self._hash_unswapped, capture)

    def root(self, state: State) -> bytes:
        running, self._running = self._running, None
        return (running and running.result()) or self._hash(state.capture())

    def seal(self, state: State, known: bytes = b"") -> bytes:
        if constants := getattr(state, "constants", ()):
            return self._seal_with(constants, state.capture(), known)
        self.sealed = known or self._hash_unswapped(state.capture())
        self._sealed_blocks = self._blocks(self.sealed)
        return self.sealed

    def _seal_with(self, constants: Collection[str], capture: Capture, known: bytes) -> bytes:
        """No `apply` writes these tensors, but a trainer that runs beside it can."""
        self._constants = before = self._constants or digests_of(capture, constants)
        self.sealed = known or self._hash(capture)
        self._sealed_blocks = blocks = self._blocks(self.sealed)
        changed = {name for name, _ in digests_of(capture, constants).items() - before.items()}
        if blocks and changed:
            self._sealed_blocks = blocks.without(changed)
            self.sealed = self._sealed_blocks.root
        self.is_spoiled = bool(changed)
        return self.sealed

    def forget_constants(self) -> None:
        """A load or a declared block may write them."""
        self._constants = {}

    def compare(self, seal: bytes, root: bytes) -> Change | None:
        if not ((sealed := self._blocks(seal)) and (now := self._blocks(root))):
            return None
        self._sealed_blocks = sealed = sealed.with_values_of(now)
        return Change(sealed.root, sealed.changed_in(now))

    def changed_in(self, capture: Capture, seal: bytes) -> tuple[str, ...]:
        """The tensors that are not as they were under `seal`, if that is known. For any thread."""
        return sealed.changed_in(blocks_of(capture)) if (sealed := self._blocks(seal)) else ()

    def set_aside(self) -> Callable[[], None]:
        """Goes with a copy of the state. Gives what to call once that copy has been put back."""
        known = self._recent, self._sealed_blocks, self._constants

        def put_back() -> None:
            self._recent, self._sealed_blocks, self._constants = known

        return put_back

    def undo_flip(self, state: State) -> None:
        if self._sealed_blocks:
            undo_flip(state, self._sealed_blocks)

    def drop(self) -> None:
        """The state is about to change, so nothing may still be reading it."""
        self.sealed = b""
        running, self._running = self._running, None
        if running and not running.cancel():
            running.result()

    def close(self) -> None:
        self._background.shutdown()

    def _blocks(self, root: bytes) -> Blocks | None:
        known = (*self._recent, self._sealed_blocks)
        return next((each for each in known if each and each.root == root), None)

    def _hash_unswapped(self, capture: Capture) -> bytes:
        """Returns b"" if the loop had swapped other weights in."""
        root = b"" if is_swapped(capture) else self._hash(capture)
        return b"" if is_swapped(capture) else root

    def _hash(self, capture: Capture) -> bytes:
        began = time.monotonic()
        blocks = blocks_of(capture)
        self._recent = (blocks, *(each for each in self._recent if each.root != blocks.root))[:3]
        self._costs_s.append(time.monotonic() - began)
        return blocks.root
