"""What a pull hears from its sidecar."""

import contextlib

import pytest

from swarmfill import Config
from swarmfill.group import events
from swarmfill.worker.sidecar.launcher import Launcher


@pytest.mark.parametrize("hopeless", [False, True])
def test_a_pull_that_begins_again_still_hears_that_its_links_are_too_slow(tmp_path, hopeless):
    follow, behind = events.Follow(b"run", 1, (), 1), events.Behind("", b"run", (), hopeless)
    config = Config(credentials=tmp_path, listen="127.0.0.1:0")
    with contextlib.closing(Launcher(config)) as sidecar:
        sidecar._steer_pull(behind, 0)  # As its reader does, here between two attempts.
        sidecar.tell(follow)
        assert sidecar.make_room(wait=False) == (behind if hopeless else None)
        sidecar.tell(follow)
        assert sidecar.make_room(wait=False) is None
