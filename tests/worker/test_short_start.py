"""A worker that starts during a shortage of descriptors waits for its end. The limit is real."""

import errno
import socket
import subprocess
import sys

import numpy as np
import pytest

import swarmfill
from swarmfill.net.advertising import advertised
from swarmfill.net.authority import throwaway_run

PROGRAM = """
import logging, resource, sys
import numpy as np
from swarmfill import Config, standby

class Lift(logging.Handler):
    def emit(self, record):
        resource.setrlimit(resource.RLIMIT_NOFILE, usual)
        print("waited")

keys, neighbor, limit = sys.argv[1:]
usual, state = resource.getrlimit(resource.RLIMIT_NOFILE), {"w": np.zeros(8)}
config = Config(credentials=keys, listen="127.0.0.1:0", neighbors=[neighbor])
logging.getLogger("swarmfill.shortage").addHandler(Lift())
resource.setrlimit(resource.RLIMIT_NOFILE, (int(limit), usual[1]))
with standby(state, id, config):
    print(state["w"].sum())
"""


@pytest.mark.parametrize("limit", [3, 7, 15, 19])
def test_a_join_waits_for_descriptors(tmp_path, limit):
    """These limits meet the credentials, the sidecar's pipes, its process and the event loop."""
    keys = throwaway_run(tmp_path, ["a", "b"])
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    with swarmfill.found({"w": np.ones(8)}, id, config) as founder:
        line = [sys.executable, "-B", "-c", PROGRAM, keys["b"], founder.address, str(limit)]
        said = subprocess.run(line, stdout=subprocess.PIPE, text=True, timeout=90, check=True)
    assert said.stdout.split() == ["waited", "8.0"]


@pytest.mark.parametrize("limit", [4, 5, 6])
def test_a_tools_first_event_loop_waits_for_them_too(limit):
    """With so few, libuv gets its first descriptor, and not the pipe without which it aborts."""
    program = "from swarmfill.transfer.background import Background" + PROGRAM.split("with ")[0]
    line = [
        sys.executable,
        "-B",
        "-c",
        f"{program}Background('pull').close()",
        ".",
        "a:1",
        f"{limit}",
    ]
    said = subprocess.run(line, stdout=subprocess.PIPE, text=True, timeout=90, check=True)
    assert said.stdout.split() == ["waited"]


SUDDEN = """
import contextlib, itertools, os, resource, sys, threading
import numpy as np
from swarmfill import Config, standby

def give_back():
    while taken:
        os.close(taken.pop())

def take_all(frame, event, called):
    name = called.__name__ if event == "c_call" else frame.f_code.co_name
    if name == at and event.endswith("call") and next(calls) == int(number):
        print("short")
        with contextlib.suppress(OSError):
            while True:
                taken.append(os.open(os.devnull, os.O_RDONLY))
        threading.Timer(0.5, give_back).start()

keys, neighbor, at, number = sys.argv[1:]
taken, calls, state = [], itertools.count(), {"w": np.zeros(8)}
config = Config(credentials=keys, listen="127.0.0.1:0", neighbors=[neighbor])
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
threading.setprofile(take_all)
sys.setprofile(take_all)
with standby(state, id, config):
    print(state["w"].sum())
"""


@pytest.mark.parametrize(
    ("at", "number"),
    [
        *((each, 0) for each in ("open_standard_streams", "new_socket", "dup", "pipe", "_spawn")),
        *(("socket_pair", each) for each in range(4)),
    ],
)
def test_and_for_a_shortage_that_begins_within_its_start(tmp_path, at, number):
    keys = throwaway_run(tmp_path, ["a", "b"])
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    with swarmfill.found({"w": np.ones(8)}, id, config) as founder:
        line = [sys.executable, "-B", "-c", SUDDEN, keys["b"], founder.address, at, str(number)]
        said = subprocess.run(line, stdout=subprocess.PIPE, text=True, timeout=90, check=True)
    assert said.stdout.split() == ["short", "8.0"]


def test_a_shortage_does_not_change_the_advertised_address(monkeypatch):
    def fail(*_, **__):
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(socket, "gethostname", lambda: "127.0.0.1")
    monkeypatch.setattr(socket, "socket", fail)
    with pytest.raises(OSError, match="Too many"):
        advertised("0.0.0.0:0", 7000)
