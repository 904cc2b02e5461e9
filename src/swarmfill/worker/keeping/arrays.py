"""The program's arrays, and all that reads them between two writes: donors, saves and hashes.

No other part of the engine holds the state or its `apply`.
"""

from __future__ import annotations

import contextlib
import logging
import time
from collections.abc import Callable, Sequence
from typing import cast

from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.group import events
from swarmfill.shortage import is_shortage
from swarmfill.state.layout import Capture, State
from swarmfill.state.parts import parts_of, touched_by
from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader
from swarmfill.transfer.versions import Versions
from swarmfill.updates.results import SKIPPED, Means, Update
from swarmfill.worker import effects
from swarmfill.worker.checking.hasher import Hasher
from swarmfill.worker.checking.sealing import Sealing
from swarmfill.worker.joining.account import JoinAccount
from swarmfill.worker.joining.moving import Move
from swarmfill.worker.joining.pulls import Pulls
from swarmfill.worker.joining.reseeding import Live, Reseedable, Reseeder
from swarmfill.worker.joining.versioning import Versioning
from swarmfill.worker.keeping.rules import Keeper
from swarmfill.worker.life.state import LifeState
from swarmfill.worker.saving import rescue
from swarmfill.worker.saving.backup import Backup
from swarmfill.worker.saving.saver import Saver
from swarmfill.worker.sidecar.launcher import Launcher

log = logging.getLogger(__name__)

_ONE_PART = "The state is one part, so serving a join takes up to two more copies of it: %s."

Checking = (
    effects.Hash
    | effects.Seal
    | effects.Inspect
    | effects.Compare
    | effects.UndoFlip
    | effects.Cost
    | effects.ReplacePart
)


class Inseparable(Exception):
    """`apply` has raised on some of the parts."""


class Arrays:
    """Tells its `keeper` of each change in their condition, and decides nothing."""

    def __init__(
        self,
        state: State,
        apply: Callable[[Update], object],
        life: LifeState,
        sidecar: Launcher,
        saver: Saver,
        reseeder: Reseeder,
        account: JoinAccount,
        config: Config,
    ) -> None:
        self.state, self._apply, self._life = state, apply, life
        self.saver, self.reseeder = saver, reseeder
        self.parts, self.means = parts_of(state), Means()
        if unparted := getattr(state, "unparted", ""):
            log.info(_ONE_PART, unparted)
        self._versioning = Versioning(state)
        self.pulls = Pulls(unparted, account, self._versioning)
        exact = self._versioning.exact
        self.sealing = Sealing(state, self._versioning, self.pulls) if exact else None
        self.keeper = Keeper(life, exact, rescue.series_of(life.name), time.monotonic)
        self._backup: tuple[Backup, Versions, Callable[[], None]] | None = None
        with contextlib.ExitStack() as stack:
            stack.callback(saver.withdraw)
            self.reader = StateReader(
                sidecar.reader_channel,
                config.snapshot_budget_bytes,
                lambda active: sidecar.tell(events.Freezing(active)),
                self.parts,
                self.sealing.seals if self.sealing else None,
            )
            stack.callback(self.reader.close)
            stack.callback(reseeder.close)
            self.hasher = stack.enter_context(contextlib.closing(Hasher()))
            self._readers = stack.pop_all()

    def close(self) -> None:
        """Returns once nothing reads them. A damaged state can still be written to a file."""
        self.pulls.spares.clear()
        self._readers.close()

    def release(self) -> None:
        """Cycles, here and in finished pulls, must not keep the caller's arrays alive."""
        if isinstance(self.state, Tree):
            self.state.release()
        del self.state, self._apply
        self.means = Means()
        if self.sealing:
            self.sealing.close()
            self.sealing = None

    # Offering them.

    def publish(self, step: int) -> None:
        capture, stands_by = self.state.capture(), self._life.standing_by
        versions, served = self._versioning.published(step, capture), capture
        if stands_by:
            served = self.reseeder.over(self.state, capture, step)
        else:
            self.reseeder.close()
        check, hasher = self._life.check, self.hasher
        seal = check.sealed_root if check.is_sealed and not self.sealing else hasher.sealed
        tensors = hasher.tensors_root(seal)
        self.reader.publish(step, served, versions=versions, seal=seal, tensors=tensors)
        self.saver.publish(step, served if stands_by else Live(self.state, capture))

    def withdraw(self) -> None:
        self._end_own_reads()
        self.reader.withdraw()

    def pause(self) -> None:
        """Unlike `withdraw`, it lets the pulls that are under way go on from their copies."""
        self._end_own_reads()
        self.reader.pause()

    def withhold(self, step: int) -> None:
        assert self.sealing
        self._end_own_reads()
        capture = self.state.capture()
        shape = self._versioning.look(step, capture).shape
        lacking = shape.runs(self.sealing.seals.broken)
        self.reader.publish(step, capture, lacking, self._versioning.versions)
        if self._life.is_early:
            self.reseeder.refresh(self.state, capture, step)

    def _end_own_reads(self) -> None:
        self.hasher.drop()
        self.saver.withdraw()
        self.keeper.withdrawn()

    # Writing them.

    def apply(self, effect: effects.Apply, presses: Callable[[float], bool]) -> effects.Applied:
        names, scope = self.parts.names if self.parts else (), effect.scope
        partial = scope is not None and len(scope) < len(names)
        self._end_own_reads()
        update = Update.of(effect.stepped, names if scope is None else scope, partial, self.means)
        touched = self._versioning.touched(self.state, update)
        if self.sealing:
            self.sealing.before_apply(touched)
            self.sealing.seals.goes_unchecked = effect.goes_unchecked
            touched = None if touched is None else touched | self.sealing.seals.edited
            if effect.takes_edit:
                self.sealing.seals.take_edit()
        with self.reader.changing(presses, touched):
            self.keeper.applying(effect.stepped)
            try:
                result = self._apply(update)
            except Exception as error:
                if partial and not (isinstance(error, SwarmfillError) or is_shortage(error)):
                    raise Inseparable(error) from error
                raise
            self.keeper.applied(update.step)
        self._versioning.applied(update.step, touched)
        return effects.Applied(result is SKIPPED, touched)

    def touched_by(self, stepped: events.Stepped) -> frozenset[str] | None:
        """The parts that an update writes, if the state declares that."""
        if not (self.parts and self._versioning.declared):
            return None
        return touched_by(self.state, Update.of(stepped, self.parts.names, False, self.means))

    def reseed(self) -> None:
        self.withdraw()
        self.reseeder.load(cast(Reseedable, self.state))

    def move(self, move: Move) -> None:
        """Adopted tensors keep their hashes. The others are hashed anew, where they then lie."""
        division = self._versioning.division
        assert self.sealing and division
        self.pause()
        if self.reseeder.fetched:
            self.reseeder.load(cast(Reseedable, self.state))
        self.reseeder.close()
        move.finish()
        self.pulls.hashes = {
            number: hashes
            for number, hashes in self.sealing.seals.hashes.items()
            if move.adopted
            >= {division.tensors[at].name for at in division.part_groups[number].tensors}
        }
        self.state, self._apply = move.state, move.apply
        self.sealing = Sealing(self.state, self._versioning, self.pulls)
        self.reader.guard_with(self.sealing.seals)

    def unload(self) -> None:
        """A pull is about to overwrite them."""
        if self.sealing:
            self.sealing.before_load()
        self._versioning.unloaded()
        self.hasher.forget_constants()
        self.pulls.hashes = {}
        self.keeper.loading()

    def set_aside(self) -> None:
        self._backup = Backup(self.state), self._versioning.versions, self.hasher.set_aside()
        if self.sealing:
            self.sealing.set_aside()

    def put_back(self, step: int) -> bool:
        assert self._backup
        backup, versions, put_hashes_back = self._backup
        self.withdraw()
        if not backup.put_back(self.state):
            return False
        self._versioning.loaded(step, versions)
        self.pulls.hashes = {}
        put_hashes_back()
        if self.sealing:
            self.sealing.put_back(step)
        return True

    def drop_backup(self) -> None:
        kept, self._backup = self._backup, None
        if kept:
            kept[0].close()

    # Checking them.

    def check(self, effect: Checking) -> object:
        hasher, sealing, step = self.hasher, self.sealing, self._life.step
        match effect:
            case effects.Hash(fresh=fresh):
                if fresh:
                    hasher.drop()
                return hasher.root(self.state)
            case effects.Seal(edited=True) if sealing:
                return sealing.edited(step)
            case effects.Seal() if sealing:
                self.keeper.sealed()
                return sealing.seal(step)
            case effects.Seal(parts_only=parts_only, known=known, edited=edited):
                if edited:
                    hasher.forget_constants()
                root = b"" if parts_only else hasher.seal(self.state, known)
                return effects.Sealed(root, is_spoiled=hasher.is_spoiled) if root else None
            case effects.Inspect() if sealing:
                return sealing.inspect()
            case effects.Inspect():
                hasher.drop()
                return effects.Sealed(hasher.root(self.state))
            case effects.ReplacePart(part_group=part_group, root=root) if sealing:
                self.reader.rewrite()
                self.pulls.replace_part(part_group)
                return sealing.replaced(part_group, root, step)
            case effects.Compare(seal=seal, root=root):
                return hasher.compare(seal, root)
            case effects.UndoFlip():
                self.withdraw()
                hasher.undo_flip(self.state)
            case effects.Cost():
                return hasher.cost_s
        return None

    @property
    def is_damaged(self) -> bool:
        """As far as is known, and all through a repair."""
        return bool(self.sealing and self.sealing.seals.damaged)

    def is_sound(self) -> bool:
        """Reads the state, to see whether it is as it was sealed."""
        if self.sealing:
            return self.sealing.seals.verify()
        return not self.changed_in(self.state.capture(), b"")

    def changed_in(self, capture: Capture, root: bytes | None) -> Sequence[str]:
        """As `Saver` asks. A state that is not guarded is hashed only if its `root` is new."""
        if self.sealing:
            return () if root else self.sealing.changed()
        seal = self._life.check.sealed_root
        return [] if root in (None, seal) else [*map(repr, self.hasher.changed_in(capture, seal))]
