"""A passing shortage of threads, descriptors or memory ends no worker. The limits are real."""

import asyncio
import contextlib
import os
import re
import resource
import select
import shutil
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import swarmfill
from swarmfill import shortage
from swarmfill.net import names
from swarmfill.net.authority import throwaway_run
from swarmfill.state import pages
from swarmfill.transfer import Puller
from tests.worker.users import unprivileged

pytestmark = pytest.mark.timeout(180)

PROGRAM = """
import os, resource, signal, sys, threading, time
import numpy as np, psutil
import swarmfill

keys, role, neighbor, kind, length = sys.argv[1:]
limit = getattr(resource, "RLIMIT_" + kind)
if kind == "AS":  # A real limit is there from the start.
    resource.setrlimit(limit, (min(1 << 40, resource.getrlimit(limit)[0] % (1 << 64)),) * 2)
state = {"w": np.zeros(1 << 18, np.float32)}
gradient = np.ones(int(length), np.float32)
config = swarmfill.Config(credentials=keys, listen="127.0.0.1:0", neighbors=neighbor.split())

def apply(update):
    state["w"] += update.mean[0]

def lift():  # An alarm could go to another thread than the main one, and wait for it to wake.
    limited.wait()
    time.sleep(3)
    for pid, former in formers.items():
        resource.prlimit(pid, limit, former)
    formers.clear()
    if role == "standby":
        print("lifted", flush=True)

peer = getattr(swarmfill, role)(state, apply, config)
print(peer.address, flush=True)
while role != "standby" and not os.path.exists(keys + "/../go"):
    peer.poll()
    time.sleep(0.01)
limited = threading.Event()
threading.Thread(target=lift, daemon=True).start()
processes = [psutil.Process(), *psutil.Process().children()]
least = 3 if kind == "NOFILE" else 0  # The standard streams have those three numbers.
sizes = {each.pid: each.memory_info().vms if kind == "AS" else least for each in processes}
formers = {pid: resource.prlimit(pid, limit) for pid in sizes}
signal.signal(signal.SIGUSR2, lambda *_: peer.promote())
for pid, size in sizes.items():
    resource.prlimit(pid, limit, (size, formers[pid][1]))
limited.set()
if role == "standby":
    peer = peer.wait()
said, began = False, time.monotonic()
while True:
    used = peer.commit(gradient, weight=2.0).used
    assert (state["w"][[0, -1]] == peer.step).all()
    if used and not formers and not said:
        said = print("trains", flush=True) or True
    # Well after the shortage the steps slow down, so that even a busy machine can catch up.
    time.sleep(max(0.02, (time.monotonic() - began - 5) / 100))
"""


def next_line(process):
    assert select.select([process.stdout], [], [], 90)[0], "it says nothing"
    line = process.stdout.readline().decode().strip()
    assert line, f"it has ended with status {process.wait()}"
    return line


@pytest.fixture
def start(tmp_path):
    keys, started = throwaway_run(tmp_path, ["a", "b", "c", "d"]), []

    def start(name, role, neighbor, kind, length):
        user = unprivileged(len(started)) if kind == "NPROC" else []
        given = keys[name], role, neighbor, kind, length
        line = [*user, sys.executable, "-B", "-c", PROGRAM, *map(str, given)]
        started.append(subprocess.Popen(line, stdout=subprocess.PIPE, bufsize=0))
        return started[-1], next_line(started[-1])

    start.go = (Path(keys["a"]).parent / "go").touch
    yield start
    for each in started:
        each.kill()
        each.communicate()


@pytest.mark.parametrize("length", [200_000, 2_000_000], ids=["whole", "striped"])
@pytest.mark.parametrize("kind", ["NPROC", "NOFILE", "AS"])
def test_a_shortage_on_every_member_costs_only_time(start, kind, length):
    """It comes before the first step, when most threads, modules and buffers are yet to come."""
    founder, address = start("a", "found", "", kind, length)
    members = [founder, *(start(name, "join", address, kind, length)[0] for name in "bc")]
    start.go()
    assert [next_line(each) for each in members] == ["trains"] * 3
    joiner, _ = start("d", "standby", address, "CORE", length)
    assert [each.poll() for each in (*members, joiner)] == [None] * 4


@pytest.mark.parametrize("kind", ["NPROC", "NOFILE", "AS"])
def test_a_standby_outlives_a_shortage(start, kind):
    _, address = start("a", "found", "", "CORE", 2_000_000)
    start.go()
    standby, _ = start("b", "standby", address, kind, 2_000_000)
    assert next_line(standby) == "lifted"
    standby.send_signal(signal.SIGUSR2)
    assert next_line(standby) == "trains"


LINK = """
import os, sys, psutil, resource
from swarmfill import _native
from swarmfill.net.credentials import Credentials

trust = Credentials.load(sys.argv[1]).trust
ours, theirs, payload = _native.Session(trust, False), _native.Session(trust, True), bytes(1 << 24)
while not (ours.is_established and theirs.is_established):
    ours.open(theirs.output()), theirs.open(ours.output())
_native.wait_for_memory(60.0, os.getppid())
made = [None] * 4000
resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms, int(sys.argv[3])))
os.write(1, b"limited\\n")
if sys.argv[2] == "send":
    assert theirs.open(ours.seal(payload)) == payload
else:
    for at in range(len(made)):
        made[at] = _native.Session(trust, True)
"""


@pytest.mark.parametrize("act", ["send", "accept"])
def test_a_sidecars_links_wait_for_memory_too(tmp_path, act):
    """OpenSSL and the buffer of sealed bytes do not take theirs from Python."""
    keys, usual = throwaway_run(tmp_path, ["a"])["a"], resource.getrlimit(resource.RLIMIT_AS)
    words = [sys.executable, "-c", LINK, keys, act, str(usual[1])]
    with subprocess.Popen(words, stdout=subprocess.PIPE, bufsize=0) as process:
        assert next_line(process) == "limited"
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(1)
        assert process.returncode is None, "it has not waited"
        resource.prlimit(process.pid, resource.RLIMIT_AS, usual)
        assert process.wait() == 0


def test_a_repair_that_runs_out_of_memory_is_refused_so_that_it_is_tried_again(tmp_path):
    def no_room(*_):
        raise MemoryError

    keys, state = throwaway_run(tmp_path, ["a", "b"]), {"w": np.ones(8)}
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    with (
        swarmfill.found(state, id, config) as founder,
        Puller(keys["b"], [founder.address], run=founder._engine.life.run) as puller,
    ):
        with pytest.raises(swarmfill.JoinRefused, match="short of memory"):
            puller.pull(own := {"w": np.zeros(8)}, on_pinned=no_room)
        puller.pull(own)
    assert own["w"].all()


@pytest.fixture
def founder(tmp_path):
    config = swarmfill.Config(credentials=throwaway_run(tmp_path, ["a"])["a"], listen="127.0.0.1:0")
    (tmp_path / "out").mkdir()
    with swarmfill.found({"w": np.ones(8)}, id, config) as worker:
        yield worker


@contextlib.contextmanager
def descriptors_for_a_while(spare):
    """For half a second this process can open only so many more."""
    usual = resource.getrlimit(resource.RLIMIT_NOFILE)
    free = [os.open(os.devnull, os.O_RDONLY) for _ in range(spare + 1)]
    for each in free:
        os.close(each)
    lift = threading.Timer(0.5, resource.setrlimit, [resource.RLIMIT_NOFILE, usual])
    resource.setrlimit(resource.RLIMIT_NOFILE, (free[-1], usual[1]))
    lift.start()
    try:
        yield
    finally:
        lift.join()


@pytest.mark.parametrize("spare", range(6))
def test_a_save_waits_for_descriptors(founder, tmp_path, spare):
    """Every worker saves at the same step, so an error here would end them all."""
    path = tmp_path / "out/step.safetensors"
    for _ in range(3):
        founder.save(path)
        founder.commit(np.ones(1))
    with descriptors_for_a_while(spare):
        assert founder.save(path) == path
    assert swarmfill.restore({"w": np.ones(8)}, path) == 3
    held = [swarmfill.restore({"w": np.ones(8)}, each) for each in path.parent.glob("step.*")]
    assert {*held} == {0, 1, 2, 3} and len(held) <= 5


def test_a_rescue_file_waits_for_descriptors(founder, tmp_path, monkeypatch, caplog):
    monkeypatch.setenv("TMPDIR", str(tmp_path / "out"))
    with descriptors_for_a_while(0):
        assert founder.controls.write_rescue_file("The worker is alone")
    path = Path(re.findall(r"its state is saved in (\S+)\. ", caplog.text)[0])
    assert swarmfill.restore({"w": np.ones(8)}, path) == 0
    shutil.rmtree(path.parent)


def test_a_save_does_not_wait_for_the_shortage_that_the_program_is_handling(founder, tmp_path):
    founder._engine._saver.withdraw()
    try:
        raise MemoryError
    except MemoryError:
        with pytest.raises(swarmfill.SwarmfillError, match="middle of a step"):
            founder.save(tmp_path / "out/step.safetensors")


def test_more_memory_than_the_machine_has_is_not_waited_for():
    with pytest.raises(OSError, match="Cannot allocate memory"):
        pages.zeroed(1 << 60)


@pytest.fixture
def no_threads(monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse)
        yield patch


def test_a_pool_does_each_job_once_whether_or_not_it_has_threads(no_threads):
    done = []
    with shortage.Pool(1) as pool:
        assert pool.submit(done.append, 1).done()
        assert isinstance(pool.submit(divmod, 1, 0).exception(), ZeroDivisionError)
        no_threads.undo()
        assert pool.submit(threading.current_thread).result() is not threading.current_thread()
    assert done == [1]


def test_a_lookup_with_no_thread_fails_like_a_silent_name_server(no_threads):
    with pytest.raises(socket.gaierror) as raised:
        asyncio.run(names.resolve("localhost", 54321))
    assert raised.value.errno == socket.EAI_AGAIN
    no_threads.undo()
    assert asyncio.run(names.resolve("localhost", 54321))


def test_a_lasting_shortage_is_logged_and_then_raised(no_threads, monkeypatch, caplog):
    monkeypatch.setattr(shortage, "PATIENCE_S", 1.2)
    with pytest.raises(RuntimeError, match="can't start new thread"):
        shortage.start(threading.Thread())
    assert caplog.text.count("short of threads") == 1
