"""A worker's check of its own state: the root that it computed, and whether it still has that.

The first root of a step is the seal. It is taken just after `apply` if the state is guarded or
small, and checked before each gradient and each update. A large state has one only if audited.
"""

from __future__ import annotations

import logging
from collections.abc import Generator
from typing import Any, TypeVar

from msgspec.structs import replace

from swarmfill.roots import Lineage
from swarmfill.roots.seals import COMMON
from swarmfill.worker import effects

log = logging.getLogger(__name__)

T = TypeVar("T")
_Flow = Generator[effects.Effect, Any, T]

_ACCEPTED = (
    "The state changed outside `apply` at step %d, and the run goes on from it. Unless the program "
    "did that, a bit has flipped. A standby or a joiner cannot follow such a change."
)


class SelfCheck:
    def __init__(self) -> None:
        self.root = self._seal = b""
        """Of this step: as it was last hashed, and as it was first."""
        self.parts: dict[int, bytes] = {}
        self.damage: tuple[effects.Damage, ...] = ()
        """As `Sealed` has them."""
        self.is_sealed = False
        """It can be checked again at any moment, at little cost."""
        self.is_due = False
        """It is sealed, and no audit result on this step has had it checked."""
        self.is_beside = False
        """This step is being hashed beside the computing of its gradient."""
        self._early = False
        """Its first root is from just after `apply`."""
        self._applied = self._spoiled = self._lent = False
        self._restless = False
        """The run has gone on from a change of its, so the next may well be the program's too."""

    @property
    def broken(self) -> tuple[str, ...]:
        """The names of the parts that have failed a check."""
        return tuple(each.label for each in self.damage)

    @property
    def needs_parts(self) -> bool:
        """It is damaged, and copies of some parts would repair it. Every update reads the plain
        values, so damage to those may have spread, and calls for a pull of the state."""
        return bool(self.damage) and all(each.part_group != COMMON for each in self.damage)

    @property
    def changed(self) -> bool:
        """With no update, at this step or since it was last found right."""
        return self._spoiled or bool(self.broken) or (self._moved and not self._restless)

    @property
    def _moved(self) -> bool:
        return self.root != self._seal

    def described(self, lineage: Lineage) -> Lineage:
        return replace(
            lineage,
            sealed=self._early and not (self._restless or self._spoiled),
            changed=self.changed,
            seal=self._seal if self.changed and not self._spoiled else b"",
            guarded=bool(self.parts) or not self._lent,
        )

    # What happens to the state.

    def lend(self) -> None:
        """The program has been running, and may have changed the state."""
        self._lent = True

    def loaded(self) -> None:
        """It is another state from now on."""
        self._forget()
        self.parts, self.damage = {}, ()
        self._applied = self._spoiled = self._lent = False

    def restart(self) -> None:
        """A run starts from this step, and its log says which root is right."""
        if not self.parts:
            self._forget()
            self._applied = self._spoiled = False

    def applied(self, seal: bool) -> _Flow[None]:
        """Whatever is computed from a changed state is no vote either."""
        self._spoiled = self.changed
        self._forget()
        self._applied = True
        if (seal or self.parts) and (sealed := (yield effects.Seal())):
            self._take_seal(sealed)
            self._early = True

    def repaired(self, sealed: effects.Sealed) -> None:
        """A damaged part has been replaced. No other part was computed from it."""
        self._seal, self._spoiled = b"", False
        self._take_seal(sealed)

    def began_hash(self) -> None:
        self.is_beside = True
        self._early |= self._applied and not self.root

    def accepted(self, step: int) -> None:
        """An audit result has logged the root that it has now."""
        if self.changed:
            log.warning(_ACCEPTED, step)
            self._restless |= not self._spoiled
        self._seal, self._spoiled, self.is_due = self.root, False, False

    # Hashing it.

    def seal(self, parts_only: bool = False) -> _Flow[None]:
        """After a load. With `parts_only`, any other state than a guarded one is left unsealed."""
        if not self.is_sealed and (sealed := (yield effects.Seal(parts_only))):
            self._take_seal(sealed)

    def inspect(self) -> _Flow[None]:
        sealed: effects.Sealed = yield effects.Inspect()
        self.root, self.damage = sealed.root, sealed.damage

    def hash(self, again: bool = False, fresh: bool = False) -> _Flow[bytes]:
        """The root that the group compares. `fresh` is as in `Hash`."""
        if again or fresh or not self.root:
            self.root = yield effects.Hash(fresh)
            self._seal = self._seal or self.root
        return self.root

    def whole_root(self, again: bool = True) -> _Flow[bytes]:
        """The root that a pull compares. Only for a guarded state is it another."""
        yield from self.seal(parts_only=True)  # First, so that this hash vouches for the seals too.
        root: bytes = (yield effects.Hash()) if self.parts else (yield from self.hash(again))
        return root

    def _take_seal(self, sealed: effects.Sealed) -> None:
        self.root, self._seal = sealed.root, self._seal or sealed.root
        self.parts, self.damage = sealed.parts, sealed.damage
        self._spoiled |= bool(sealed.damage)
        self.is_sealed = self.is_due = True

    def _forget(self) -> None:
        self.root = self._seal = b""
        self.is_sealed = self.is_due = self.is_beside = self._early = False
