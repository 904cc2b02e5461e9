"""A standby that differs from the log does not pass for the run's last copy."""

import pytest

from swarmfill.errors import NotReproducible
from swarmfill.group import events
from swarmfill.worker.life import Life
from tests.worker.world import World


@pytest.mark.timeout(30)
def test_it_stops_and_says_so_once_every_member_has_left():
    world, life = World(snapshot=5, head=6), Life()
    world.run(life.join(standby=True))
    world.news += [
        events.AuditResult(6, b"other", "w0", seconded=None),
        events.Stalled("every member has left", "ended"),
    ]
    with pytest.raises(NotReproducible, match="differs from the root that they logged"):
        world.run(life.stand_by())
