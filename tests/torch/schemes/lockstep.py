"""Makes the result of either DiLoCo independent of its timing."""

from swarmfill.torch.schemes.streaming import sync_thread
from swarmfill.torch.schemes.streaming.pace import SyncPace
from tests.torch.schemes.streaming import PATIENCE_S


class Patient(SyncPace):
    may_overrun = False

    def send_at(self, now, steps_left, prepared):
        return now + PATIENCE_S

    def syncs_ahead(self, now, steps_left):
        return 0

    def behind(self, now, steps_left):
        return 0


def keep_in_lockstep(monkeypatch, overlap):
    """Every trainer is waited for, and every sync comes as late as the overlap allows."""
    steps_left = sync_thread.StreamingSyncThread._steps_left
    monkeypatch.setattr(sync_thread, "SyncPace", Patient)
    monkeypatch.setattr(
        sync_thread.StreamingSyncThread,
        "_steps_left",
        lambda self, syncs=1: steps_left(self, syncs) + overlap * (not self._leaving),
    )
