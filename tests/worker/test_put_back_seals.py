"""A copy that outlives a failed repair is still compared with the seal that it had before."""

import contextlib
import threading
import time

import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill import checkpoint
from swarmfill.cli import main
from swarmfill.group import events
from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from tests.worker.groups import commit_until_used
from tests.worker.rescue_files import is_marked, rescue_files
from tests.worker.rolling import Trainer

pytestmark = pytest.mark.timeout(120)


class Pair:
    """`x` falls behind and pulls from `a`, which dies. `x` is left with the state that it had."""

    def __init__(self, folder, is_guarded):
        self.keys = throwaway_run(folder / "keys", ["a", "x", "operator"])
        self.trainer, self.is_guarded = Trainer((1000,) * 3), is_guarded
        self.donor = self._enter("a", Trainer((1000,) * 3))
        self.training = threading.Thread(target=self._train)
        self.training.start()
        self.last = self._enter("x", self.trainer, self.donor.address)
        for _ in range(3):
            commit_until_used(self.last, np.ones(4))

    def config(self, name, *neighbors):
        return swarmfill.Config(
            credentials=self.keys[name], listen="127.0.0.1:0", neighbors=neighbors
        )

    def _enter(self, name, trainer, *neighbors):
        touches = (lambda _: trainer.parts) if self.is_guarded else None
        state = Tree(trainer.state, parts=trainer.parts, touches=touches)
        state.touches_exactly = self.is_guarded
        enter = swarmfill.join if neighbors else swarmfill.found
        return enter(state, trainer.apply, self.config(name, *neighbors))

    def _train(self):
        with contextlib.suppress(swarmfill.WorkerClosed):
            while True:
                self.donor.commit(np.ones(4))
                time.sleep(0.02)

    def fail_a_repair(self, flips, overwrites, error=None):
        """The bit flips once the repair has begun. Returns when the old state is back."""
        engine, is_back = self.last._engine, threading.Event()
        receive = engine.sidecar.receive
        behind = [[events.Behind("it was paused", engine.life.run, ())]]
        engine.sidecar.receive = lambda timeout_s: behind.pop() if behind else receive(timeout_s)

        def fail(_=None):
            self.donor._engine.sidecar._process.result().kill()
            self.training.join()
            while error and not any(isinstance(each, events.Stalled) for each in receive(None)):
                pass  # No file is owed while the donor is believed to stay.
            raise error or swarmfill.JoinRefused("its donor has died")

        def dial(effect):
            engine._fetching._pull = fail
            self.trainer.state["rate"].view(np.uint8)[0] ^= flips
            if overwrites:
                engine._fetching._pinned(effect.run, engine.life.step, (), 0)
                self.trainer.state["rate"][0] = 7
            fail()

        engine._fetching._pull, engine.runner.on_revert = dial, is_back.set
        self.waiting = threading.Thread(target=self._wait)
        self.waiting.start()
        while self.waiting.is_alive() and not is_back.wait(0.01):
            pass

    def _wait(self):
        with contextlib.suppress(swarmfill.SwarmfillError, KeyError), self.last:
            while True:
                self.last.commit(np.ones(4))

    def recover(self):
        """Once the worker has noticed that its run has stopped."""
        command = ["recover", self.last.address, "--yes", f"--credentials={self.keys['operator']}"]
        while "The run is alive" in (result := CliRunner().invoke(main, command)).output:
            pass
        return result

    def end(self):
        self.last._engine.sidecar._process.result().kill()
        self.waiting.join()


@pytest.fixture(params=[False, True], ids=["whole", "guarded"])
def pair(request, tmp_path, monkeypatch):
    (tmp_path / "rescue").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "rescue"))
    monkeypatch.setattr("tempfile.tempdir", None)
    yield (pair := Pair(tmp_path, request.param))
    pair.end()


@pytest.mark.parametrize("overwrites", [False, True])
def test_nobody_takes_it_with_a_flipped_bit(pair, tmp_path, overwrites):
    pair.fail_a_repair(flips=True, overwrites=overwrites)
    refusal = pair.recover()
    assert refusal.exit_code and (
        "x (may be damaged)" in refusal.output or "holds a verified state" in refusal.output
    )
    if not pair.is_guarded:  # Else there is nothing to pull, which takes long to be sure of.
        checkpoint.pull(pair.config("operator", pair.last.address), tmp_path / "pulled")
        assert not (tmp_path / "pulled").exists()
    with pytest.raises(swarmfill.SwarmfillError, match="changed in"):
        pair.last.save(tmp_path / "saved")


def test_a_sound_one_starts_the_next_run_unasked(pair, tmp_path):
    pair.fail_a_repair(flips=False, overwrites=True)
    step = pair.last.step
    assert checkpoint.read(pair.last.save(tmp_path / "saved"), "read")[0].step == step
    assert "starts from x" in pair.recover().output


@pytest.mark.parametrize("flips", [False, True])
def test_the_file_of_a_worker_that_ends_in_its_repair_is_marked_if_it_has_flipped(
    pair, tmp_path, flips
):
    pair.fail_a_repair(flips, overwrites=True, error=KeyError("a bug"))
    donors, own = sorted(map(is_marked, rescue_files(tmp_path / "rescue")))
    assert (donors, own) == (False, flips)
