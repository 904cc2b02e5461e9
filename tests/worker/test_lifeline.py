"""Whatever fails between a trainer and its sidecar, `commit` says so and does not wait for good."""

import asyncio
import errno
import logging
import mmap
import os
import resource
import signal
import socket
import subprocess
import sys
import threading
import time
import types

import numpy as np
import psutil
import pytest

import swarmfill
from swarmfill import shortage
from swarmfill.group.events import STRIPED_BYTES, Lingering
from swarmfill.net import frames
from swarmfill.net.authority import throwaway_run
from swarmfill.ops import wire
from swarmfill.state.tree import Tree
from swarmfill.worker.engine import Engine
from swarmfill.worker.sidecar import launcher, lifeline
from swarmfill.worker.sidecar.process import _LogToTrainer
from tests.ports import free_address

pytestmark = pytest.mark.timeout(90)
LARGE = np.ones(STRIPED_BYTES // 4, np.float32)


@pytest.fixture(autouse=True)
def brief_patience(monkeypatch):
    """The shortages here never end."""
    monkeypatch.setattr(shortage, "PATIENCE_S", 0.5)


@pytest.fixture
def keys(tmp_path):
    return throwaway_run(tmp_path, ["a", "b"])


@pytest.fixture
def found(keys):
    def found():
        before = set(psutil.Process().children())
        config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
        worker = swarmfill.found({}, id, config)
        (sidecar,) = set(psutil.Process().children()) - before
        return worker, sidecar

    return found


def train(worker, gradient=LARGE):
    while True:
        worker.commit(gradient)


def cap_memory(worker, process, spare_bytes):
    """Once the sidecar answers a question. Any sooner, the cap would hit its imports."""
    asyncio.run(
        wire.ask(worker.address, worker._engine.credentials, wire.AskStatus(), wire.Status, 60)
    )
    process.rlimit(resource.RLIMIT_AS, (process.memory_info().vms + spare_bytes,) * 2)


def refuse_memory(monkeypatch, to_caller):
    """This thread maps the memory for a gradient, and another maps that for an update."""
    caller, usual = threading.current_thread(), mmap.mmap

    def scarce(*arguments):
        if (threading.current_thread() is caller) == to_caller:
            raise OSError(errno.ENOMEM, "Cannot allocate memory")
        return usual(*arguments)

    monkeypatch.setattr(mmap, "mmap", scarce)


def test_a_trainer_with_no_room_for_an_update_is_told(found, monkeypatch):
    worker, sidecar = found()
    refuse_memory(monkeypatch, to_caller=False)
    with pytest.raises(swarmfill.WorkerClosed, match=f"out of memory .* {LARGE.nbytes:,} bytes"):
        worker.commit(LARGE)
    assert not sidecar.is_running()


def test_a_trainer_with_no_room_for_its_gradient_is_told_and_may_try_again(found, monkeypatch):
    with found()[0] as worker:
        refuse_memory(monkeypatch, to_caller=True)
        with pytest.raises(MemoryError, match=f"{LARGE.nbytes:,} bytes"):
            worker.commit(LARGE)
        monkeypatch.undo()
        commit = worker.commit(LARGE)
        assert commit.used and commit.step == 1


def test_a_sidecar_with_no_room_for_a_gradient_says_so(found):
    worker, sidecar = found()
    assert worker.commit(LARGE).used
    cap_memory(worker, sidecar, 16 << 20)
    with pytest.raises(swarmfill.WorkerClosed, match="sidecar failed: out of memory"):
        train(worker, np.ones(32 << 20, np.float32))
    assert not sidecar.is_running()


def test_a_sidecar_with_no_room_for_a_peers_update_says_so(found, keys):
    worker, _ = found()
    config = swarmfill.Config(
        credentials=keys["b"], listen="127.0.0.1:0", neighbors=[worker.address]
    )
    before = set(psutil.Process().children())
    with worker, swarmfill.standby({}, id, config) as spare:
        (spares_sidecar,) = set(psutil.Process().children()) - before
        cap_memory(spare, spares_sidecar, 16 << 20)
        worker.commit(np.ones(32 << 20, np.float32))
        with pytest.raises(swarmfill.WorkerClosed, match="sidecar failed: out of memory"):
            spare.wait()


def test_a_log_filter_that_raises_ends_the_wait(found, caplog, monkeypatch):
    def broken(record):
        raise RuntimeError("broken filter")

    with caplog.at_level(logging.DEBUG, "swarmfill"):
        worker, _ = found()
        monkeypatch.setattr(logging.getLogger("swarmfill.net.listener"), "filters", [broken])
        with socket.create_connection(worker.address.split(":")) as stranger:
            stranger.sendall(b"GET /")  # Which the sidecar logs.
            with pytest.raises(swarmfill.WorkerClosed, match="RuntimeError: broken filter"):
                train(worker)


def test_a_write_that_fails_is_not_taken_for_sent(found, monkeypatch):
    def no_buffers(*_):
        raise OSError(errno.ENOBUFS, "No buffer space available")

    worker, _ = found()
    monkeypatch.setattr(socket.socket, "sendall", no_buffers)
    with pytest.raises(swarmfill.WorkerClosed, match=r"cannot write to .*No buffer space"):
        train(worker)


def test_a_default_socket_timeout_does_not_reach_the_pipes(found):
    socket.setdefaulttimeout(0.05)
    try:
        worker, _ = found()
    finally:
        socket.setdefaulttimeout(None)
    with worker:
        time.sleep(0.3)
        assert worker.commit(LARGE).used


def test_a_death_is_noticed_while_another_process_holds_the_sidecars_ends(keys, monkeypatch):
    def spawn(descriptors):
        idle = [sys.executable, "-c", "input()"]
        holders.append(subprocess.Popen(idle, stdin=subprocess.PIPE, pass_fds=descriptors))
        holders.append(real_spawn(descriptors))
        return holders[-1]

    holders, real_spawn = [], launcher._spawn
    monkeypatch.setattr(launcher, "_spawn", spawn)
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    worker = swarmfill.found({}, id, config)
    holders[1].kill()
    try:
        with pytest.raises(swarmfill.WorkerClosed, match="exit status -9"):
            train(worker)
    finally:
        holders[0].communicate(b"\n")


def test_a_sidecar_that_stays_to_hand_over_a_step_holds_up_only_the_exit(found, keys, monkeypatch):
    def spawn(descriptors):
        notices.append(socket.socket(fileno=os.dup(descriptors[2])))
        return real_spawn(descriptors)

    notices, real_spawn = [], launcher._spawn
    monkeypatch.setattr(launcher, "_spawn", spawn)
    worker, sidecar = found()
    address = worker.address
    sidecar.suspend()
    with notices[0]:
        notices[0].sendall(frames.pack(Lingering(), 0))
    earlier = {*threading.enumerate()}
    worker.close()
    (waiter,) = (x for x in {*threading.enumerate()} - earlier if x.name == "swarmfill-leave")
    assert sidecar.is_running() and not waiter.daemon
    threading.Timer(0.2, sidecar.resume).start()
    monkeypatch.undo()
    with swarmfill.found({}, id, swarmfill.Config(credentials=keys["a"], listen=address)):
        assert not sidecar.is_running()


def test_a_sidecar_that_cannot_start_says_why(keys, monkeypatch):
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    monkeypatch.setattr(sys, "executable", str(keys["a"] / "python"))
    with pytest.raises(swarmfill.WorkerClosed, match=r"Cannot start the sidecar: .*python"):
        swarmfill.found({}, id, config)


def test_a_paused_sidecar_is_named_and_costs_only_time(found, caplog, monkeypatch):
    def resume_once_named():
        deadline = time.monotonic() + 30
        while "has been silent" not in caplog.text and time.monotonic() < deadline:
            time.sleep(0.01)
        sidecar.resume()

    worker, sidecar = found()
    with worker:
        sidecar.suspend()
        caplog.clear()
        monkeypatch.setattr(lifeline, "PULSE_S", 0.05)
        threading.Thread(target=resume_once_named).start()
        assert worker.commit(LARGE).used
    assert f"The sidecar (process {sidecar.pid}) has been silent" in caplog.text


def test_another_thread_can_interrupt_a_commit_that_waits(keys):
    def config(name, **settings):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", **settings)

    with (
        swarmfill.found({}, id, config("a")) as idle,
        swarmfill.join({}, id, config("b", neighbors=[idle.address])) as worker,
    ):
        threading.Timer(0.2, worker.interrupt).start()
        with pytest.raises(swarmfill.WorkerClosed, match="interrupted"):
            train(worker)
        assert idle.commit(LARGE).used


def test_log_lines_wait_behind_an_update_and_are_dropped_only_if_nobody_reads():
    async def story():
        trainer = types.SimpleNamespace(
            sent_bytes=1, unsent_bytes=1 << 30, send=(sent := []).append
        )
        handler, line = _LogToTrainer(trainer), logging.makeLogRecord({"msg": "x" * 100_000})
        for _ in range(50):
            handler.emit(line)
        await asyncio.sleep(0)
        assert len(sent) == 11
        trainer.sent_bytes += 1
        handler.emit(line)
        await asyncio.sleep(0)
        assert len(sent) == 12

    asyncio.run(story())


WITH_A_STUBBORN_TASK = """
import asyncio, contextlib
from swarmfill.worker.sidecar import process, relay

async def stubborn(*_):
    while True:
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(60)

relay.Relay._watch = stubborn
process.main()
"""


def test_a_sidecar_ends_although_a_task_swallows_its_cancellation(found, monkeypatch):
    started, popen = [], subprocess.Popen

    def spawn(command, **options):
        started.append(popen([*command[:2], "-c", WITH_A_STUBBORN_TASK, *command[3:]], **options))
        return started[-1]

    monkeypatch.setattr(subprocess, "Popen", spawn)
    worker, _ = found()
    worker.close()  # It would kill one that stays, as a dead trainer cannot.
    assert [each.returncode for each in started] == [0]


def test_an_interrupt_ends_a_whole_pull(keys):
    def config(name, **settings):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", **settings)

    def interrupt(progress):
        reports.append(progress)
        joiner.sidecar.interrupt()

    state, reports = {"w": np.random.default_rng(0).random(1 << 20)}, []
    with swarmfill.found(state, id, config("a")) as founder:
        blank = Tree({"w": np.zeros_like(state["w"])})
        joiner = Engine(blank, id, config("b", neighbors=[founder.address]), interrupt)
        with pytest.raises(swarmfill.WorkerClosed, match="interrupted"):
            joiner.run(joiner.life.join())
    assert len(reports) == 1


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM])
def test_a_schedulers_notice_to_the_whole_job_is_the_trainers_alone(found, number):
    worker, sidecar = found()
    with worker:
        sidecar.send_signal(number)
        assert worker.commit(LARGE).used


FOUNDER = """
import sys, swarmfill
from swarmfill.worker.sidecar import launcher

real = launcher.subprocess.Popen
launcher.subprocess.Popen = lambda words, **rest: real(
    [*words[:2], "-c", sys.argv[3], *words[3:]], **rest
)
worker = swarmfill.found({}, id, swarmfill.Config(credentials=sys.argv[1], listen=sys.argv[2]))
print(flush=True)
input()
"""
SLOW_TO_LEAVE = """
import os, time
from swarmfill.worker.sidecar import process, relay

def submit(self, command, real=relay.GroupService.submit):
    time.sleep(3 * (command == relay.events.Leave()))
    real(self, command)

relay.GroupService.submit = submit
process.main()
"""


def test_a_trainer_that_is_restarted_at_once_waits_for_its_port(keys):
    address = free_address()
    config = swarmfill.Config(credentials=keys["a"], listen=address)
    line = [sys.executable, "-c", FOUNDER, str(keys["a"]), address, SLOW_TO_LEAVE]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as first:
        assert first.stdout.readline()
        with pytest.raises(swarmfill.AddressUnavailable):  # A live worker is not waited for.
            swarmfill.found({}, id, config)
        first.kill()
    with swarmfill.found({}, id, config) as worker:
        assert worker.commit(np.ones(4)).used
