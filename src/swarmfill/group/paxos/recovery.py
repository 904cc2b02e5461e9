"""Restarts a run that has lost its majority, without destroying a better copy of its state."""

from __future__ import annotations

import logging
import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from swarmfill import roots
from swarmfill.errors import SwarmfillError
from swarmfill.group.context import Context
from swarmfill.group.events import Cause, Stage
from swarmfill.group.log.records import Former, View
from swarmfill.group.messages import Envelope, Moved, PeerState, Send
from swarmfill.roots import Claim, Lineage

log = logging.getLogger(__name__)

STOPPED_FOR_GOOD: tuple[Cause, ...] = ("majority", "ended", "stranded")
_SUMMON_S = 10.0
_RESERVATION_S = 30.0
_KEPT_FORMERS = 8
_IN_FLIGHT_STEPS = 2
"""A survivor may have heard of this many steps that the others never did."""


class Survivor(NamedTuple):
    name: str
    run: str
    member: bool
    proven_member: bool
    cause: Cause
    step: int
    """Of its last record."""
    held: tuple[int, bytes] | None
    """The step that its trainer holds verified, and that state's root as it is now."""
    independent: bool = False
    """Its copy has been compared with the group's, and its own `apply` has matched."""
    undialable: bool = False
    seniority: float = math.inf
    """Its place among the proven members, with 0 for the longest-serving."""
    lineage: Lineage | None = None
    """How it came by its state. None if it is not known, and nothing speaks against its `apply`."""
    held_back: bool = False
    """Its offers are out of line, so a run would not train while it is the only member."""
    is_suspect: bool = False
    """Its copy differs from a root that was computed for it, by itself or by the members."""

    @property
    def witness(self) -> bool:
        """Whether its root counts. Another's may repeat a donor's flipped bit, or a wrong build."""
        return self.proven_member or self.independent

    @property
    def is_untried(self) -> bool:
        """Its `apply` has never matched the group's, and has run since its copy last did."""
        if self.witness or not (self.held and self.lineage):
            return False
        return self.lineage.is_untried(self.held[0])


class Origin(NamedTuple):
    name: str
    agreeing: tuple[str, ...]
    """Those with the same state, the origin included."""
    differing: tuple[str, ...]
    """Those with other bytes at the same step."""
    witnesses: tuple[str, ...] = ()
    """Those of the `agreeing` whose word counts."""


class ChoiceNeeded(SwarmfillError):
    """The survivors differ, so an operator has to say whose state the run starts from."""

    def __init__(self, question: str, advised: str | None) -> None:
        super().__init__(question)
        self.advised = advised
        """A holder of the state that an audit would choose, if two independent votes back that
        state."""


def require_stopped(survivors: Sequence[Survivor]) -> None:
    for each in survivors:
        # A learner whose source has died sees that steps have stopped, but not why.
        informed = (
            each.member
            or not each.cause
            or not any(
                other.member and other.run == each.run and other.step >= each.step
                for other in survivors
            )
        )
        if (each.member or each.held) and informed and each.cause not in STOPPED_FOR_GOOD:
            raise SwarmfillError(
                f"The run is alive: {each.name} is at step {each.step} and has not lost the "
                "majority. Nothing was changed."
            )
    runs = {each.run: each.name for each in survivors if each.member or each.held}
    if len(runs) > 1:
        raise SwarmfillError(
            f"{' and '.join(runs.values())} are in different runs. Stop the workers of the one "
            "that you give up, and try again. Nothing was changed."
        )


def require_no_handover(stage: Stage, ends_handover: bool) -> None:
    """The missing majority may have finished a handover, and only an operator can find that out."""
    if stage is Stage.ENDED:
        raise SwarmfillError(
            "Cannot recover a run that has been handed over. Restart its workers, and they join "
            "the next run."
        )
    if stage is not Stage.NONE and not ends_handover:
        raise SwarmfillError(
            "The run stopped in a handover, which the missing members may have finished. If any "
            "has saved its copy, restart the survivors. If none has, add `--cancel-handover`. "
            "Nothing was changed."
        )


def choose(survivors: Sequence[Survivor], wanted: str | None = None) -> Origin:
    """Where a run that has stopped for good starts again."""
    require_stopped(survivors)
    return weigh(survivors, wanted)


def weigh(survivors: Sequence[Survivor], wanted: str | None = None) -> Origin:
    """The newest state, if it is beyond doubt. The same survivors always give the same origin."""
    candidates: dict[tuple[int, bytes], list[Survivor]] = {}
    for each in sorted(survivors, key=_fitness):
        if each.held:
            candidates.setdefault(each.held, []).append(each)
    wanted = wanted or candidates[_best(candidates)][0].name
    held = next((each.held for each in survivors if each.name == wanted), None)
    if held is None:
        raise SwarmfillError(f"{wanted} did not answer with a verified state. Nothing was changed.")
    rivals = (
        candidate
        for other, candidate in candidates.items()
        if other[0] == held[0] and other != held
    )
    return Origin(
        wanted,
        tuple(each.name for each in candidates[held]),
        tuple(each.name for candidate in rivals for each in candidate),
        tuple(each.name for each in candidates[held] if each.witness),
    )


def _fitness(each: Survivor) -> tuple[int, bool, bool, bool, str]:
    """Sorts the best origin first. Joiners must be able to dial it, as the only proven member."""
    unfit = each.undialable or not each.witness
    return -each.step, unfit, not each.proven_member, each.held_back, each.name


def _best(candidates: dict[tuple[int, bytes], list[Survivor]]) -> tuple[int, bytes]:
    if not candidates:
        raise SwarmfillError(
            "None of the workers that answered holds a verified state. Give the address of a "
            "member or a standby, or found a new run from a checkpoint."
        )

    step = max(each for each, _ in candidates)
    newest = [
        (each, root)
        for (at, root), candidate in candidates.items()
        if at == step
        for each in candidate
    ]
    finding = roots.weigh(step, [_claim(step, *each) for each in newest])
    # Whoever differs will be overwritten, so it takes two independent votes, and none may be left
    # in doubt.
    holders = candidates.get((step, finding.root or b""), [])
    lone = len(finding.authors) < 2 or not any(each.witness for each in holders)
    shared = [
        at
        for (at, root), candidate in candidates.items()
        if len(candidate) > 1 and root != finding.root
    ]
    doubted = bool(finding.stopped) or step in shared or (lone and bool(shared))
    doubted |= lone and any(each.is_suspect for each in holders)
    doubted |= all(each.is_untried for each in holders)
    if finding.root is not None and not doubted:
        return step, finding.root
    trouble = (
        "differ, and none has a majority" if finding.contested else "cannot confirm the newest"
    )
    trouble = trouble if lone else "are those of different programs"

    def place(held: tuple[int, bytes]) -> tuple[int, bool, float]:
        is_suspect = lone and any(each.is_suspect for each in candidates[held])
        return -held[0], is_suspect, min(each.seniority for each in candidates[held])

    order = sorted(candidates, key=place)
    listed = "; ".join(
        f"{', '.join(_label(each, lone) for each in candidates[held])} at step {held[0]}"
        for held in order
    )
    advised = None if lone else holders[0].name
    advice = f" An audit would choose {advised}'s." if advised else ""
    raise ChoiceNeeded(
        f"The survivors' states {trouble}: {listed}. Within a step, the state of the "
        f"longest-serving proven member comes first, unless it may be damaged.{advice} Choose one "
        "with `--from NAME`. Nothing was changed.",
        advised,
    )


def _claim(step: int, each: Survivor, root: bytes) -> Claim:
    lineage = each.lineage or (Lineage() if each.witness else Lineage.of_copy(step))
    return Claim(each.name, root, each.witness, lineage, {}, each.seniority, each.proven_member)


def _label(each: Survivor, lone: bool) -> str:
    if each.is_suspect and lone:  # Between two programs, either side differs from the other's log.
        return f"{each.name} (may be damaged)"
    if each.is_untried and lone:
        return f"{each.name} (its `apply` was never compared)"
    return each.name if each.witness else f"{each.name} (only a copy)"


def formers(view: View) -> tuple[Former, ...]:
    """For the run that succeeds this one."""
    return (*view.formers, Former(view.run, view.step))[-_KEPT_FORMERS:]


class Succession:
    """One worker's part in a recovery: it backs one origin, and calls the old run's survivors."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._backed = (b"", "", 0.0)
        self._outvoted_in = b""
        self.examined: tuple[int, bytes] | None = None
        """The step and the root that this worker has last shown an operator."""
        self._rival = (b"", 0.0)
        """A run that has succeeded this one, and the step of this one at which it first called."""
        self._summoned: dict[str, tuple[Former, float]] = {}

    def reserve(self, origin: str, differing: Collection[str] = ()) -> None:
        """Operators reserve the survivors in the order of their names, so only one gets all."""
        context = self._context
        run, backed, until = self._backed
        if run == context.run and backed != origin and context.clock.now < until:
            raise SwarmfillError(f"Another recovery, from {backed}, is under way.")
        self._backed = (context.run, origin, context.clock.now + _RESERVATION_S)
        self._outvoted_in = context.run if context.me.name in differing else b""

    def release(self) -> None:
        """This worker has moved to the origin's run, and has found nobody there."""
        self._backed = (b"", "", 0.0)

    def root_of(self, step: int) -> bytes:
        """What a run that starts from this worker must hold. Empty if its trainer is behind."""
        return self.examined[1] if self.examined and self.examined[0] == step else b""

    @property
    def outvoted(self) -> bool:
        """The operator has compared this worker's state, and has chosen another."""
        return self._outvoted_in == self._context.run

    def summon(self, address: str, run: bytes) -> None:
        """Whoever still speaks of a former run is told of this one, however late it wakes."""
        context = self._context
        for former in context.view.formers:
            if former.run == run and address != context.me.address:
                self._summoned[address] = (former, context.clock.now + _SUMMON_S)

    def adopt(self, address: str, run: bytes, state: PeerState) -> None:
        """Calls a standby that another recovery has left in an ended run, unless it is ahead."""
        context = self._context
        is_orphan = state.cause == "ended" and run[8:] == context.run[8:]
        if is_orphan and context.view.formers and state.step <= context.view.formers[-1].step:
            former = Former(run, state.step)
            self._summoned.setdefault(address, (former, context.clock.now + _SUMMON_S))

    def note_rival(self, address: str, moved: Moved, step: int) -> None:
        """Once this run has taken steps since the call, it is clear that both go on."""
        if self._rival[0] != moved.run:
            self._rival = (moved.run, step + _IN_FLIGHT_STEPS)
        elif step > self._rival[1]:
            self._rival = (moved.run, math.inf)
            log.error(
                "Two runs train apart. An operator has recovered this one as run %s, at %s, while "
                "most of its voters were alive. Restart the workers of the run that you give up.",
                moved.run.hex()[:16],
                address,
            )

    def arrived(self, address: str) -> None:
        self._summoned.pop(address, None)

    def call(self) -> None:
        context, now = self._context, self._context.clock.now
        self._summoned = {
            at: each for at, each in self._summoned.items() if now < each[1] and context.member
        }
        for address, (former, _) in self._summoned.items():
            step = min(former.step + _IN_FLIGHT_STEPS, context.view.step)
            moved = Moved(context.run, step, context.view.formers[-1].step)
            envelope = Envelope(former.run, context.me.incarnation, moved)
            context.outputs.append(Send(address, envelope, b""))
