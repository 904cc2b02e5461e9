"""A worker's check of its own state: the root that it computed, and whether it still has that.

The first root of a step is the seal. It is taken just after `apply`, and checked before each
gradient is sent and before each update.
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
        """This step's latest root, and its first one, which is the seal."""
        self.parts: dict[int, bytes] = {}
        self.damage: tuple[effects.Damage, ...] = ()
        """`parts` and `damage` are those of the latest `effects.Sealed`."""
        self.is_sealed = False
        """Whether this step has a seal. It has none if other weights were swapped in, or if a
        standby is catching up."""
        self.is_due = False
        """Whether the state is sealed, and no audit result has yet had it checked at this step."""
        self._early = False
        """Whether the seal was taken just after `apply`."""
        self._applied = self._spoiled = self._lent = False
        self._restless = False
        """Whether the run has accepted a change outside `apply`.

        The next such change is then likely to be the program's too.
        """

    @property
    def broken(self) -> tuple[str, ...]:
        """The names of the parts that have failed a check."""
        return tuple(each.label for each in self.damage)

    @property
    def needs_parts(self) -> bool:
        """Whether the state has damage that copies of some parts would repair.

        Damage to the plain values needs a pull instead, since every update reads them and may have
        spread it.
        """
        return bool(self.damage) and all(each.part_group != COMMON for each in self.damage)

    @property
    def changed(self) -> bool:
        """Whether the state has changed with no update, since it was last found right."""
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
        """The program has been running, and may have changed the state.

        A change that was found before it first ran stays damage.
        """
        self._lent |= not self.changed

    def loaded(self) -> None:
        """Notes that a load has replaced the state."""
        self._forget()
        self.parts, self.damage = {}, ()
        self._applied = self._spoiled = self._lent = False

    def restart(self) -> None:
        """A run starts from this step, and its log says which root is right."""
        if not self.parts:
            self._forget()
            self._applied = self._spoiled = False

    def applied(self, seal: bool) -> _Flow[None]:
        """Notes an update, and seals its result.

        If the state had changed, the result is suspect too, and has no vote.
        """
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

    def accepted(self, step: int) -> None:
        """Notes that an audit has logged the state's present root as the right one."""
        if self.changed:
            log.warning(_ACCEPTED, step)
            self._restless |= not self._spoiled
        self._seal, self._spoiled, self.is_due = self.root, False, False

    # Hashing it.

    def seal(self, parts_only: bool = False) -> _Flow[None]:
        """Seals the state after a load. With `parts_only`, only a guarded state is sealed."""
        if not self.is_sealed and (sealed := (yield effects.Seal(parts_only, self.root))):
            self._take_seal(sealed)

    def seal_first(self) -> _Flow[None]:
        """Takes a founder's first root before anybody can copy the state, whatever that costs."""
        yield from self.hash()
        self._early = True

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
        """The root that a pull compares. It differs from `hash` only for a guarded state."""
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
        self.is_sealed = self.is_due = self._early = False
