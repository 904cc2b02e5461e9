"""`pull` saves every run that trains, and gives the file's name only where nobody disputes it."""

import contextlib
import json
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import runs, salvage, saving
from swarmfill.cli import main
from swarmfill.group.node.status import GroupStatus, Traffic
from tests.checkpoint.folders import limit
from tests.ops.runs import run  # noqa: F401

_CAUSES = {"+": "", "w": "waiting", "m": "majority", "e": "ended", "s": "stranded"}


@pytest.mark.parametrize(
    ("own", "answers", "saved"),
    [
        ("a", "a+", "a"),
        ("a", "b+ a+", "a b?"),
        ("a", "aw b+", "a? b?"),
        ("a", "am b+ c+", "a? b? c?"),
        ("a", "am a+ bm", "a"),
        ("a", "Ae b+", "b"),
        ("a", "As bm", "b"),
        ("a", "Am bw", "b"),
        ("a", "A+ b+", "a b?"),
        ("a", "Ae Be", "a? b?"),
        ("a", "b+ cm De", "b"),
        ("a", "b+ c+", "b? c?"),
        ("a", "bm cw", "b? c?"),
        ("", "b+ c+", "b? c?"),
        ("", "Be", "b"),
    ],
)
def test_which_runs_are_saved(own, answers, saved):
    """Each answer is a run, in capitals from a standby, and why it has stopped. `?` marks a run
    that must go beside the file."""
    statuses = {
        str(at): SimpleNamespace(
            group=GroupStatus(
                "",
                Traffic(),
                name.lower().encode().hex(),
                name.islower(),
                stall_cause=_CAUSES[cause],
            )
        )
        for at, (name, cause) in enumerate(answers.split())
    }
    found = runs.to_save(statuses, own.encode())
    assert [each.id.decode() + "?" * bool(each.dispute) for each in found] == saved.split()


@pytest.fixture
def site(run, tmp_path):  # noqa: F811
    """Each run's weights hold its founder's letter."""

    @contextlib.contextmanager
    def training(name, step=None, state=None):
        """With no `step`, it is restored from the file."""

        def train():
            while not stop.wait(0.02):
                worker.commit(np.ones(4))

        stop, state = threading.Event(), state or {"w": np.zeros(1 << 17)}
        step = swarmfill.restore(state, run.file) if step is None else step
        state["w"][:] = ord(name)
        with swarmfill.found(state, id, run.config(name), step=step) as worker:
            worker.commit(np.ones(4))
            (thread := threading.Thread(target=train)).start()
            try:
                yield worker
            finally:
                stop.set()
                thread.join()

    def pull(*workers):
        """Its status, and whose runs it has saved."""
        keys = f"--credentials={run.config('timer').credentials}"
        words = ["pull", "--json", keys, str(run.file), *(each.address for each in workers)]
        result = CliRunner().invoke(main, words)
        said = json.loads(result.stdout)
        return result.exit_code, "".join(map(owner, [said["path"], *said["others"]]))

    (tmp_path / "out").mkdir()
    run.file, run.training, run.pull = tmp_path / "out/step.safetensors", training, pull
    return run


def owner(path):
    return chr(int(np.frombuffer(checkpoint.read(path, "read")[1][0])[0]))


@pytest.mark.parametrize("step", [7, 95_000, None], ids=["behind", "ahead", "restored"])
def test_of_two_runs_that_train_both_are_saved_and_the_file_stays_with_its_own(site, step):
    with site.training("a", 90_000) as first:
        assert site.pull(first) == (0, "a")
        with site.training("b", step) as second:
            for order in (first, second), (second, first):
                assert site.pull(*order) == (5, "ab")
                assert owner(site.file) == "a"


def test_of_two_runs_and_no_file_neither_gets_the_name(site):
    with site.training("a", 9) as first, site.training("b", 7) as second:
        status, saved = site.pull(first, second)
    assert (status, sorted(saved), site.file.exists()) == (5, ["a", "b"], False)


def test_a_pull_that_finds_only_a_stray_does_not_hand_it_the_file(site):
    with site.training("a", 7) as real, site.training("b", 90_000) as stray:
        assert site.pull(real) == (0, "a")
        assert site.pull(stray) == (5, "b")
        assert owner(site.file) == "a"
        assert site.pull(stray, real) == (5, "ab")
        assert site.pull(real) == (0, "a")


def test_the_file_passes_down_a_line_of_restores(site):
    with site.training("a", 7) as first:
        site.pull(first)
    for name in "ba":
        with site.training(name) as heir:
            assert site.pull(heir) == (0, name)
        assert owner(site.file) == name


def test_a_run_that_is_founded_again_in_the_same_process_keeps_the_file(site):
    with site.training("a", 7, state := {"w": np.zeros(1 << 17)}) as first:
        site.pull(first)
    with site.training("b", first.step, state) as second:
        assert site.pull(second) == (0, "b")


@pytest.mark.parametrize("detour", ["teacher", "late close"])
def test_a_restart_loop_keeps_its_file_current(site, detour):
    """Each time the program does one more thing between its restore and its founding."""
    state, teacher = {"w": np.zeros(4)}, site.file.with_name("teacher.safetensors")
    with swarmfill.found(state, id, site.config("b"), step=700) as earlier:
        earlier.save(teacher)
    for start in range(3):
        step = swarmfill.restore(state, site.file) if start else 0
        if detour == "teacher":
            swarmfill.restore({"w": np.zeros(4)}, teacher)
        else:
            earlier.close()
        with swarmfill.found(state, id, site.config("a"), step=step) as earlier:
            earlier.commit(np.ones(4))
            assert earlier.save(site.file) == site.file
            earlier.commit(np.ones(4))


def test_a_stall_does_not_hand_the_file_to_a_run_that_was_restored_from_it(site, monkeypatch):
    async def stalled(*given):
        found, failed = await ask_all(*given)
        own = found[real.address]
        group = msgspec.structs.replace(own.group, stall_cause="majority")
        return found | {real.address: msgspec.structs.replace(own, group=group)}, failed

    ask_all = salvage.ask_all
    with site.training("a", 7) as real:
        site.pull(real)
        with site.training("b") as twin:
            monkeypatch.setattr(salvage, "ask_all", stalled)
            assert site.pull(twin, real) == (5, "ab")
    assert owner(site.file) == "a"


@pytest.mark.parametrize("saved_before", [False, True])
@pytest.mark.parametrize(("refuser", "other"), ["ab", "ba"])
def test_a_run_that_cannot_be_pulled_does_not_cost_the_other_its_file(
    site, monkeypatch, caplog, saved_before, refuser, other
):
    def refuse_one(saver, draft, reuse, neighbors, *rest):
        if workers[refuser].address in neighbors:
            raise swarmfill.JoinRefused("it has no step to give")
        return fetch(saver, draft, reuse, neighbors, *rest)

    fetch = saving._Saver._fetch
    with site.training("a", 90_000) as first, site.training("b", 95_000) as second:
        workers = {"a": first, "b": second}
        if saved_before:
            site.pull(first)
        monkeypatch.setattr(saving._Saver, "_fetch", refuse_one)
        assert site.pull(first, second) == (5, other)
    assert "was not saved" in caplog.text


@pytest.mark.parametrize("quota", [False, True])
@pytest.mark.parametrize(("megabytes", "saved"), [(2.5, "a"), (3.5, "ab")])
def test_a_second_run_takes_no_room_that_the_files_own_needs(
    site, monkeypatch, quota, megabytes, saved
):
    limit(monkeypatch, site.file.parent, megabytes, quota)
    with site.training("a", 7) as real, site.training("b", 90_000) as stray:
        site.pull(real)
        for _ in range(3):
            assert site.pull(stray, real) == (5, saved)


def test_a_folder_of_3bb0b7c_loses_no_file_to_a_fresh_run_or_a_restored_one(site):
    """It holds two pulls of one run, and two of a run that was restored from it."""
    folder = site.file.parent
    shutil.copytree(
        Path(__file__).parents[1] / "stored/core/3bb0b7c/folder", folder, dirs_exist_ok=True
    )
    site.file, before = folder / "checkpoint.safetensors", contents_of(folder)
    state = {"w": np.zeros(4, np.float32)}
    steps = {swarmfill.restore(state, path): state["w"][0] for path in folder.iterdir()}
    assert steps == {1: 1, 2: 2, 3: 3, 4: 4}
    for is_restored in False, True:
        step = swarmfill.restore(state, site.file) if is_restored else 90
        with swarmfill.found(state, id, site.config("a"), step=step) as worker:
            worker.commit(np.ones(4))
            _, placed = checkpoint.pull(site.config("timer", worker), site.file)
        assert (placed.path == site.file, placed.disputed) == (is_restored, not is_restored)
        assert before <= contents_of(folder)


def contents_of(folder):
    return {path.read_bytes() for path in folder.iterdir()}
