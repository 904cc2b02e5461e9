"""A pull asks for the run that is going on, whichever news has named it."""

import msgspec
import pytest

from swarmfill.group import events
from swarmfill.worker import effects
from tests.worker.world import commit, member, standing, stepped

NEW = b"new"


@pytest.mark.parametrize(
    "news",
    [
        msgspec.structs.replace(standing(9), run=NEW),
        events.Behind("an operator has restarted the run", NEW, ("origin",)),
    ],
    ids=["it is the origin", "it is a survivor"],
)
def test_a_repair_does_not_drop_the_news_of_a_recovery(news):
    world, life = member()
    world.news += [stepped(life.step + 2), news]
    flow = commit(life, b"gradient")
    effect = next(flow)
    while not isinstance(effect, effects.Pull):
        effect = flow.send(getattr(world, type(effect).__name__.lower())(effect))
    assert (effect.run, effect.min_step, effect.intact) == (NEW, 0, False)
