"""No worker lets go of what may be the last copy without trying to keep it."""

import contextlib
import errno
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import swarmfill
from swarmfill import headroom
from swarmfill.checkpoint import mend
from swarmfill.checkpoint.draft import Draft
from swarmfill.group import events
from swarmfill.net import files
from swarmfill.net.authority import throwaway_run
from swarmfill.worker.checking.hasher import Hasher
from swarmfill.worker.keeping import driver
from swarmfill.worker.saving import backup, rescue
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.checkpoint.folders import limit, steps_in
from tests.cli.site import eventually
from tests.ports import free_address
from tests.worker.rescue_files import rescue_files


def new_state():
    return {"weights": np.zeros(4, np.float32)}


def step_in(place):
    step = swarmfill.restore(state := new_state(), place)
    assert state["weights"].tolist() == [step] * 4
    return step


class Machine:
    def __init__(self, folder):
        self.folder, self.keys = folder, throwaway_run(folder / "keys", "abc")
        self.address, self.change = free_address(), 1

    def worker(self, name="a", until=3, restored=None, **founding):
        """`a` founds, and the others join it."""
        state, is_founder = new_state(), name == "a"
        if restored:
            founding["step"] = swarmfill.restore(state, restored)
        config = swarmfill.Config(
            credentials=self.keys[name],
            listen=self.address if is_founder else "127.0.0.1:0",
            neighbors=[] if is_founder else [self.address],
        )
        enter = swarmfill.found if is_founder else swarmfill.join
        weights = state["weights"]
        worker = enter(
            state, lambda _: np.add(weights, self.change, out=weights), config, **founding
        )
        while worker.step < until:
            worker.commit([1.0])
        return worker

    def rescued(self):
        return sorted(map(step_in, rescue_files(self.folder)))


@pytest.fixture
def machine(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(backup, "_FOLDERS", ())
    monkeypatch.setattr(headroom, "is_in_memory", lambda folder: False)
    before = signal.signal(signal.SIGTERM, lambda *_: None)
    yield Machine(tmp_path)
    signal.signal(signal.SIGTERM, before)


def test_a_worker_that_raises_before_it_hears_that_the_others_went_keeps_its_state(machine):
    with ThreadPoolExecutor() as pool, pytest.raises(IndexError):
        others = [pool.submit(lambda n=n: machine.worker(n, 10).close()) for n in "bc"]
        with machine.worker(until=10, size=3):
            for each in others:
                each.result()
            raise IndexError
    assert machine.rescued() == [10]


def test_of_workers_that_all_raise_at_once_the_last_to_leave_keeps_its_state(machine):
    together = threading.Barrier(3)

    def crash(name, **founding):
        with contextlib.suppress(IndexError), machine.worker(name, 10, **founding):
            together.wait(60)
            raise IndexError

    with ThreadPoolExecutor() as pool:
        for each in [pool.submit(crash, "a", size=3), *(pool.submit(crash, n) for n in "bc")]:
            each.result()
    assert set(machine.rescued()) == {10}


def test_a_worker_that_raises_beside_a_live_member_writes_nothing(machine):
    def crash():
        with contextlib.suppress(IndexError), machine.worker("b", 10):
            raise IndexError

    with ThreadPoolExecutor() as pool:
        crashed = pool.submit(crash)
        with machine.worker(until=10, size=2):
            crashed.result()
    assert machine.rescued() == []


def test_an_orderly_end_an_interrupt_and_a_crash_before_any_step_write_nothing(machine):
    machine.worker().close()
    with pytest.raises(swarmfill.WorkerClosed), machine.worker() as worker:
        worker.interrupt()
        worker.commit([1.0])
    with pytest.raises(IndexError), machine.worker(until=0):
        raise IndexError
    assert machine.rescued() == []


def test_a_worker_whose_sidecar_is_killed_keeps_its_state(machine):
    with pytest.raises(swarmfill.WorkerClosed), machine.worker() as worker:
        sidecar = worker._engine.sidecar._process.result()
        sidecar.kill()
        sidecar.wait()
        worker.commit([1.0])
    assert machine.rescued() == [3]


_IN_AN_APPLY = (
    "began, exiting = threading.Event(), threading.Event()\n"
    "atexit.register(exiting.set)\n"
    "before = lambda: (began.set(), exiting.wait(), time.sleep(0.5))\n"
    "threading.Thread(target=worker.commit, args=[[1.0]], daemon=True).start()\n"
    "began.wait()"
)


@pytest.mark.parametrize("commit", ["worker.commit([1.0])", _IN_AN_APPLY], ids=["idle", "applying"])
def test_a_program_that_never_closes_its_worker_keeps_its_state_too(tmp_path, commit):
    program = (
        "import sys, pathlib, numpy, swarmfill.headroom, swarmfill.net.authority as authority\n"
        "swarmfill.headroom.is_in_memory = lambda folder: False\n"
        "keys = authority.throwaway_run(pathlib.Path(sys.argv[1]), 'a')\n"
        "config = swarmfill.Config(credentials=keys['a'], listen='127.0.0.1:0')\n"
        "import atexit, threading, time\n"
        "w, before = numpy.zeros(4, 'f'), bool\n"
        "apply = lambda _: (before(), numpy.add(w, 1, out=w))\n"
        "worker = swarmfill.found({'weights': w}, apply, config)\n"
        f"{commit}\n"
        "raise IndexError"
    )
    line, settings = [sys.executable, "-c", program, tmp_path / "keys"], {"TMPDIR": str(tmp_path)}
    assert (
        b"IndexError" in subprocess.run(line, env=os.environ | settings, capture_output=True).stderr
    )
    assert [*map(step_in, rescue_files(tmp_path))] == [1]


@pytest.fixture
def crowded(monkeypatch):
    """The disk has room for each rescue file, and then for no more."""
    usage = shutil.disk_usage

    def after_the_file(folder):
        is_written = Path(folder, rescue.FILE_NAME).exists()
        return usage(folder)._replace(free=0) if is_written else usage(folder)

    monkeypatch.setattr(shutil, "disk_usage", after_the_file)


@pytest.mark.parametrize("is_fine_tune", [False, True])
def test_each_trial_of_a_sweep_keeps_its_result_while_there_is_room(machine, is_fine_tune):
    with machine.worker(until=0) as worker:
        base = is_fine_tune and worker.save(machine.folder / "base")
    for machine.change in 1, 2, 3, 4:
        with pytest.raises(IndexError), machine.worker(restored=base):
            raise IndexError
    assert len(rescue_files(machine.folder)) == 4


def test_a_crash_after_each_restart_keeps_the_first_the_furthest_and_the_latest(machine, crowded):
    with machine.worker(until=1) as worker:
        saved = worker.save(machine.folder / "checkpoint")
    for step in 2, 9, 4, 4, 5:
        with pytest.raises(IndexError), machine.worker(until=step, restored=saved):
            raise IndexError
    assert machine.rescued() == [2, 5, 9]


@pytest.mark.parametrize("ruin", [np.nan, 1e9])
def test_a_ruined_state_does_not_replace_the_file_that_it_was_restored_from(machine, ruin):
    restored = None
    for step in 2, 5, 7:
        machine.change = ruin if step == 7 else 1
        with pytest.raises(IndexError), machine.worker(until=step, restored=restored):
            raise IndexError
        restored = max(rescue_files(machine.folder), key=os.path.getmtime)
    assert len(rescue_files(machine.folder)) == 3


def test_a_crash_at_one_step_of_each_new_run_leaves_two_files(machine):
    for _ in range(4):
        with pytest.raises(IndexError), machine.worker():
            raise IndexError
    assert machine.rescued() == [3, 3]


def test_a_disk_that_refuses_the_file_passes_it_to_the_next(machine, monkeypatch):
    def allocate_unless_over_quota(descriptor, start, size):
        if "over-quota/" in str(Path(f"/proc/self/fd/{descriptor}").readlink()):
            raise OSError(errno.EDQUOT, "Disk quota exceeded")
        allocate(descriptor, start, size)

    allocate = os.posix_fallocate
    (first := machine.folder / "over-quota").mkdir()
    monkeypatch.setenv("TMPDIR", str(first))
    monkeypatch.setattr(backup, "_FOLDERS", (machine.folder,))
    monkeypatch.setattr(os, "posix_fallocate", allocate_unless_over_quota)
    with pytest.raises(IndexError), machine.worker():
        raise IndexError
    assert machine.rescued() == [3] and not [*first.iterdir()]


def test_a_failed_save_at_the_end_leaves_a_rescue_file_though_the_program_ends_well(machine):
    with machine.worker() as worker, pytest.raises(swarmfill.SwarmfillError):
        worker.save(machine.folder / "unmounted/checkpoint")
    assert machine.rescued() == [3]


def test_a_failed_save_that_a_later_one_makes_good_leaves_none(machine):
    with machine.worker() as worker:
        with pytest.raises(swarmfill.SwarmfillError):
            worker.save(machine.folder / "unmounted/checkpoint")
        worker.save(machine.folder / "checkpoint")
        worker.commit([1.0])
    assert machine.rescued() == []


@pytest.mark.parametrize("fault", ["refuses", "stalls"])
def test_after_a_notice_the_rescue_file_comes_first_and_the_save_outlasts_an_outage(
    machine, bucket, fault
):
    rescued = []

    def until_there_is_a_rescue_file(method, path):
        if fault == "stalls" and not rescued:
            eventually(machine.rescued)
        rescued.extend(machine.rescued())
        return None if rescued else 403

    with machine.worker() as worker:
        bucket.proxy.meddle = until_there_is_a_rescue_file
        signal.raise_signal(signal.SIGTERM)
        assert step_in(worker.save(bucket.url)) == 3
        assert set(rescued) == {3} and machine.rescued() == []


@pytest.mark.parametrize("has_own_wakeup", [False, True])
def test_a_notice_brings_a_rescue_file_though_no_signal_ends_the_hung_call(
    machine, monkeypatch, has_own_wakeup
):
    def on_a_hard_mount(draft, *arguments, place=Draft.place):
        monkeypatch.setattr(Draft, "place", place)
        # Unlike Python's own waits, `system` goes on waiting after a signal.
        found = f"ls {machine.folder}/{rescue.FOLDER_PREFIX}*/{rescue.FILE_NAME}"
        wait = f"for _ in $(seq 60); do {found} && exit 0; sleep 1; done; exit 1"
        statuses.append(os.system(f"kill {os.getpid()}; {wait}"))
        return place(draft, *arguments)

    statuses = []
    monkeypatch.setattr(Draft, "place", on_a_hard_mount)
    monkeypatch.setattr(backup, "shares_first_disk", lambda _: False)
    receiver, sender = socket.socketpair()
    with receiver, sender, machine.worker() as worker:
        sender.setblocking(False)
        receiver.settimeout(60)
        signal.set_wakeup_fd(own := sender.fileno() if has_own_wakeup else -1)
        worker.save(machine.folder / "checkpoint")
        assert signal.set_wakeup_fd(-1) == own and statuses == [0]
        assert not has_own_wakeup or signal.SIGTERM in receiver.recv(64)


def test_a_program_keeps_its_own_wakeup_descriptor(machine):
    receiver, sender = socket.socketpair()
    with receiver, sender, machine.worker() as worker:
        sender.setblocking(False)
        signal.set_wakeup_fd(sender.fileno())
        worker.save(machine.folder / "checkpoint")
        assert signal.set_wakeup_fd(-1) == sender.fileno()


def test_a_last_save_gives_up_in_the_end_and_its_rescue_file_stays(machine, monkeypatch):
    monkeypatch.setattr(driver, "LAST_SAVE_S", 0.0)
    with machine.worker() as worker, pytest.raises(swarmfill.SwarmfillError, match="Cannot write"):
        signal.raise_signal(signal.SIGTERM)
        worker.save(machine.folder / "unmounted/checkpoint")
    assert machine.rescued() == [3]


def test_a_last_save_that_fails_during_another_threads_apply_writes_its_rescue_file(
    machine, monkeypatch
):
    def slowly(_):
        began.set()
        time.sleep(0.5)
        state["weights"] += 1

    monkeypatch.setattr(driver, "LAST_SAVE_S", 0.0)
    state, began = new_state(), threading.Event()
    config = swarmfill.Config(credentials=machine.keys["a"], listen=machine.address)
    with swarmfill.found(state, slowly, config) as worker, ThreadPoolExecutor() as pool:
        signal.raise_signal(signal.SIGTERM)
        pool.submit(worker.commit, [1.0])
        assert began.wait(60)
        with pytest.raises(swarmfill.SwarmfillError, match="Cannot write"):
            worker.save(machine.folder / "unmounted/checkpoint")
        assert machine.rescued() == [1]


@pytest.mark.parametrize("frees_room", [True, False])
def test_a_last_save_with_no_rescue_file_may_delete_once_after_a_deletion_in_vain(
    machine, monkeypatch, frees_room
):
    def is_saved():
        with contextlib.suppress(swarmfill.SwarmfillError):
            return worker.save(file) == file
        return False

    (file := machine.folder / "disk/file").parent.mkdir()
    if not frees_room:
        monkeypatch.setattr(driver, "LAST_SAVE_S", 0.0)
    with machine.worker() as worker:
        for _ in range(6):
            worker.save(file)
            worker.commit([1.0])
        with monkeypatch.context() as snapshot:
            limit(snapshot, file.parent, 0, quota=True)
            assert not is_saved()
        megabytes = 5.5 * file.stat().st_size / 2**20 * frees_room
        limit(monkeypatch, file.parent, megabytes, quota=True)
        signal.raise_signal(signal.SIGTERM)
        assert [is_saved() for _ in range(3)] == [frees_room] * 3
    assert len(steps_in(file.parent)) == 4 + frees_room


def test_a_crash_in_an_earlier_step_does_not_replace_a_later_half_step(machine, crowded):
    for step in 2, 9, 4, 4:
        machine.change = 1
        with pytest.raises(TypeError), machine.worker(until=step) as worker:
            machine.change = None
            worker.commit([1.0])
    left = enumerate(rescue_files(machine.folder))
    mended = [mend([path], machine.folder / f"mended{n}", keep_damage=True) for n, path in left]
    assert sorted(map(step_in, mended)) == [2, 4, 9]


@pytest.mark.parametrize("end", [SystemExit("no schedule"), SystemExit(0), KeyboardInterrupt()])
def test_an_exit_in_the_middle_of_a_step_leaves_a_rescue_file(machine, end):
    def apply(update):
        if update.step == 3:
            raise end
        state["weights"] += 1

    state = new_state()
    config = swarmfill.Config(credentials=machine.keys["a"], listen=machine.address)
    with pytest.raises(type(end)), swarmfill.found(state, apply, config) as worker:
        while True:
            worker.commit([1.0])
    (left,) = rescue_files(machine.folder)
    assert step_in(mend([left], machine.folder / "mended", keep_damage=True)) == 2


def test_an_error_between_a_step_and_its_check_leaves_a_marked_file(machine, monkeypatch):
    def fail(*_):
        raise SystemExit(1)  # As a signal's handler may, while a large state is hashed.

    with pytest.raises(SystemExit), machine.worker() as worker:
        monkeypatch.setattr(Hasher, "seal", fail)
        worker.commit([1.0])
    (left,) = rescue_files(machine.folder)
    assert step_in(mend([left], machine.folder / "mended", keep_damage=True)) == 4


def test_an_exit_does_not_wait_for_another_threads_apply_if_a_member_stays(machine):
    program = (
        "import sys, threading, numpy, swarmfill.worker.engine\n"
        "swarmfill.worker.engine._EXIT_WAIT_S = 1e6\n"
        "_, keys, *others = sys.argv\n"
        "config = swarmfill.Config(credentials=keys, listen='127.0.0.1:0', neighbors=others)\n"
        "w, began = numpy.zeros(4, 'f'), threading.Event()\n"
        "def apply(update):\n"
        "    if update.step == 3: began.set(), threading.Event().wait()\n"
        "    w[:] += 1\n"
        "worker = swarmfill.join({'weights': w}, apply, config)\n"
        "train = lambda: [worker.commit([1.0]) for _ in range(9)]\n"
        "threading.Thread(target=train, daemon=True).start(), began.wait(), sys.exit(0)"
    )
    line = [sys.executable, "-c", program, machine.keys["b"], machine.address]
    with subprocess.Popen(line) as child, contextlib.ExitStack() as stack:
        stack.callback(child.kill)
        stack.enter_context(machine.worker(size=2))
        assert child.wait(100) == 0
    assert machine.rescued() == []


def test_a_rescue_files_name_and_that_of_its_folder_are_synced(machine, monkeypatch):
    with machine.worker() as worker:
        engine, synced = worker._engine, []
        monkeypatch.setattr(files, "sync", synced.append)
        capture = engine.read(lambda capture: capture)
        path = rescue.write_damaged(engine._saver, 3, capture, lambda: {"weights": 3}, "")
    assert synced[-2:] == [path.parent, machine.folder]


def test_a_repair_waits_for_a_certificate_that_has_expired(machine, monkeypatch):
    def refuse(*_):
        raise swarmfill.CredentialsError("The certificate has expired.")

    with machine.worker() as worker:
        engine, receive = worker._engine, worker._engine.sidecar.receive
        behind = [[events.Behind("it was paused", engine.life.run, ())]]
        later_s = engine.credentials.identity.expires_at_s + 1
        with monkeypatch.context() as patch:
            patch.setattr(engine.sidecar, "receive", lambda s: (behind or [receive(s)]).pop())
            patch.setattr(engine._fetching, "_pull", refuse)
            patch.setattr(time, "time", lambda: later_s)
            worker.poll()
        assert not behind and step_in(worker.save(machine.folder / "checkpoint")) == 3
