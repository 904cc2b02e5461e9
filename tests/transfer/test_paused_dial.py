"""Stopping and continuing a process interrupts its socket calls, whatever signals it blocks."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import psutil

from swarmfill.net.link import Service
from tests.transfer.streams import wait_until

DIALER = """
import sys
from swarmfill import _native

inlet = _native.Inlet(bytes(_native.KEY_BYTES))
inlet.dial("127.0.0.1", sys.argv[1], 1)
print(flush=True)
sys.stdin.read()
"""


def is_dialing(pid):
    """Whether it has sent its SYN, and all of its threads are asleep."""
    stats = Path(f"/proc/{pid}/task").glob("*/stat")
    states = (each.read_text().rpartition(") ")[2][0] for each in stats)
    return psutil.Process(pid).net_connections() and set(states) == {"S"}


def test_a_stream_that_is_paused_while_it_connects_goes_on():
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
        listener.settimeout(30)
        # This fills the listener's queue, so the dialer's SYN goes unanswered.
        stack.enter_context(socket.create_connection(listener.getsockname()))
        argv = [sys.executable, "-c", DIALER, str(listener.getsockname()[1])]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        dialer = stack.enter_context(subprocess.Popen(argv, **pipes))
        stack.callback(dialer.kill)
        dialer.stdout.readline()
        wait_until(lambda: is_dialing(dialer.pid))
        dialer.send_signal(signal.SIGSTOP)
        os.waitpid(dialer.pid, os.WUNTRACED | os.WCONTINUED)
        dialer.send_signal(signal.SIGCONT)

        listener.accept()[0].close()
        stream = stack.enter_context(listener.accept()[0])
        assert stream.recv(len(Service.BULK), socket.MSG_WAITALL) == Service.BULK
