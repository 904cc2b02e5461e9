"""A checkpoint has the most recent seeded state that there is of its step."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill.cli import main
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree
from swarmfill.worker.saving.saver import Saver
from tests.transfer.streams import wait_until


@pytest.fixture
def keys(tmp_path):
    return throwaway_run(tmp_path / "run", ["a", "spare", "operator"])


def terms(key, *neighbors):
    config = swarmfill.Config(credentials=key, listen="127.0.0.1:0", neighbors=neighbors)
    return {"w": np.ones(1000, np.float32)}, id, config


def saved(path):
    swarmfill.restore({"w": np.zeros(1000, np.float32)}, path, seeded := {"batches": 0})
    return seeded["batches"]


def test_a_save_has_what_the_program_set_since_its_commit_unless_that_is_nan(keys, tmp_path):
    path = tmp_path / "saved.safetensors"
    with swarmfill.found(*terms(keys["a"]), seeded=(seeded := {"batches": 0})) as worker:
        worker.commit(np.ones(4))
        seeded["batches"] = 7
        assert saved(worker.save(path)) == 7
        seeded["batches"] = np.nan
        assert saved(worker.save(path)) == 0


def test_a_standby_saves_a_members_seeded_state_and_replaces_no_later_one(keys, tmp_path):
    def train():
        while not stop.wait(0.02):
            seeded["batches"] += 1
            founder.commit(np.ones(4))
        seeded["batches"] = -1
        founder.save(final)

    seeded, own, stop = {"batches": 0}, {"batches": 0}, threading.Event()
    path, final = tmp_path / "spare.safetensors", tmp_path / "final.safetensors"
    with (
        swarmfill.found(*terms(keys["a"]), seeded=seeded) as founder,
        ThreadPoolExecutor(2) as threads,
    ):
        training = threads.submit(train)
        try:
            spare = swarmfill.standby(*terms(keys["spare"], founder.address), seeded=own)
            threads.submit(spare.wait)
            try:
                wait_until(lambda: saved(spare.save(path)) > own["batches"])
                stop.set()
                training.result()
                wait_until(lambda: spare.step == founder.step)
                assert spare.save(final) == final and saved(final) == -1
                pull = "pull", str(final), spare.address, "--credentials", str(keys["operator"])
                assert CliRunner().invoke(main, pull).exit_code == 0
                assert saved(final) == -1
            finally:
                spare.interrupt()
        finally:
            stop.set()


def test_a_standby_that_began_its_save_first_replaces_no_members_seeded_state(keys, tmp_path):
    path = tmp_path / "saved.safetensors"
    with swarmfill.found(*terms(keys["a"]), seeded={"batches": 7}) as member:
        spare = Saver(Credentials.load(keys["spare"]), "step", lambda: member._engine.life.run)
        spare.publish(0, Tree(terms(keys["spare"])[0], {"batches": 3}).capture())
        beside = spare.save(path, on_piece=lambda: member.save(path))
    assert (saved(path), saved(beside)) == (7, 3)


def test_a_standby_that_has_only_joined_replaces_no_members_seeded_state(keys, tmp_path):
    def serve():
        while not joining.done():
            member.poll()
            wait([joining], 0.02)

    path, seeded = tmp_path / "saved.safetensors", {"batches": 0}
    with swarmfill.found(*terms(keys["a"]), seeded=seeded) as member, ThreadPoolExecutor() as pool:
        own = terms(keys["spare"], member.address)
        joining = pool.submit(swarmfill.standby, *own, seeded={"batches": 0})
        serve()
        with joining.result() as spare:
            seeded["batches"] = 7
            assert saved(member.save(path)) == saved(spare.save(path)) == 7
