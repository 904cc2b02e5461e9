"""The modelled state under production seals. A block is its own hash, and one part group."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Protocol

from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.pulls import Pulling, Pulls
from swarmfill.roots import Seals
from swarmfill.worker.effects import Damage, Sealed

_BROKEN = 1 << 63


class Checking(Pulling, Protocol):
    """A worker, as its seals see it."""

    pulls: Pulls


class Sealing:
    def __init__(self, world: Environment, worker: Checking) -> None:
        self._world, self._worker, self.seals = world, worker, Seals()
        self._touched: set[int] = set()
        self.seals.bind(self)
        self.whole: model.Blocks = ()
        """The state that was last sealed whole, of which it keeps each block's hash."""

    def set_aside(self) -> Callable[[], None]:
        whole, put_seals_back = self.whole, self.seals.set_aside()

        def put_back() -> None:
            self.whole = whole
            put_seals_back()

        return put_back

    def clear(self) -> None:
        self.seals.clear()
        self._worker.pulls.hashes, self._touched = {}, set()

    def before_apply(self, update: bytes) -> None:
        touched = model.claimed(self._world.job, update) or ()
        self.seals.verify(touched)
        self._touched.update(touched)

    def after_apply(self) -> None:
        """As a native pass does, it hashes what it writes while it writes it."""
        for part_group, hashes in self.scan(sorted(self._touched)).items():
            self.seals.wrote(str(part_group), hashes)

    def seal(self) -> Sealed:
        touched, self._touched = self._touched, set()
        self.seals.seal(touched)
        return self._sealed()

    def inspect(self) -> Sealed:
        self.seals.scrub()
        return self._sealed()

    def replace(self, part_group: int, root: bytes) -> Sealed:
        worker, block = self._worker, self._worker.pulls.spares.pop(part_group)
        worker.state = (*worker.state[:part_group], block, *worker.state[part_group + 1 :])
        self._world.checker.replaced(worker, part_group)
        self.seals.replaced(part_group, root)
        return self._sealed()

    def _sealed(self) -> Sealed:
        """The judge reads a state from a root, so a broken one gives one that nobody holds."""
        roots, broken = self.seals.roots, self.seals.damage()
        root = b"".join(roots.values())
        if broken:
            root = model.root_of((*self._worker.state[:-1], self._worker.state[-1] ^ _BROKEN))
        versions = self._worker.state_reader.versions(self._worker.step).steps if broken else ()
        damage = (Damage(n, f"part {n}", versions[n], seal) for n, seal in broken.items())
        return Sealed(root, roots, tuple(damage))

    # As the seals' source.

    def now(self) -> float:
        return self._world.timeline.now

    def part_groups(self) -> int:
        return len(self._worker.state)

    def home(self, tensor: str) -> tuple[int, bool]:
        return int(tensor), True

    def scan(self, part_groups: Sequence[int]) -> dict[int, bytes]:
        return {each: model.root_of((self._worker.state[each],)) for each in part_groups}

    def root(self, hashes: bytes) -> bytes:
        return hashes

    def known(self, part_group: int) -> bytes | None:
        return self._worker.pulls.hashes.pop(part_group, None)
