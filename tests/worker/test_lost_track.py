"""A worker whose sidecar has lost track of the run gets no more news, and must wait for none."""

from swarmfill.group import events
from tests.worker.world import RUN, commit, member, standing


def test_an_outvoted_worker_that_has_fallen_behind_does_not_wait_for_news_of_a_donor():
    world, life = member()
    world.news += [
        standing(6, rank=1, needed=True),
        events.AuditResult(6, b"other", (life.name,)),
        events.Behind("the updates are no longer kept", RUN, ("a",)),
    ]
    assert world.run(commit(life, b"")).reloaded
