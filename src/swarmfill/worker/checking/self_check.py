"""A worker's check of its own state: the root that it computed, and whether it still has that.

The first root of a step is the seal. It is taken just after `apply`, and checked before each
gradient is sent and before each update. Only a declared block may change a tensor meanwhile, but
the plain values are free: see journal/one-rule-for-changes.md.
"""

from __future__ import annotations

from collections.abc import Callable, Generator
from typing import Any, TypeVar

from msgspec.structs import replace

from swarmfill.roots import Lineage
from swarmfill.roots.seals import COMMON
from swarmfill.worker import effects

T = TypeVar("T")
_Flow = Generator[effects.Effect, Any, T]

REMEDY = "move it into `apply`, or make it on every worker inside `with worker.editing():`"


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
        self._spoiled = self._lent = False
        self._tensors: tuple[str, ...] = ()
        self.unedited = b""
        """As in `Lineage`."""
        self.edits = 0
        """How many declared blocks may have changed the state at this step."""
        self._earlier: list[bytes] = []
        """The roots that these very tensors have had at this step, with other plain values."""
        self.has_given = False
        """No program has run since the last gradient, so not even a plain value may change."""
        self.remedy = REMEDY
        """What a program that has changed the state should do instead."""

    @property
    def sealed_root(self) -> bytes:
        return self._seal

    @property
    def suspects(self) -> tuple[str, ...]:
        """Where the state has changed, as far as that is known."""
        return self.broken or tuple(map(repr, self._tensors))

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
        return self._spoiled or bool(self.broken) or self.root != self._seal

    @property
    def has_sealed_a_change(self) -> bool:
        """An update has followed such a change, so no comparison with the seal can show it."""
        return self._spoiled and not self.parts

    def matches(self, root: bytes) -> bool:
        """Whether the state has this root, or had it until its plain values changed."""
        return root == self.root or (root in self._earlier and not self.changed)

    def described(self, lineage: Lineage) -> Lineage:
        first = self._earlier[0] if self._earlier else b""
        return replace(
            lineage,
            sealed=self._early and not self._spoiled,
            changed=self.changed,
            seal=self._seal if self.changed and not self._spoiled else b"",
            guarded=bool(self.parts) or not self._lent,
            unedited=self.unedited,
            revalued=b"" if self.changed or first == self.root else first,
        )

    # What happens to the state.

    def lend(self) -> None:
        """The program has been running, and may have changed the state.

        A change that was found before it first ran stays damage.
        """
        self._lent |= not self.changed
        self.has_given = False

    def loaded(self) -> None:
        """Notes that a load has replaced the state."""
        self._forget()
        self.parts, self.damage = {}, ()
        self._spoiled = self._lent = False
        self._tensors = ()

    def set_aside(self) -> Callable[[], None]:
        """Goes with a copy of the state. Gives what to call once that copy has been put back."""
        known = vars(self) | {"_earlier": [*self._earlier]}
        return lambda: vars(self).update(known)

    def restart(self, logged: bytes) -> None:
        """A run starts from this state, which an operator may have chosen in spite of its seal."""
        if not self.parts and (logged != self._seal or self._spoiled or not logged):
            self._forget()
            self._spoiled = False

    def applied(self, seal: bool) -> _Flow[None]:
        """Notes an update, and seals its result.

        If the state had changed, the result is suspect too, and has no vote.
        """
        self._spoiled = self.changed
        self._forget()
        if (seal or self.parts) and (sealed := (yield effects.Seal())):
            self._take_seal(sealed)
            self._early = True

    def edited(self) -> _Flow[None]:
        """Seals what a declared block has left. The state was as it was sealed before that."""
        before, unedited, edits = self.root, self.unedited, self.edits
        self._forget()
        if sealed := (yield effects.Seal(edited=True)):
            self._take_seal(sealed)
        yield from self.hash()
        self._early, self.edits = True, edits + bool(self.unedited or before != self.root)
        if not self.parts:  # A later block may have put the first one's bytes back.
            self.unedited = (unedited or before) if (unedited or before) != self.root else b""

    def repaired(self, sealed: effects.Sealed) -> None:
        """A damaged part has been replaced. No other part was computed from it."""
        self._seal, self._spoiled = b"", False
        self._take_seal(sealed)

    def accepted(self) -> None:
        """Notes that an audit has logged the state's root as the right one."""
        self._seal, self._spoiled, self.is_due, self._tensors = self.root, False, False, ()

    # Hashing it.

    def seal(self, parts_only: bool = False) -> _Flow[None]:
        """Seals the state after a load. With `parts_only`, only a guarded state is sealed."""
        if not self.is_sealed and (sealed := (yield effects.Seal(parts_only, self.root))):
            self._take_seal(sealed)

    def seal_first(self) -> _Flow[None]:
        """Takes a founder's first root before anybody can copy the state, whatever that costs."""
        yield from self.seal()
        yield from self.hash()
        self._early = True

    def inspect(self) -> _Flow[None]:
        sealed: effects.Sealed = yield effects.Inspect()
        self.damage = sealed.damage
        yield from self._take_root(sealed.root)

    def hash(self, again: bool = False, fresh: bool = False) -> _Flow[bytes]:
        """The root that the group compares. `fresh` is as in `Hash`."""
        if again or fresh or not self.root:
            yield from self._take_root((yield effects.Hash(fresh)))
        return self.root

    def whole_root(self, again: bool = True) -> _Flow[bytes]:
        """The root that a pull compares. It differs from `hash` only for a guarded state."""
        yield from self.seal(parts_only=True)  # First, so that this hash vouches for the seals too.
        root: bytes = (yield effects.Hash()) if self.parts else (yield from self.hash(again))
        return root

    def _take_root(self, root: bytes) -> _Flow[None]:
        """The seal follows the plain values, once a program has had the chance to change them."""
        self.root, self._seal = root, self._seal or root
        if root == self._seal or self.parts or not self._lent:
            return
        if change := (yield effects.Compare(self._seal, root)):
            self._tensors = change.tensors
            if change.seal != self._seal and not self.has_given:
                self._earlier.append(self._seal)
                self._seal = change.seal

    def _take_seal(self, sealed: effects.Sealed) -> None:
        self.root, self._seal = sealed.root, self._seal or sealed.root
        self.parts, self.damage = sealed.parts, sealed.damage
        self._spoiled |= bool(sealed.damage) or sealed.is_spoiled
        if sealed.parts:
            self.unedited = sealed.root if sealed.is_edited else b""
        self.is_sealed = self.is_due = True

    def _forget(self) -> None:
        self.root = self._seal = self.unedited = b""
        self._earlier, self.edits = [], 0
        self.is_sealed = self.is_due = self._early = False
