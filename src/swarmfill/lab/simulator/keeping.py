"""Carries out the production keeper's actions on a modelled state, and judges the outcome."""

from __future__ import annotations

from collections.abc import Callable
from typing import NamedTuple, TypeVar, assert_never

from swarmfill.errors import NotReproducible, SwarmfillError
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.sealing import Checking, Sealing
from swarmfill.lab.simulator.violation import Violation
from swarmfill.worker.keeping import actions
from swarmfill.worker.keeping.rules import Cause, Ending, Keeper, Steps, carry_out

T = TypeVar("T")


class _Held(NamedTuple):
    state: model.Blocks
    step: int
    flips: int


class File(NamedTuple):
    """A rescue file."""

    state: model.Blocks
    step: int
    write: actions.Write


class Keeping:
    def __init__(self, world: Environment, worker: Checking, sealing: Sealing) -> None:
        self._world, self._worker, self._sealing = world, worker, sealing
        self.keeper = Keeper(worker.life, world.job.guarded, worker.name.encode())
        self.files: list[File] = []
        self._backup: tuple[_Held, Callable[[], None]] | None = None
        self._before_repair: _Held | None = None
        """For the judge only."""

    def run(self, steps: Steps[T]) -> T:
        return carry_out(steps, self._perform)

    def keep(self, run: bytes | None) -> None:
        self._before_repair = self._held
        self.run(self.keeper.keeps(run))

    def revert(self) -> bool:
        """A refused repair leaves the very state that it began with, but for a flip since."""
        if is_back := self.run(self.keeper.reverts()):
            before, now = self._before_repair, self._held
            assert before
            self._world.trace(self._worker.name, f"puts back step {before.step}")
            if now.step != before.step or (now.flips == before.flips and now != before):
                raise Violation(f"{self._worker.name} put back another state than it had kept")
        return is_back

    def end(self, error: SwarmfillError | None, is_owed: bool) -> None:
        """A worker that fails with the only verified copy known leaves it in a file."""
        keeper, worker = self.keeper, self._worker
        if error:
            self.run(
                keeper.stops(Cause.DISPUTE if isinstance(error, NotReproducible) else Cause.ERROR)
            )
        keeper.ended(Ending.CRASHED if error else Ending.WELL)
        self.run(keeper.leaves(is_undecided=False))
        self.run(keeper.closes(is_noticed=False, is_undecided=False))
        self.run(keeper.has_closed(was_refused=False))
        is_owed &= worker.step > 0 and not worker.life.is_joining  # A failed join leaves no trace.
        if error and is_owed and not (self.files or self._others().has_member):
            raise Violation(f"{worker.name} failed with the last copy, and left no file")

    @property
    def _held(self) -> _Held:
        return _Held(self._worker.state, self._worker.step, self._worker.flips)

    def _perform(self, action: actions.Action) -> object:
        worker = self._worker
        match action:
            case actions.SetAside():
                self._backup = self._held, self._sealing.set_aside()
            case actions.PutBack(step=step):
                self._put_back(step)
                return True
            case actions.Drop():
                self._backup = None
            case actions.Reopen():
                pass
            case actions.Write():
                self._write(action)
                return True
            case actions.Delete(until=until):
                self.files = [each for each in self.files if each.write.until is not until]
            case actions.Leave():
                return self._others()
            case actions.IsSaved():
                whole = (each for each in self.files if each.write.marks is actions.Marks.NONE)
                return any((each.state, each.step) == self._held[:2] for each in whole)
            case actions.IsSound():
                return worker.seals.verify()
            case actions.DamagedStep():
                return worker.step if worker.seals.broken else None
            case _:
                assert_never(action)
        return None

    def _put_back(self, step: int) -> None:
        assert self._backup
        worker, (held, put_back_seals) = self._worker, self._backup
        if step != held.step:
            raise Violation(f"{worker.name} took its copy of step {held.step} for {step}")
        worker.state_reader.withdraw()
        worker.state, worker.step = held.state, held.step
        worker.state_reader.tracker.unloaded()
        self._sealing.clear()
        put_back_seals()
        self._world.checker.parts.ended(worker)
        self._world.checker.reverted(worker)

    def _write(self, write: actions.Write) -> None:
        worker, is_marked = self._worker, write.marks is not actions.Marks.NONE
        self._world.trace(worker.name, f"writes a rescue file: {write.reason}")
        if worker.life.is_early:
            raise Violation(f"the early copy of {worker.name} has left a file")
        if worker.rolling or (
            write.step != worker.step if is_marked else not self.keeper.is_savable
        ):
            raise Violation(f"{worker.name} wrote a rescue file that is not of the step it says")
        self.files.append(File(worker.state, worker.step, write))

    def _others(self) -> actions.Others:
        """The truth, of which a real leaver may learn less. It then only writes more."""
        life = self._worker.life
        others = (w for w in self._world.live() if w is not self._worker and w.life.run == life.run)
        return actions.Others(any(w.node.member and w.verified_step is not None for w in others))
