"""Whoever is about to found looks first, and a worker that is late for a handover still joins."""

import asyncio
import dataclasses
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import click
import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill.checkpoint import ancestry
from swarmfill.cli import main
from swarmfill.group.events import Handover
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.ops import wire
from swarmfill.start import notes
from swarmfill.state.tree import Tree
from tests.cli.handovers import NAMES, Pair, await_stop, start, start_voters
from tests.cli.handovers import run as run
from tests.cli.site import eventually


def beside(worker, enter):
    """The run that `enter` leads to, while `worker` answers."""
    with ThreadPoolExecutor() as pool:
        entering = pool.submit(enter)
        while not wait([entering], 0.05).done:
            worker.poll()
    with entering.result() as other:
        return other._engine.life.run, other._engine._config


def take_over(config, *options):
    env = {"CREDENTIALS": config.credentials, "HANDOVER_FOLDER": config.handover_folder}
    env = {f"SWARMFILL_{name}": str(value) for name, value in env.items()}
    return CliRunner().invoke(main, ["take-over", *options], env=env)


def next_run(pair):
    assert take_over(pair.founder, "--force", "-y").exit_code == 0
    worker = swarmfill.join(pair.state(), id, pair.founder)
    operator = Credentials.load(pair.other.credentials)
    asyncio.run(wire.ask(worker.address, operator, wire.AskStatus(), wire.Status, 600))
    return worker


def test_take_over_looks_again_after_its_question(tmp_path, monkeypatch):
    pair = Pair(tmp_path)
    monkeypatch.setattr(click, "confirm", lambda *_, **__: next_run(pair).close())
    assert "The run has gone on" in take_over(pair.other, "--force").output
    assert not any(each.force for each in notes.shared(pair.other).values())


@pytest.mark.parametrize("way", ["a later step", "told to"])
def test_a_late_founder_joins_the_live_run_and_keeps_its_neighbors(tmp_path, way):
    pair = Pair(tmp_path)
    late = dataclasses.replace(pair.other, founder_wait_s=600)
    if way == "told to":
        late = dataclasses.replace(late, handover_folder=None)
        assert swarmfill.should_found(late, closed=True)
    with next_run(pair) as worker:
        run, config = beside(
            worker, lambda: swarmfill.found(pair.state(), id, late, step=pair.step + 9)
        )
        assert (run, config.neighbors) == (worker._engine.life.run, late.neighbors)
        assert not swarmfill.should_found(late, closed=True)


def test_going_back_past_a_pending_handover_has_to_be_declared(tmp_path):
    pair = Pair(tmp_path)
    run = next(iter(notes.shared(pair.founder).values())).origin.run
    state, held = pair.state(), ancestry.Ancestor(run, 0, chosen_at_s=np.inf, is_restored=True)
    ancestry.note_held(held, Tree(state))
    with pytest.raises(swarmfill.ConfigError, match="has restored step 0, but"):
        swarmfill.found(state, id, pair.founder).close()
    assert swarmfill.should_found(pair.founder)
    with swarmfill.found(state, id, pair.founder) as worker:
        assert worker.step == 0


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_worker_that_is_to_undo_an_upgrade_does_not_join_a_run_restored_from_it(
    tmp_path, is_closed
):
    pair, state = Pair(tmp_path), Pair.state()
    with next_run(pair) as worker:
        worker.commit(np.ones(1))
        file = worker.save(tmp_path / "file")
    assert take_over(pair.founder, "--force", "-y").exit_code == 0
    with swarmfill.found(state, id, pair.other, step=swarmfill.restore(state, file)):
        assert not swarmfill.should_found(pair.founder, closed=True)  # It answers by now.
        assert not (is_closed and swarmfill.should_restore(pair.founder, file))
        with pytest.raises(swarmfill.JoinRefused, match="was to go back"):
            swarmfill.join(pair.state(), id, pair.founder).close()


def test_a_restore_goes_ahead_if_all_have_died_in_the_drain(tmp_path):
    keys = throwaway_run(tmp_path, ["a"])["a"]
    config = swarmfill.Config(credentials=keys, listen="127.0.0.1:0", handover_folder=tmp_path)
    with swarmfill.found({}, id, config, step=5) as worker:
        file, old = worker.save(tmp_path / "file"), worker._engine.life.run.hex()
    note = notes.Note("", old, 9, "", (), 3, 0, "mean", False, term=notes.PROVISIONAL)
    notes.begin(tmp_path / "worker-a", note)
    with swarmfill.found({}, id, config, step=swarmfill.restore({}, file)) as worker:
        assert worker.step == 5


def test_recover_does_not_drop_a_later_checkpoint_unless_it_is_told_to(run):
    old = start_voters(run)
    run.kill("a", "b")
    await_stop(run, "c")
    config = swarmfill.Config(credentials=run.folder / "a", listen="127.0.0.1:0")
    ancestry.note_held(ancestry.Ancestor(bytes.fromhex(old), 900_000), Tree({}))
    with swarmfill.found({}, id, config, step=900_000) as later:
        later.save(run.folder / "a/saved")
    run.program = ["-m", "swarmfill", "wait", "--checkpoint=saved"]
    run.launch("a", neighbors=" ".join(run.addresses.values()), listen=run.addresses["a"])
    run.logged("a", "but a has step 900000 in .* Restart that worker")
    assert "a has step 900000" in run.run("recover", "c", "--yes").output
    assert run.run("recover", "c", "--yes", "--from=c").exit_code == 0
    assert old[:16] in run.status("c")["group"]["descent"]["given_up"]


def test_a_member_that_has_missed_the_end_exits_once_the_run_has_gone_on(run):
    request = wire.HandOver(start_voters(run), Handover(("a",), 0, 0))
    os.killpg(run.jobs["c"].pid, signal.SIGSTOP)
    eventually(lambda: run.members("a") == ["a", "b"])
    operator = Credentials.load(run.folder / "operator")
    asyncio.run(wire.ask(run.addresses["a"], operator, request, wire.Ended, 600))
    assert [run.jobs[name].wait() for name in "ab"] == [1, 1]
    start(run, "a", "b")
    run.logged("a", "trains with 2")
    os.killpg(run.jobs["c"].pid, signal.SIGCONT)
    run.logged("c", "HandedOver: ")


def test_a_member_that_has_missed_the_end_exits_if_the_copy_is_in_its_own_folder(run):
    """The others have saved and gone, and nobody starts them again."""
    start(run, *NAMES, handover_folder=str(run.folder / "kept"))
    run.logged("c", "trains with 3")
    eventually(lambda: run.members("c", "voter") == [True] * 3)
    request = wire.HandOver(run.status("c")["group"]["run"], Handover(("a",), 0, 0))
    os.killpg(run.jobs["c"].pid, signal.SIGSTOP)
    eventually(lambda: run.members("a") == ["a", "b"])
    operator = Credentials.load(run.folder / "operator")
    asyncio.run(wire.ask(run.addresses["a"], operator, request, wire.Ended, 600))
    assert [run.jobs[name].wait() for name in "ab"] == [1, 1]
    os.killpg(run.jobs["c"].pid, signal.SIGCONT)
    run.logged("c", "HandedOver: .* missed the end")


def test_a_worker_that_is_meant_for_the_next_run_waits_for_it(run):
    for name in NAMES:
        (run.folder / name / "drains").touch()
    request = wire.HandOver(start_voters(run), Handover(("a",), 600, 0))
    operator = Credentials.load(run.folder / "operator")
    asking = wire.ask_all([run.addresses["a"]], operator, request, wire.Ended, 600)
    terms = {"neighbors": [run.addresses["a"]], "listen": "127.0.0.1:0", "founder_wait_s": 0}
    config = swarmfill.Config(credentials=run.folder / "operator", **terms)
    with ThreadPoolExecutor() as pool:
        pool.submit(asyncio.run, asking)
        try:
            run.logged("a", "has asked for a handover")
            eventually(lambda: notes.read(run.folder / "c/kept/worker-c"))
            with pytest.raises(swarmfill.JoinRefused, match="the run that is ending"):
                swarmfill.join({"other": np.zeros(1)}, id, config).close()
        finally:
            run.kill(*NAMES)


def test_a_waiting_machine_is_told_that_its_certificate_is_refused(run):
    start_voters(run)
    foreign = throwaway_run(run.folder / "other", ["x"])["x"]
    assert run.run("revoke", "--authority=run", "operator", "a", "--credentials=b").exit_code == 0
    for keys in foreign, run.folder / "operator":
        terms = {"neighbors": [*run.addresses.values()], "listen": "127.0.0.1:0"}
        with pytest.raises(swarmfill.CredentialsError):
            swarmfill.should_restore(swarmfill.Config(credentials=keys, **terms), "none")
