"""A holder goes on applying while slow storage takes its checkpoint of an earlier step."""

import errno
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill import headroom
from swarmfill.checkpoint import captures
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree
from swarmfill.worker.saving import backup
from swarmfill.worker.saving.saver import Saver
from tests.cli.site import eventually

PIECE_BYTES = 1 << 16


def new_state():
    return {"narrow": np.arange(50_001, dtype=np.int16), "wide": np.arange(100_000.0)}


class Stalled:
    """A save whose storage has taken one piece, and takes the rest once it is `back`."""

    def __init__(self, folder, pool):
        self.state, self.back, self.damage = new_state(), threading.Event(), None
        credentials = Credentials.load(throwaway_run(folder / "keys", "a")["a"])
        self.saver = Saver(credentials, "step", lambda: b"r" * 16, changed_in=self._check)
        self.saver.publish(7, Tree(self.state).capture())
        self._pool, self._began = pool, threading.Event()
        self._saved = pool.submit(
            self.saver.save_checkpoint, folder / "file", False, True, self._stall
        )
        assert self._began.wait(60)

    def _stall(self):
        self._began.set()
        self.back.wait()

    def _check(self, *_):
        if self.damage:
            raise self.damage

    def apply(self):
        def apply():
            self.saver.withdraw()
            for each in self.state.values():
                each.fill(-1)

        return self._pool.submit(apply)

    def assert_saves_the_earlier_step(self):
        self.back.set()
        restored = {name: np.zeros_like(each) for name, each in self.state.items()}
        assert swarmfill.restore(restored, self._saved.result(60).path) == 7
        assert all((restored[name] == each).all() for name, each in new_state().items())


@pytest.fixture
def stalled(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(backup, "_FOLDERS", ())
    monkeypatch.setattr(headroom, "is_in_memory", lambda folder: False)
    monkeypatch.setattr(captures, "_BUFFER_BYTES", PIECE_BYTES)
    with ThreadPoolExecutor() as pool:
        yield (stalled := Stalled(tmp_path, pool))
        stalled.back.set()


@pytest.mark.parametrize("free_bytes", [1 << 40, PIECE_BYTES], ids=["memory", "disk"])
def test_the_rest_is_set_aside_and_the_update_does_not_wait(stalled, monkeypatch, free_bytes):
    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: free_bytes)
    stalled.apply().result(60)
    stalled.assert_saves_the_earlier_step()


@pytest.mark.parametrize("call", ["open_file", "write_out"])
def test_with_no_room_the_update_waits_and_the_checkpoint_is_made(
    stalled, monkeypatch, caplog, call
):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space")

    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: PIECE_BYTES)
    monkeypatch.setattr(backup, call, refuse)
    applied = stalled.apply()
    eventually(lambda: "no room" in caplog.text)
    assert not applied.done()
    stalled.assert_saves_the_earlier_step()
    applied.result(60)


def test_with_no_room_the_save_is_given_up_before_an_update_would_be_missed(stalled, monkeypatch):
    monkeypatch.setattr(backup, "SPARE_BYTES", 1 << 62)
    stalled.saver.is_pressed = lambda: True
    stalled.apply().result(60)
    with pytest.raises(swarmfill.SwarmfillError, match="too slow"):
        stalled.assert_saves_the_earlier_step()


def test_damage_that_the_state_had_when_it_was_copied_fails_the_save(stalled):
    stalled.damage = swarmfill.SwarmfillError("a bit has flipped")
    stalled.apply().result(60)
    stalled.damage = None
    with pytest.raises(swarmfill.SwarmfillError, match="a bit has flipped"):
        stalled.assert_saves_the_earlier_step()


def test_a_disk_that_gives_back_other_bytes_fails_the_save(stalled, monkeypatch):
    def spoil(file):
        file.seek(-1, 1)
        file.write(b"?")
        file.flush()

    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: PIECE_BYTES)
    monkeypatch.setattr(backup, "write_out", spoil)
    stalled.apply().result(60)
    with pytest.raises(swarmfill.SwarmfillError, match="its bytes have changed"):
        stalled.assert_saves_the_earlier_step()
