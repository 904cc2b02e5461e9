"""Founding and joining a run, in one process or on several ranks. Shared by every scheme."""

from __future__ import annotations

import operator
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import torch

from swarmfill.checkpoint import ancestry
from swarmfill.config import Config
from swarmfill.start import calls
from swarmfill.start.actions import Start
from swarmfill.start.notes import Note
from swarmfill.start.runner import Means
from swarmfill.state import collector
from swarmfill.torch.member import Standby, Training, Worker
from swarmfill.torch.ranks import worker as ranks
from swarmfill.torch.ranks.team import Team
from swarmfill.torch.state.sharding import require_no_unseen_ddp
from swarmfill.updates.gradients import require_room
from swarmfill.worker import api
from swarmfill.worker.joining import preparation
from swarmfill.worker.joining.preparation import own_port

T = TypeVar("T")


class Scheme(Training):
    """A `Training` that a program can take into a run."""

    _model: torch.nn.Module
    _has_entered = False
    _start = Start()
    """How the present `found`, `join` or `standby` was decided."""
    team: Team | None = None
    """The ranks, if this worker is several processes."""

    def found(self, config: Config, *, size: int = 1, step: int = 0) -> Worker:
        """Starts a new run from this model, and returns once it has `size` members."""
        api.require_terms(size, step)
        preparation.drop_early_copies()
        self._before_entering()
        if (last := ancestry.last_of(self.state)) and not last.is_restored:
            step = self._step_after(last, step)
        enter: Callable[[], Worker] = self._starting(config, size=size, step=step)
        return ranks.found(self.team, enter) if self.team else enter()

    @collector.young_only()
    def join(self, config: Config, *, on_progress: api.OnProgress | None = None) -> Worker:
        """Overwrites this model with the group's, and returns once this worker is a member."""
        self._before_entering()
        enter: Callable[[], Worker] = self._starting(config, on_progress)
        return ranks.join(self.team, enter, config.reuse_state) if self.team else enter()

    def standby(self, config: Config, *, on_progress: api.OnProgress | None = None) -> Standby:
        """Like `join`, but stops short of membership. Call `wait` next."""
        self._before_entering()
        enter: Callable[[], Standby] = self._starting(config, on_progress, stands_by=True)
        return ranks.standby(self.team, enter, config.reuse_state) if self.team else enter()

    def _starting(
        self,
        config: Config,
        on_progress: api.OnProgress | None = None,
        size: int = 1,
        step: int | None = None,
        stands_by: bool = False,
    ) -> Callable[[], Any]:
        """After a handover, the note decides whether this worker founds or joins."""

        def restore(path: Path | str, note: Note) -> None:
            """Only rank 0 is here, inside a call that hands the result to the others."""
            around, self.state.around_restore = self.state.around_restore, operator.call
            try:
                api.restore(self.state, path, prefer=note.prefer)
            finally:
                self.state.around_restore = around

        def found(config: Config, start: Start, note: Note | None) -> Worker:
            self._start = start
            return self._found(config, *((note.size, note.step) if note else (size, step or 0)))

        def join(config: Config, start: Start) -> Worker:
            self._start = start
            return self._join(config, on_progress)

        def standby(config: Config, start: Start) -> Standby:
            self._start = start
            return self._standby(config, on_progress)

        means = Means(own_port, None, restore, lambda at: ancestry.ancestor_at(at, self.state))
        ways = calls.Ways(means, join, found, step, standby if stands_by else None)
        return lambda: calls.enter(config, ways)

    def _step_after(self, left: ancestry.Ancestor, step: int) -> int:
        """The group's step at which to found again, given the program's `step`."""
        return step

    def _before_entering(self) -> None:
        if not self.team:  # The wrapper may have been made after this adapter.
            require_no_unseen_ddp(self._model)
        self._drop_gradients()

    def _drop_gradients(self) -> None:
        """Clears the gradients that an earlier worker left, since their batch is handed out
        again.
        """
        if self._has_entered:
            self._model.zero_grad()
        self._has_entered = True

    def _found(self, config: Config, size: int, step: int) -> Worker:
        self.state.begin_run()
        self._review()
        terms = {"size": size, "reduction": self.reduction, "length": self._first_length()}
        return self.worker(self._enter(api.found_now, config, step=step, **terms))

    def _first_length(self) -> int | None:
        """The bytes of the run's first sum, if the founder may have no gradient for it."""
        return None

    def _join(self, config: Config, on_progress: api.OnProgress | None) -> Worker:
        self._review()
        return self.worker(self._enter(api.join_now, config, on_progress=on_progress))

    def _standby(self, config: Config, on_progress: api.OnProgress | None) -> Standby:
        self._review()
        return Standby(self, self._enter(api.standby_now, config, on_progress=on_progress))

    def _enter(self, how: Callable[..., T], config: Config, **options: Any) -> T:
        on_start = self.team.node.links.on_death if self.team else None
        program = api.Program(self.state, self._apply_any, on_start=on_start)
        program = program._replace(on_progress=options.pop("on_progress", None))
        return how(program, config, self._start, **options)

    def _review(self) -> None:
        require_room(self.update_bytes())
        self.division.review()
