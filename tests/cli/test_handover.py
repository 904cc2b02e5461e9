"""An operator hands a run of real processes over to a build whose protocols differ."""

import asyncio
import contextlib
import dataclasses
import fcntl
import importlib
import json
import re
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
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
from swarmfill.start.calls import Ways, enter
from swarmfill.start.notes import Note
from swarmfill.start.runner import Means
from swarmfill.state.tree import Tree
from swarmfill.worker.saving import handover
from tests.cli.handovers import NAMES, Pair, await_stop, entered, hand_over, start, start_voters
from tests.cli.handovers import run as run
from tests.cli.releases import copy_as_next
from tests.cli.site import eventually
from tests.ports import free_address
from tests.start.voters import StoredVoter

command = importlib.import_module("swarmfill.cli.handover")


@pytest.fixture(scope="module")
def next_release(tmp_path_factory):
    """The command of a Python in which three protocols have the version 99."""
    folder = copy_as_next(tmp_path_factory.mktemp("release"), "lab", "torch")
    return ["env", f"PYTHONPATH={folder}", sys.executable]


def test_the_run_goes_on_under_the_next_release_and_no_state_crosses_a_link(run, next_release):
    step, founder = hand_over(run, "--founder=b", "--wait=600")
    (run.folder / founder / "spare").touch()  # As a standby that had been promoted starts again.
    (run.folder / founder / "prepares").touch()
    run.python = next_release
    start(run, *NAMES)
    expected = [(99, step, "founder" if name == founder else 0) for name in NAMES]
    assert [entered(run, name) for name in NAMES] == expected
    run.logged("c", "trains with 3")


def test_a_late_lab_joins_as_usual_and_the_founder_founds_only_once(run):
    step, founder = hand_over(run, "--wait=0")
    early, late = sorted({*NAMES} - {founder})
    start(run, founder, early)
    run.logged(founder, "trains with 2")
    start(run, late)
    assert entered(run, late)[1] > step
    run.kill(*NAMES)
    start(run, founder, founder_wait_s="0")
    run.logged(founder, "Cannot join")


def test_another_worker_takes_over_from_a_lost_founder_and_goes_back(run, next_release):
    """The founder dies under the next release, before anybody has joined it."""
    step, founder = hand_over(run, "--wait=1")
    old, run.python = run.python, next_release
    start(run, founder)
    run.logged(founder, "Going on from the handover")
    run.kill(founder)
    heir, other = sorted({*NAMES} - {founder})
    settings = run.folder / heir / "worker.toml"
    settings.write_text('credentials = "."\nhandover_folder = "kept"')
    take_over = ["take-over", f"--config={settings}", "--yes"]
    assert CliRunner().invoke(main, take_over).exit_code == 0
    run.python = old
    start(run, heir, other)
    assert entered(run, heir)[1:] == (step, "founder")
    run.logged(other, "trains with 2")
    assert "The run has gone on" in CliRunner().invoke(main, take_over).output
    note = run.folder / founder / f"kept/worker-{founder}/handover.json"
    note.write_text(json.dumps(json.loads(note.read_text()) | {"pending": True}))
    start(run, founder)
    run.logged(founder, "trains with 3")


def test_a_replaced_founder_gets_no_vote_from_a_worker_that_has_backed_another(run):
    """Not even if that worker was killed before it could note that it had joined."""
    _, lost = hand_over(run, "--wait=1")
    heir, other = sorted({*NAMES} - {lost})
    settings = run.folder / heir / "worker.toml"
    settings.write_text('credentials = "."\nhandover_folder = "kept"')
    assert CliRunner().invoke(main, ["take-over", f"--config={settings}", "-y"]).exit_code == 0
    start(run, heir)
    terms = {"listen": run.addresses[other], "handover_folder": "kept"}
    run.launch(other, neighbors=run.addresses[heir], **terms)
    run.logged(other, "trains with 2")
    run.kill(heir, other)
    note = run.folder / other / f"kept/worker-{other}/handover.json"
    note.write_text(json.dumps(json.loads(note.read_text()) | {"pending": True, "used": False}))
    start(run, other)
    run.logged(other, "Going on from the handover")
    start(run, lost, founder_wait_s="2")
    assert run.logged(lost, f"entered:|NoRunFound.*{heir} has no live run")[0] != "entered:"


def test_a_member_that_never_heard_of_it_is_not_recovered_against_its_signs(run, next_release):
    """To such a member, the others seem to have died."""
    old = start_voters(run)
    run.kill("a", "b")
    await_stop(run, "c")
    (folder := run.folder / "kept/worker-a").mkdir(parents=True)
    notes.begin(folder, Note("copy", old, 99, "a", (), 3, 8, "mean", trained=True))
    (folder / "copy").touch()
    (settings := run.folder / "worker.toml").write_text('handover_folder = "kept"')
    assert "has been handed over" in run.run("recover", "c", "-y", f"--config={settings}").output
    run.python = next_release
    (run.folder / "a/found").touch()
    start(run, "a")
    eventually(lambda: "another release" in run.run("status", "a").output)
    assert "now runs another release" in run.run("recover", "c", "--yes").output
    assert run.status("c")["group"]["run"] == old


def test_a_member_that_dies_at_the_prompt_does_not_stop_the_handover(run, monkeypatch):
    def kill(*_, **__):
        run.kill("c")
        eventually(lambda: "No worker listens" in run.run("status", "c").output)

    start_voters(run)
    monkeypatch.setattr(command.click, "confirm", kill)
    said = run.run("handover", "a")
    assert said.exit_code == 0, said.output
    run.logged("b", "HandedOver: .* has saved its copy")


@pytest.mark.parametrize("joiner", ["an instance", "no folder"])
def test_a_joiner_at_the_prompt_that_keeps_no_copy_is_named_and_the_run_goes_on(
    run, monkeypatch, joiner
):
    def join(*_, **__):
        folder = "kept" * (joiner == "an instance")
        run.launch("d", neighbors=run.addresses["a"], listen=free_address(), handover_folder=folder)
        run.logged("d", "trains with 4")

    pool = ["--pool"] * (joiner == "an instance")
    assert not run.run("cert", "issue", "d", "d", *pool, "--authority=run").exit_code
    start_voters(run)
    monkeypatch.setattr(command.click, "confirm", join)
    said = run.run("handover", "a")
    assert said.exit_code == 1, said.output
    assert re.search(r"was cancelled.* d(\+\w+)? can keep no copy", said.output)
    step = run.status("a")["group"]["step"]
    eventually(lambda: run.status("a")["group"]["step"] > step + 2)
    run.kill("d")
    eventually(lambda: len(run.members("a")) == 3)
    again = run.run("handover", "a", "--yes")
    assert again.exit_code == 0, again.output


def test_a_machine_that_dies_at_the_prompt_does_not_stop_the_handover(run, monkeypatch):
    async def without_resets(address, *arguments, ask=wire.ask, **options):
        try:
            return await ask(address, *arguments, **options)
        except wire.NobodyListens:
            raise wire.NoAnswer(f"{address} did not answer.") from None

    def kill(*_, **__):
        run.kill("c")
        eventually(lambda: "No worker listens" in run.run("status", "c").output)
        eventually(lambda: len(run.status("a")["group"]["members"]) == 2)
        monkeypatch.setattr(wire, "ask", without_resets)

    start_voters(run)
    monkeypatch.setattr(command.click, "confirm", kill)
    said = run.run("handover", "a")
    assert said.exit_code == 0, said.output
    assert f"were not checked: {run.addresses['c']}" in said.output


def test_a_recovery_ends_a_handover_only_if_it_is_told_to(run):
    for name in NAMES:
        (run.folder / name / "drains").touch()
    request = wire.HandOver(start_voters(run), Handover(("a",), 600, 0))
    operator = Credentials.load(run.folder / "operator")
    asking = wire.ask_all([run.addresses["a"]], operator, request, wire.Ended, 600)
    with ThreadPoolExecutor() as pool:
        pool.submit(asyncio.run, asking)
        run.logged("c", "has asked for a handover")
        run.kill("a", "b")
    await_stop(run, "c")
    assert "may have finished" in run.run("recover", "c", "--yes").output
    assert run.run("recover", "c", "--yes", "--cancel-handover").exit_code == 0
    run.logged("c", "(?s)Starting a new run.*trains with 1")


def test_a_worker_that_could_not_save_is_named_and_nothing_stops(run):
    start(run, "a", "c")
    start(run, "b", handover_folder="")
    run.logged("a", "trains with 3")
    (run.folder / "c/kept").touch()
    result = run.run("handover", "a", "--yes")
    assert result.exit_code == 1
    assert "b has no handover_folder" in result.output and "c cannot write to" in result.output
    assert all(job.poll() is None for job in run.jobs.values())
    assert "handover" not in (run.folder / "a/log").read_text()


@pytest.mark.parametrize("is_preempted", [False, True])
def test_a_worker_whose_disk_fails_keeps_its_copy_until_it_can_save(run, monkeypatch, is_preempted):
    def failing_after_the_checks(*arguments, await_end=command._await_end):
        obstacle.unlink()
        obstacle.mkdir()
        return await_end(*arguments)

    obstacle = run.folder / "c/kept/worker-c/lock"
    monkeypatch.setattr(command, "_await_end", failing_after_the_checks)
    if is_preempted:
        run.program[1] = "import signal; signal.signal(15, lambda *_: 0)" + run.program[1]
    start(run, *NAMES)
    run.logged("a", "trains with 3")
    assert "nobody is not a member" in run.run("handover", "a", "--founder=nobody").output
    assert run.run("handover", "a", "--yes").exit_code == 0
    run.logged("c", "cannot save its state")
    if is_preempted:
        run.jobs["c"].terminate()
        saved = run.logged("c", r"for the handover, so its state is saved in (\S+)\. ")[1]
        assert swarmfill.checkpoint.read(saved, "check")[0].step
    assert run.jobs["c"].poll() is None
    obstacle.rmdir()
    run.logged("c", "HandedOver: .* has saved its copy")


def test_a_notice_brings_a_rescue_file_while_the_handovers_volume_hangs(run, monkeypatch):
    def hanging_after_the_checks(*arguments, await_end=command._await_end):
        lock = hang.enter_context((run.folder / "c/kept/worker-c/lock").open())
        fcntl.flock(lock, fcntl.LOCK_EX)
        return await_end(*arguments)

    monkeypatch.setattr(command, "_await_end", hanging_after_the_checks)
    run.program[1] = "import signal; signal.signal(15, lambda *_: 0)" + run.program[1]
    start(run, *NAMES)
    run.logged("a", "trains with 3")
    with contextlib.ExitStack() as hang:
        last = re.search(r"ended at step (\d+)", run.run("handover", "a", "--yes").output)[1]
        run.jobs["c"].terminate()
        saved = run.logged("c", r"for the handover, so its state is saved in (\S+)\. ")[1]
        assert swarmfill.checkpoint.read(saved, "check")[0].step == int(last)
    run.logged("c", "HandedOver: .* has saved its copy")


def test_a_worker_with_no_folder_does_not_claim_to_have_saved(tmp_path, monkeypatch):
    def train():
        with pytest.raises(swarmfill.HandedOver, match="has saved its copy"), founder:
            while True:
                founder.commit(np.ones(1))
                time.sleep(0.05)

    def save_together(*arguments, save=handover.save):
        """The founder's exit would leave a starved standby without the last record."""
        both.wait(120)
        return save(*arguments)

    keys, both = throwaway_run(tmp_path, "ah"), threading.Barrier(2)
    a, h = (swarmfill.Config(credentials=keys[each], listen="127.0.0.1:0") for each in "ah")
    founder = swarmfill.found({}, id, dataclasses.replace(a, handover_folder=tmp_path))
    monkeypatch.setattr(handover, "save", save_together)
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        stack.callback(founder.interrupt)
        training = pool.submit(train)
        spare = swarmfill.standby({}, id, dataclasses.replace(h, neighbors=[founder.address]))
        words = ["handover", founder.address, f"--credentials={keys['a']}", "--yes"]
        pool.submit(CliRunner().invoke, main, words)
        with pytest.raises(swarmfill.HandedOver, match="this worker did not save"), spare:
            spare.wait()
        training.result()


@pytest.mark.parametrize("kind", ["unrelated", "earlier"])
def test_no_worker_joins_a_run_that_has_not_gone_on_from_the_handover(tmp_path, caplog, kind):
    pair = Pair(tmp_path)
    step = pair.step + 5 if kind == "unrelated" else 0
    state = pair.state()
    if kind == "earlier":
        note = json.loads(next(tmp_path.glob("kept/*/handover.json")).read_text())
        ancestry.note_held(ancestry.Ancestor(bytes.fromhex(note["run"]), step), Tree(state))
    stray = dataclasses.replace(pair.founder, handover_folder=None)
    with swarmfill.found(state, id, stray, step=step):
        while "not from this handover" not in caplog.text:
            with pytest.raises(swarmfill.JoinRefused, match="take-over"):
                swarmfill.join(pair.state(), id, pair.other).close()


def test_a_script_that_calls_found_never_begins_the_run_all_over_again(tmp_path):
    pair = Pair(tmp_path)
    founder, other = (
        dataclasses.replace(x, founder_wait_s=600) for x in (pair.founder, pair.other)
    )
    with ThreadPoolExecutor() as pool:
        joining = pool.submit(swarmfill.join, pair.state(), id, other)
        with swarmfill.found(pair.state(), id, founder) as worker:
            assert worker.step == pair.step
            while not joining.done():
                worker.poll()
                wait([joining], 0.05)
            joining.result().close()
    with pytest.raises(swarmfill.JoinRefused):
        swarmfill.found(pair.state(), id, pair.founder).close()


def test_a_note_gives_way_to_a_later_state(tmp_path):
    pair = Pair(tmp_path)
    for config in pair.founder, pair.other:
        with swarmfill.found(pair.state(), id, config, step=pair.step + 9) as worker:
            assert worker.step == pair.step + 9


def take_over(pair, shares_folder):
    """Gives the settings of the lost founder."""
    kept, lost = pair.founder.handover_folder, pair.founder
    if not shares_folder:
        lost = dataclasses.replace(lost, handover_folder=shutil.copytree(kept, f"{kept}-lost"))
    env = {"SWARMFILL_CREDENTIALS": pair.other.credentials, "SWARMFILL_HANDOVER_FOLDER": kept}
    result = CliRunner().invoke(main, ["take-over", "-y"], env={k: str(env[k]) for k in env})
    assert result.exit_code == 0, result.output
    return lost


def test_a_founder_goes_on_without_a_majority_only_if_it_is_forced(tmp_path):
    own = (pair := Pair(tmp_path)).founder
    env = {"SWARMFILL_CREDENTIALS": own.credentials, "SWARMFILL_HANDOVER_FOLDER": tmp_path / "kept"}
    runner = CliRunner(env={name: str(value) for name, value in env.items()})
    assert runner.invoke(main, ["take-over", "-y"]).exit_code == 0
    with pytest.raises(
        swarmfill.JoinRefused, match=r"1 more of the old run's .*`swarmfill take-over --force"
    ):
        swarmfill.join(pair.state(), id, own).close()
    assert runner.invoke(main, ["take-over", "-y", "--force"]).exit_code == 0
    with swarmfill.join(pair.state(), id, own) as worker:
        assert worker.step == pair.step


def test_a_vote_that_a_founder_may_have_used_is_not_given_again(tmp_path):
    """The voter fails before it has joined, and the founder is then out of reach."""
    pair = Pair(tmp_path)
    founder, voter = (
        dataclasses.replace(x, founder_wait_s=600) for x in (pair.founder, pair.other)
    )

    def fail(config, start):
        raise ConnectionError

    with ThreadPoolExecutor() as pool:
        voting = pool.submit(enter, voter, Ways(Means(), fail))
        with swarmfill.join(pair.state(), id, founder), pytest.raises(ConnectionError):
            voting.result()
    for note in tmp_path.glob("kept/*/handover.json"):  # The founder's folder is out of reach too.
        if json.loads(note.read_text())["used"]:
            note.unlink()
    take_over(pair, shares_folder=False)
    with pytest.raises(swarmfill.JoinRefused, match="take-over --force"):
        swarmfill.join(pair.state(), id, pair.other).close()


def test_a_worker_votes_for_one_founder_only_even_after_a_restart(tmp_path):
    keys = throwaway_run(tmp_path, ["c"])["c"]
    config = swarmfill.Config(credentials=keys, handover_folder=tmp_path)
    notes.begin(tmp_path / "worker-c", Note("copy", "ab", 9, "a", (), 3, 8, "mean", trained=True))

    def votes_for(name, term):
        return StoredVoter(config).backs(wire.Candidate("ab", name, term))

    assert [votes_for("a", 0), votes_for("b", 1), votes_for("a", 2)] == [True, False, True]


@pytest.mark.parametrize("shares_folder", [True, False])
def test_a_lost_founder_does_not_found_while_the_next_run_is_down(tmp_path, shares_folder):
    lost = take_over(pair := Pair(tmp_path), shares_folder)
    with swarmfill.join(pair.state(), id, pair.other) as heir:
        heir.commit(np.ones(1))
    with pytest.raises(swarmfill.JoinRefused):
        swarmfill.join(pair.state(), id, lost).close()


def test_a_lost_founder_yields_to_a_next_run_that_has_lost_its_majority(tmp_path, monkeypatch):
    async def stopped(*arguments, ask=wire.ask, replace=msgspec.structs.replace):
        status = await ask(*arguments[:4], 120)
        if not isinstance(status, wire.Status):
            return status
        return replace(status, group=replace(status.group, stall_cause="majority"))

    lost = take_over(pair := Pair(tmp_path), shares_folder=False)
    for note in Path(lost.handover_folder).glob("*/handover.json"):  # So it needs no votes.
        note.write_text(json.dumps(json.loads(note.read_text()) | {"forced": True}))
    with swarmfill.join(pair.state(), id, pair.other):
        monkeypatch.setattr(wire, "ask", stopped)
        with pytest.raises(swarmfill.JoinRefused):
            swarmfill.join(pair.state(), id, lost).close()
