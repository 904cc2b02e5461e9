"""Known bugs of handovers. Each test asserts what should happen."""

import shutil
from types import SimpleNamespace

import pytest

import swarmfill
from swarmfill.ops import handover
from tests.ops.runs import run as run
from tests.start.waiters import alone as alone


@pytest.mark.xfail(
    reason="unlike-folders-share-a-volume.md", strict=True, raises=pytest.fail.Exception
)
def test_the_check_of_room_counts_different_folders_on_one_volume(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=250))
    view = SimpleNamespace(handover=None, members="abc", state_bytes=100)
    with pytest.raises(swarmfill.SwarmfillError):
        for name in "abcabc":
            config = swarmfill.Config(credentials=tmp_path, handover_folder=tmp_path / name)
            handover.prepare(config, name, view, enlists=False)
