"""A worker that wakes after the others have saved a later step and left does not wait for them."""

import os
import queue
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import swarmfill
from swarmfill.group import events
from swarmfill.group.leader import eviction
from swarmfill.net.authority import throwaway_run
from swarmfill.start import calls
from swarmfill.worker.driving import desertion
from swarmfill.worker.life import Life
from tests.ports import free_address
from tests.worker.rescue_files import folder as folder
from tests.worker.rescue_files import rescue_files

pytestmark = pytest.mark.timeout(120)


@pytest.mark.parametrize("knows", ["by its own save", "from its start"])
def test_a_worker_that_was_paused_while_the_others_left_ends(tmp_path, folder, monkeypatch, knows):
    def join_and_train():
        with swarmfill.join({"w": np.zeros(4)}, id, second) as worker:
            while len(worker.commit(np.ones(1)).contributors) < 2:
                pass
            if knows == "by its own save":
                worker.save(path)
            pids.append(worker._engine.sidecar._process.result().pid)
            while True:
                worker.commit(np.ones(1))

    monkeypatch.setattr(desertion, "LOOK_S", 0.2)
    address, keys = free_address(), throwaway_run(tmp_path / "keys", ["a", "b"])
    first = swarmfill.Config(credentials=keys["a"], listen=address)
    second = swarmfill.Config(credentials=keys["b"], listen="127.0.0.1:0", neighbors=[address])
    path, pids = tmp_path / "checkpoint", []
    if knows == "from its start":
        calls.name_checkpoint(second, path)
    with swarmfill.found({"w": np.zeros(4)}, id, first) as founder:
        sleeper = ThreadPoolExecutor(1).submit(join_and_train)
        while not pids:
            founder.commit(np.ones(1))
        os.kill(pids[0], signal.SIGSTOP)
        while founder.size > 1:
            founder.commit(np.ones(1))
        founder.commit(np.ones(1))
        founder.save(path)
    founder._engine.sidecar._process.result().wait()
    os.kill(pids[0], signal.SIGCONT)
    with pytest.raises(swarmfill.WorkerClosed, match=f"have saved step {founder.step} in"):
        sleeper.result()
    assert rescue_files(folder) or knows == "by its own save"


def test_it_gives_a_live_run_the_time_for_its_rarest_call():
    assert desertion.LOOK_S > eviction._RARE_CALL_S


def test_nor_does_it_end_while_the_checkpoint_still_rises(monkeypatch):
    steps, failures = iter([20, 30, 40, 40]), queue.SimpleQueue()
    life = Life()
    monkeypatch.setattr(desertion, "LOOK_S", 0.001)
    monkeypatch.setattr(
        desertion.checkpoint, "header", lambda _: SimpleNamespace(run=life.run, step=next(steps))
    )
    stall = events.Stalled("no voter is left", "majority", is_deserted=True)
    desertion.Desertion(life, failures.put).note(stall, Path("checkpoint"))
    assert "saved step 40" in str(failures.get(timeout=60))
