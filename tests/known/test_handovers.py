"""Known bugs of handovers. Each test asserts what should happen."""

import shutil
from types import SimpleNamespace

import pytest

import swarmfill
from swarmfill.ops import handover
from swarmfill.start import notes
from tests.ops.runs import run as run
from tests.start.fleet import Fleet
from tests.start.story import play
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


class HiddenFounder(Fleet):
    has_gone_on = False

    async def hides_the_founder(self):
        """Nobody can dial it, and no other trainer has saved."""
        own = {name: notes.read(self.notes(name)) for name in self.trainers}
        for name in self.names:
            if name != (founder := own["a"].founder):
                self.machines[name].cut_off.add(founder)
                if name in own and own[name].file:
                    (self.notes(name) / own[name].file).unlink(missing_ok=True)
        await self.starts(self.names)
        self.has_gone_on = await self.until(lambda: len(self.runs) > 1, 120)


@pytest.mark.xfail(reason="carried-run-waits-for-a-hidden-founder.md", strict=True)
def test_holders_carry_a_run_whose_named_founder_is_behind_nat(tmp_path, caplog):
    script = "hands_over_unattended", "hides_the_founder"
    assert play(tmp_path, caplog, 6, False, script, kind=HiddenFounder).has_gone_on
