"""A trainer's forked children neither suffer from what they inherit, nor hold or harm it."""

import concurrent.futures
import contextlib
import gc
import mmap
import os
import random
import signal
import socket
import ssl
import stat
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import pytest

from swarmfill.errors import WorkerClosed
from swarmfill.net import forks, listener
from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.shared import receive, share
from swarmfill.worker.sidecar import pipe
from tests.transfer.rig import blank, make_state, same
from tests.transfer.streams import Port, carry, counters, ship, wait_until

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")

CONTENT = random.Random(1).randbytes(1_000_000)
STATE = make_state(5)


@pytest.fixture(autouse=True)
def others_garbage_frozen():
    """A child collects only what the test has made. torchft's objects, for one, crash it."""
    gc.collect()
    gc.freeze()


def in_child(work):
    """Fails if the work raises, crashes or hangs."""
    if not (pid := os.fork()):
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(20)
            work()
            os._exit(0)
        except BaseException:
            os.write(2, traceback.format_exc().encode())
            os._exit(1)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 0


def descriptors():
    """What each of this process's descriptors is of."""
    found = set()
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            found.add(os.readlink(path))
    return found


def connections():
    """The TCP sockets among them."""
    found = set()
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.getxattr(path, "system.sockprotoname") == b"TCP\0":
                found.add(os.readlink(path))
    return found


@pytest.fixture
def shared():
    """Both ends' mappings of one piece of shared memory."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, theirs:
        return [share(ours, ipc.Withdrawn(), 8 << 20, b"tail"), receive(theirs)[1]]


def test_a_child_that_frees_shared_memory_keeps_its_own(shared):
    def allocate_and_free():
        own = [mmap.mmap(-1, len(shared[0])) for _ in range(64)]
        shared.clear()
        for memory in own:
            memory[0] = memory[-1] = 1

    in_child(allocate_and_free)
    shared[0][0] = 7
    assert (shared[1][0], shared[1][-4:]) == (7, b"tail")


def test_a_child_keeps_no_snapshot_alive(shared):
    def holds_one():
        return "memfd:swarmfill" in Path("/proc/self/maps").read_text() + str(descriptors())

    def check():
        assert not holds_one()

    assert holds_one()
    in_child(check)


def test_a_child_that_stops_and_frees_streams_leaves_the_parents_flowing():
    def misuse():
        with pytest.raises(RuntimeError, match="forked child"):
            ship(ends[0], CONTENT)
        with pytest.raises(RuntimeError, match="forked child"):
            ends[1].dial("127.0.0.1", "1", 0)
        while ends:
            ends.pop().stop()

    with Port() as port:
        ends = list(port.connect(4))
        wait_until(lambda: counters(ends[1]).streams == 4)
        in_child(misuse)
        assert carry(*ends, CONTENT) == CONTENT and counters(ends[1]).breaks == 0


def test_a_child_holds_none_of_the_streams_sockets():
    def check():
        assert not streams & descriptors()

    with Port() as port:
        before = connections()
        _outlet, inlet = port.connect(4)
        wait_until(lambda: counters(inlet).streams == 4)
        assert len(streams := connections() - before) == 8
        in_child(check)


def test_a_child_can_use_openssl_though_streams_were_opening_and_closing():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)

    def say_hello():
        with pytest.raises(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname="x").do_handshake()

    with Port() as port:
        for turn in range(40):
            ends = port.connect(32)
            time.sleep(0.0005 * (turn % 20))
            if turn % 2:
                ends[1].stop()
            in_child(say_hello)


def test_a_child_can_serve_and_pull_for_itself():
    def transfer():
        with Port() as own:
            assert carry(*own.connect(2), CONTENT[::-1]) == CONTENT[::-1]

    with Port() as port:
        ends = port.connect(32)
        in_child(transfer)
        assert carry(*ends, CONTENT) == CONTENT


def test_a_private_socket_is_gone_in_the_child_and_its_number_is_not_reused():
    def check():
        assert name not in descriptors()
        with open(os.devnull) as own:
            sock.close()
            assert own.read() == ""

    with forks.private(socket.socket()) as sock:
        name = os.readlink(f"/proc/self/fd/{sock.fileno()}")
        in_child(check)
        assert name in descriptors()


def test_forks_during_a_pull_cost_it_nothing(rig):
    def close_and_collect():
        with pytest.raises(WorkerClosed, match="forked child cannot use its parent's puller"):
            puller.pull(Tree(ours))
        puller.close()
        gc.collect()

    def fork(*_):
        in_child(close_and_collect)

    with rig.puller(rig.start(STATE, STATE)) as puller:
        pulled = puller.pull(Tree(ours := blank(STATE)), on_pinned=fork, on_progress=fork)
    assert same(ours, STATE) and pulled.retries == 0


def test_a_child_that_closes_a_server_leaves_the_parents_serving(rig):
    def misuse():
        with pytest.raises(WorkerClosed, match="forked child cannot use its parent's server"):
            member.publish(make_state(6))
        member.server.close()

    (member,) = rig.start(STATE)
    in_child(misuse)
    assert rig.pull(ours := blank(STATE), [member]).retries == 0 and same(ours, STATE)


def test_a_child_holds_no_port_or_link_of_a_server_or_a_puller(rig):
    def check():
        assert not ours & descriptors()

    before = connections()
    with rig.puller(rig.start(STATE)) as puller:
        puller.pull(Tree(blank(STATE)))
        assert len(ours := connections() - before) >= 3  # The port, and both ends of the link.
        in_child(check)


def test_children_of_a_joiner_and_its_donor_can_exit_in_the_ordinary_way(tmp_path):
    keys = throwaway_run(tmp_path / "run", ["a", "b"])
    program = Path(__file__).with_name("forking_trainer.py")
    subprocess.run([sys.executable, program, *keys.values()], check=True, timeout=120)


@pytest.mark.parametrize("make", [lambda: listener.reserve("127.0.0.1:0"), lambda: pipe.pair()[0]])
def test_a_socket_that_is_made_during_another_threads_fork_does_not_reach_the_child(
    make, monkeypatch
):
    """The main thread forks: a child of any other frees what libraries left in its locals."""

    def waiting_for_the_fork(sock, *arguments, **options):
        usual(sock, *arguments, **options)
        if not made.done():
            made.set_result(sock)
            forked.wait(0.3)

    def check():
        assert not stat.S_ISSOCK(os.fstat(sock.fileno()).st_mode)

    usual, made, forked = socket.socket.__init__, concurrent.futures.Future(), threading.Event()
    monkeypatch.setattr(socket.socket, "__init__", waiting_for_the_fork)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        making = pool.submit(make)
        sock = made.result(30)
        in_child(check)
        forked.set()
        making.result().close()
