"""A member's `commit` and `poll`."""

from __future__ import annotations

import logging

import msgspec

from swarmfill.group import events
from swarmfill.updates.results import Commit
from swarmfill.worker import effects
from swarmfill.worker.life.auditing import Auditing
from swarmfill.worker.life.following import Following
from swarmfill.worker.life.repairing import Repairing
from swarmfill.worker.life.state import Flow, LifeState, Reload
from swarmfill.worker.training.omissions import Fate

log = logging.getLogger(__package__)


class Training:
    def __init__(
        self, life: LifeState, auditing: Auditing, following: Following, repairing: Repairing
    ) -> None:
        self._life = life
        self._auditing = auditing
        self._following = following
        self._repairing = repairing

    def commit(self, contribution: events.Contribute) -> Flow[Commit | events.Rejected]:
        """Contributes, and returns once this is a ranked member with every update applied."""
        life = self._life
        pulls = self._begin_call()
        yield from self._as_member(self._contribute(contribution))
        while life.rank is None:
            yield from self._as_member(self._await_rank())
        result, outcome = self._result(pulls), life.fate.outcome
        life.omissions.report(life.fate, contribution.flaw, result.used)
        return outcome if isinstance(outcome, events.Rejected) and life.pulls == pulls else result

    def poll(self) -> Flow[Commit | None]:
        """Applies every update that has arrived. Returns None if nothing changed.

        A dropped worker only asks to come back. As with a standby, audits keep it verified.
        """
        life = self._life
        before, pulls, was_member = self._place, self._begin_call(), life.member
        if life.member and life.rank is None:
            yield from self._ask_for_rank()
        try:
            yield from self._following.drain()
        except Reload as trouble:
            yield from self._repairing.come_back(trouble, admit=False)
        if was_member and not life.member:
            log.warning("This worker was dropped, and asks to come back.")
        if not (life.member or life.verification.disputes):
            yield effects.Tell(events.Admit())
        return self._result(pulls) if self._place != before else None

    @property
    def _place(self) -> tuple[int | None, ...]:
        """What a gradient is computed for. A recovery deals new ranks without a step."""
        life = self._life
        return life.step, life.pulls, life.rank, life.standing.size if life.standing else None

    def _begin_call(self) -> int:
        life = self._life
        life.fate = Fate(life.step, life.rank is not None)
        life.check.lend()
        return life.pulls

    def _as_member(self, flow: Flow[None]) -> Flow[None]:
        """Runs `flow`, then mends whatever went wrong meanwhile."""
        life = self._life
        try:
            yield from flow
        except Reload as trouble:
            life.fate.setback = life.fate.setback or str(trouble)
            yield from self._repairing.come_back(trouble, admit=True)
        if not life.member:
            life.fate.setback = life.fate.setback or "this worker was dropped from the group"
            yield from self._repairing.come_back(None, admit=True)

    def _contribute(self, contribution: events.Contribute) -> Flow[None]:
        """Sends the gradient, if the step and the rank are still those it was computed for."""
        life = self._life
        run, rank, fate = life.run, life.rank, life.fate
        computed_for = run, rank, contribution.step, life.pulls
        yield from self._following.drain()
        if rank is not None and (life.run, life.rank, life.step, life.pulls) == computed_for:

            def answered() -> bool:
                return bool(fate.outcome) or not (fate.sent and life.member) or life.run != run

            yield from self._send(contribution)
            yield from self._following.until(answered)
            fate.sent &= life.run == run
            yield from self._following.drain()
            if life.check.needs_parts:  # The next commit may be long in coming.
                yield from self._auditing.repair_parts()
                yield from self._following.drain()
        if life.run != run:
            fate.setback = "the run was recovered, which deals the data anew"
        elif life.member and life.step == contribution.step and life.rank != rank:
            fate.setback = "this worker's rank, and so its share of the data, has changed"

    def _send(self, contribution: events.Contribute) -> Flow[None]:
        """Sends the gradient with the roots that the state has now, after it was computed."""
        life = self._life
        if life.verification.is_overruled and life.standing and life.standing.sole_proven_member:
            raise self._auditing.require_repair(life.step)  # Too few are left to outvote it again.
        check = life.check
        if check.is_sealed:
            yield from self._auditing.inspect()
            if (yield from self._auditing.repair_parts()):
                return  # The gradient may have come from the damage.
        else:
            yield from check.hash(fresh=True)
        self._auditing.note_check()
        is_unseen = life.unseen_through - 1 <= life.step <= life.unseen_through
        hash_s = 0.0 if check.parts else (yield effects.Cost())
        yield effects.Tell(
            msgspec.structs.replace(
                contribution,
                root=check.root,
                proven=life.verification.proven,
                hash_s=hash_s,
                run=life.run,
                applied=life.has_trained,
                lineage=msgspec.structs.replace(life.verification.lineage, unseen=is_unseen),
                parts=check.parts,
            )
        )
        life.fate.sent = check.has_given = True

    def _await_rank(self) -> Flow[None]:
        """Shows that the trainer is alive, and waits for the step that ranks it.

        Returning any sooner would start its next gradient late, and the group would wait for it.
        """
        yield from self._ask_for_rank()
        yield from self._following.until(
            lambda: self._life.rank is not None or not self._life.member
        )
        yield from self._following.drain()

    def _ask_for_rank(self) -> Flow[None]:
        yield effects.Tell(events.Alive())

    def _result(self, pulls: int) -> Commit:
        life = self._life
        sent, outcome = life.fate.sent, life.fate.outcome
        if isinstance(outcome, events.Stepped):
            # By name too: a worker that was dropped after sending hears of it as a new incarnation.
            used: bool | None = outcome.used or (sent and life.name in outcome.contributors)
            return Commit(life.step, used, outcome.contributors, life.pulls > pulls)
        # With no step and no reload, the ranks were dealt anew, and the round with them.
        passed = life.step != life.fate.step or life.pulls > pulls
        used = None if sent and passed and not outcome else False
        return Commit(life.step, used, (), life.pulls > pulls)
