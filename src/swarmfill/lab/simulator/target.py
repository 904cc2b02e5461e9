"""The modelled state as what a pull loads. Shards go straight into it, so a pull leaves it torn."""

from __future__ import annotations

import itertools
from array import array
from collections.abc import Iterable, Sequence

from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.observed import Holder
from swarmfill.lab.simulator.part_checker import PartChecker
from swarmfill.lab.simulator.shards import Cut, cut_of
from swarmfill.transfer.division import COMMON, Shape
from swarmfill.transfer.fetch.join import Outline
from swarmfill.transfer.fetch.ledger import Given


class Sink:
    """As the native one, for shards of one block."""

    def __init__(
        self, checker: PartChecker, holder: Holder, cut: Cut, number: int, left: array[int]
    ) -> None:
        self._checker, self._holder, self._cut = checker, holder, cut
        self.number, self._left = number, left
        self._versions: dict[int, int] = {}
        self._landed: dict[int, tuple[int, int, Given]] = {}
        self._sealed = False

    def expect(self, start: int, stop: int, version: int) -> None:
        for shard in () if self._sealed else range(start, stop):
            self._checker.emptied(self._holder, shard)
            self._landed.pop(shard, None)
            self._versions[shard], self._left[shard] = version, self._cut.shape.sizes[shard]

    def notice(self, label: tuple[int, int, int, int]) -> None:
        """Only the checker learns of what a donor has shipped."""
        number, shard, version, step = label
        if number == self.number and not self._sealed and self._versions.get(shard) == version:
            self._checker.shipped(self._holder, shard, step)

    def store(self, shard: int, version: int, step: int, bits: bytes | None, source: int) -> bool:
        """With no bits, those that are there are said to be the same."""
        if self._sealed or self._versions.get(shard) != version:
            return False
        if bits is not None:
            self._holder.state = self._cut.written(self._holder.state, shard, bits)
        self._checker.landed(self._holder, shard, step)
        self._landed[shard] = shard, step, [(source if bits else 0, self._left[shard])]
        self._versions[shard] = self._left[shard] = 0
        return True

    def arrived(self, shard: int) -> bytes:
        return bytes([not self._left[shard]])

    def landed(self) -> list[tuple[int, int, Given]]:
        landed, self._landed = self._landed, {}
        return sorted(landed.values())

    def seal(self) -> None:
        self._sealed = True


class Target:
    """An outline's description is the common state's integer, and then its true step."""

    def __init__(self, world: Environment, holder: Holder, whole: bool) -> None:
        self._holder, self._checker = holder, world.checker.parts
        self._blank = (0,) * len(world.job.first_state)
        self._cut, self._whole = cut_of(world.job, whole), whole
        self._guesses = world.chance.random() < 0.5
        self._opened: Outline | None = None
        """Until its first sink is made."""
        self._begun, self.outline_bytes = False, 0
        self.hashes: dict[int, bytes] = {}
        self.hashed: model.Blocks = ()
        """What was compared with the group's state. A bit may have flipped since."""

    def guess(self, whole: bool) -> Shape | None:
        return self._cut.shape if self._guesses else None

    def open(self, outline: Outline | None, whole: bool) -> Shape:
        if outline:
            self._opened = outline
        elif not self._begun:
            self._begun = True
            self._checker.began(self._holder, self._cut.shape, self._holder.step, intact=True)
        return self._cut.shape

    def sink(self, number: int, left: array[int]) -> Sink:
        holder, outline, self._opened = self._holder, self._opened, None
        holder.state = holder.state or self._blank
        if outline:
            self._begun, (_, step) = True, model.state_of(outline.description)
            self._checker.began(holder, self._cut.shape, step, intact=not any(left))
        for shard in itertools.compress(range(len(left)), left):
            self._checker.emptied(holder, shard)
        return Sink(self._checker, holder, self._cut, number, left)

    def own_hashes(self, shards: Iterable[int]) -> dict[int, bytes]:
        return {shard: self._cut.read(self._holder.state, shard) for shard in shards}

    def begin(self, outline: Outline) -> None:
        self._holder.state = self._with_common(outline)

    def touched(self, parts: Iterable[str] | None) -> frozenset[int] | None:
        return None if parts is None else frozenset((COMMON, *map(int, parts)))

    def settle(self, part_groups: Sequence[int]) -> tuple[str, ...]:
        return tuple(str(each) for each in part_groups if each != COMMON)

    def roots(self, outline: Outline | None, of: Sequence[int]) -> dict[int, bytes]:
        if not self._opened:  # Otherwise nothing is fetched yet, and the old state is compared.
            self._checker.hashed(self._holder, of)
        state = self._with_common(outline) if outline else self._holder.state
        earlier = enumerate(state if self._whole else self.hashed or state)
        self.hashed = tuple(state[at] if at in of else each for at, each in earlier)
        self.hashes |= (roots := self._cut.roots(state, of))
        return roots

    def is_ruined(self, outline: Outline) -> bool:
        return False

    def arrangement(self) -> bytes:
        return b""

    def finish(self, outline: Outline) -> None:
        self.begin(outline)
        self._holder.step = outline.step
        self._checker.ended(self._holder)

    def _with_common(self, outline: Outline) -> model.Blocks:
        return model.state_of(outline.description)[0], *self._holder.state[1:]


class SpareTarget(Target):
    """One part is pulled into it, which need not be of the step that the others are at."""

    def roots(self, outline: Outline | None, of: Sequence[int]) -> dict[int, bytes]:
        return self._cut.roots(self._holder.state, of)
