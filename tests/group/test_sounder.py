"""Filler crosses real streams, and its sender says whether the route has kept pace."""

from swarmfill.group.allreduce import crossings
from swarmfill.group.io.sounder import Sounder
from tests.group.rig import play as play


def test_a_trial_fails_while_its_filler_is_lost_and_passes_once_that_arrives(play, monkeypatch):
    async def story(group):
        first, _ = await group.found(2)
        context, notified = first.service._node.context, Sounder.notified
        rates = {context.view.members["w2"]: 1e4}
        monkeypatch.setattr(Sounder, "notified", lambda *_: None)
        monkeypatch.setattr(crossings, "trials", lambda own: rates if own is context else {})
        await group.until(lambda: context.late_trials)
        await group.until(lambda: not first.service._sounder._outbound)  # It rests.
        assert context.late_trials["w2"].share == 0
        monkeypatch.setattr(Sounder, "notified", notified)
        await group.until(lambda: not context.late_trials)

    play(story)
