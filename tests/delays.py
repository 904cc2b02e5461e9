"""A pytest plugin that finds races: `pytest -p tests.delays --repeat 20 FILE`.

It sleeps at random lines of the tests and the package, as a thread does that has lost its core.
A tracer keeps deleted locals alive, so a test that waits for an object's release may fail under it.
"""

import collections
import random
import sys
import threading
import time
from pathlib import Path

import pytest

import swarmfill

DELAYS_S = 0.01, 0.02, 0.05, 0.1, 0.3
FOLDERS = {
    str(Path(__file__).parent): (0.15, 300),
    str(Path(swarmfill.__file__).parent): (0.002, 4),
}
"""The chance that a thread sleeps when it first reaches a line there, and how many calls of each
function are traced. Hot code therefore keeps its speed."""


def tracer():
    dice, calls, seen, sleep = random.Random(), collections.Counter(), set(), time.sleep

    def on_call(frame, *_):
        code = frame.f_code
        found = (each for folder, each in FOLDERS.items() if code.co_filename.startswith(folder))
        chance, most_calls = next(found, (0, 0))

        def on_line(frame, *_):
            place = id(code), frame.f_lineno, threading.get_ident()
            if place not in seen and dice.random() < chance:
                sleep(dice.choice(DELAYS_S))
                _ = frame.f_locals  # Or Python 3.11 undoes other threads' writes to its closures.
            seen.add(place)
            return on_line

        calls[id(code)] += 1
        return on_line if calls[id(code)] <= most_calls else None

    return on_call


def pytest_addoption(parser):
    parser.addoption("--repeat", type=int, default=1, help="how often each test runs")


def pytest_generate_tests(metafunc):
    metafunc.fixturenames.append("repetition")
    metafunc.parametrize("repetition", range(metafunc.config.getoption("repeat")))


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call():
    threading.settrace(on_call := tracer())
    sys.settrace(on_call)
    try:
        return (yield)
    finally:
        sys.settrace(None)
        threading.settrace(None)
