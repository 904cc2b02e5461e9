"""Brings back a worker that was dropped, fell behind or was outvoted."""

from __future__ import annotations

import itertools
import logging
from typing import cast

import msgspec

from swarmfill.errors import JoinRefused
from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.checking import verification
from swarmfill.worker.life.auditing import Auditing
from swarmfill.worker.life.joining import Joining
from swarmfill.worker.life.state import PATIENCE_S, Flow, LifeState, Reload

log = logging.getLogger(__package__)

_ASIDE_S, _MOST_ASIDE_S = 5.0, 10.0
"""The first and the longest pause between two tests of a slow link. It doubles each time."""
_TEST_BACKLOG_BYTES = 128 << 20
_STANDS_ASIDE = (
    "This worker's links cannot carry the group's updates, so it stands aside. It tests them now "
    "and then, and joins again once they can."
)


class Repairing:
    def __init__(self, life: LifeState, auditing: Auditing, joining: Joining) -> None:
        self._life = life
        self._auditing = auditing
        self._joining = joining

    def come_back(self, trouble: Exception | None, admit: bool) -> Flow[None]:
        """Replays if it can and pulls if it must, for as long as it takes."""
        with self._life.repairing():
            yield from self._try_until_back(trouble, admit)

    def _try_until_back(self, trouble: Exception | None, admit: bool) -> Flow[None]:
        life = self._life
        must_pull = life.is_cleared = False
        aside_s = 0.0
        for attempt in itertools.count(1):
            # Refusals may go on for days, so ever fewer are shown.
            level = logging.DEBUG if attempt > 4 and attempt.bit_count() > 1 else logging.WARNING
            log.log(level, "Catching up with the group: %s.", trouble or "this worker was dropped")
            try:
                if isinstance(trouble, Reload) and trouble.replayable:
                    must_pull = False
                    yield from self._rejoin(trouble.sources)
                else:
                    must_pull |= isinstance(trouble, Reload)
                if must_pull and life.has_only_edit:
                    raise verification.edit_left_behind(life.step)  # No other trainer has made it.
                if must_pull:
                    yield from life.custody.keep(life.is_verified)
                    if isinstance(trouble, Reload) and trouble.has_slow_links:
                        is_first, aside_s = not aside_s, min(2 * aside_s or _ASIDE_S, _MOST_ASIDE_S)
                        if is_first:
                            log.warning(_STANDS_ASIDE)
                            raise trouble
                        yield from self._test_links(trouble)
                    yield from self._joining.pull(trouble if isinstance(trouble, Reload) else None)
                    must_pull = False
                yield from self._joining.catch_up(admit)
                return
            except (Reload, JoinRefused) as error:
                trouble = error
                if isinstance(error, JoinRefused) or error.hopeless:
                    must_pull |= yield from self._revert()
                    stands_aside = isinstance(error, Reload) and error.has_slow_links
                    yield from self._joining.back_off(aside_s if stands_aside else 0.0)
                if must_pull and self._starts_recovered_run():
                    trouble, must_pull = Exception("the run starts again from this copy"), False
                for news in life.news if must_pull else ():
                    if isinstance(news, events.Behind):  # It may name a recovered run.
                        trouble = life.fall_behind(news)

    def _test_links(self, trouble: Reload) -> Flow[None]:
        """Receives the newest updates and drops them. Raises `Reload` if they come too slowly.

        A pull would overwrite its state and burden the donors, only to find that out again.
        """
        life, is_following = self._life, False
        follow = events.Follow(life.run or b"", events.LATEST, trouble.sources, _TEST_BACKLOG_BYTES)
        life.forget_news()
        yield effects.Tell(follow)
        while True:
            batch = yield effects.Receive(None)
            if any(isinstance(news, events.Standing) and _ends(news, life.run) for news in batch):
                life.news += batch
                raise JoinRefused("the run that it stood aside from has ended")
            life.news += (news for news in batch if isinstance(news, effects.Promoted))
            for news in batch:
                is_following |= isinstance(news, events.Standing)
                if isinstance(news, events.Stepped):
                    yield effects.Tell(events.Applied(news.step, pulling=True))
                elif isinstance(news, events.Behind) and news.run != life.run:
                    raise life.fall_behind(news)
                elif isinstance(news, events.Behind) and is_following:
                    raise life.fall_behind(msgspec.structs.replace(news, hopeless=True))
                elif isinstance(news, events.Behind | events.KeptPace):
                    return  # If no member has answered, the pull tries the neighbors too.

    def _revert(self) -> Flow[bool]:
        life = self._life
        if kept := (yield from life.custody.revert()):
            life.loaded, seal = None, b"" if life.check.parts else life.check.sealed_root
            known = kept.disputes, seal, kept.is_untried
            yield effects.Tell(events.Stranded(kept.run, kept.step, *known))
            yield effects.Publish(kept.step)
            life.step = kept.step if kept.run == life.run else 0
        return kept is not None

    def _starts_recovered_run(self) -> bool:
        """Whether an operator has recovered the run from the old state that this worker offers."""
        life = self._life
        copy = life.custody.offered
        for place, news in enumerate(life.news):
            founded = isinstance(news, events.Standing) and news.member and news.run != life.run
            if copy and founded and cast(events.Standing, news).step == copy.step:
                later = [*life.news][place:]
                life.forget_news()
                life.news += later
                life.step, life.is_verified = copy.step, True
                life.fate.sent &= copy.step != life.fate.step  # The new run lacks that gradient.
                return True
        return False

    def _rejoin(self, sources: tuple[str, ...]) -> Flow[None]:
        """Follows a recovered run without a pull.

        A pull from the run's only member would put this worker's copy at risk.
        """
        life = self._life
        life.verified_step, life.standing, life.sources = None, None, sources
        # Keep the last load's step, so that a match also proves the `apply` that has run since.
        loaded_step = min(life.loaded.step, life.step) if life.loaded else life.step
        life.loaded, life.is_verified = effects.Loaded(life.run or b"", loaded_step, None), True
        life.verification.copied(life.step)
        life.forget_news()
        yield effects.Rejoin(life.run or b"", life.step, sources)
        yield from self._require_chosen_state()
        yield from self._auditing.report_root()

    def _require_chosen_state(self) -> Flow[None]:
        """A copy that differs from the state that the run was recovered from has no vote in it."""
        life = self._life

        def is_answered() -> bool:
            return any(isinstance(news, events.Standing | events.Behind) for news in life.news)

        yield from life.listen(is_answered, (yield effects.Clock()) + PATIENCE_S)
        if any(isinstance(news, events.Behind) and not news.sources for news in life.news):
            yield from life.custody.keep(life.is_verified)  # So that it is offered again at once.
            raise JoinRefused("the worker that the run was recovered from has gone")
        standings = (news for news in life.news if isinstance(news, events.Standing))
        chosen = next((each.logged for each in standings if each.step == life.step), b"")
        if not chosen or life.check.damage:
            return
        if (yield from life.check.hash(fresh=not life.check.parts)) == chosen:
            life.check.restart(chosen)
            return
        yield effects.Rescue(f"The run was recovered from another state of step {life.step}")
        raise life.count_mismatch("its state is not the one that the run was recovered from")


def _ends(standing: events.Standing, run: bytes | None) -> bool:
    handed_over = standing.handover and standing.handover.stage is events.Stage.ENDED
    return standing.run != run or bool(standing.split or handed_over)
