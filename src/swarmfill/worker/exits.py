"""How the program has ended, as far as a function that runs at its exit can tell."""

from __future__ import annotations

import dis
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable, Iterator
from multiprocessing.process import BaseProcess
from types import FrameType

from swarmfill.state import collector


def _frames() -> Iterator[FrameType]:
    """The main thread's, from the innermost."""
    with collector.paused():  # Python 3.11 deadlocks if this call collects a `threading.local`.
        frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame:
        yield frame
        frame = frame.f_back


_program = next(reversed([*_frames()]), None)
_children: dict[int, FrameType] = {}
"""By its process, the frame in which a child of `multiprocessing` calls its function."""


def _child_status() -> int | None:
    """None in any other process, and until that function has ended."""
    frame = _children.get(os.getpid())
    return frame.f_locals.get("exitcode") if frame else None


def _is_exiting() -> bool:
    return not threading.main_thread().is_alive() and not hasattr(sys, "ps1")


def uncaught() -> BaseException | None:
    """The exception that has ended the program, if it is exiting.

    It is a `SystemExit` only in a child of `multiprocessing`, for whatever has made that fail.
    """
    if (status := _child_status()) is not None:
        return SystemExit(status) if status else None
    return getattr(sys, "last_value", None) if _is_exiting() else None


def is_undecided() -> bool:
    """Whether a `SystemExit` has ended the program. Python does not tell its status."""
    if not (_program and _is_exiting()) or uncaught() or _child_status() is not None:
        return False
    return not dis.opname[_program.f_code.co_code[_program.f_lasti]].startswith("RETURN")


def watch_child(at_exit: Callable[[], object]) -> None:
    """Has a child of `multiprocessing` run `at_exit`, since a forked one runs no `atexit`."""
    if os.getpid() not in _children:
        bootstrap = BaseProcess._bootstrap.__code__  # type: ignore[attr-defined]
        if frame := next((each for each in _frames() if each.f_code is bootstrap), None):
            _children[os.getpid()] = frame
            multiprocessing.util.Finalize(None, _end_child, (at_exit,), exitpriority=100)


def _end_child(at_exit: Callable[[], object]) -> None:
    def after_the_others() -> None:
        me = threading.current_thread()
        while busy := {t for t in threading.enumerate() if t.is_alive() and not t.daemon} - {me}:
            busy.pop().join()
        at_exit()

    if threading.main_thread().is_alive():  # Older Pythons finalize before they have the status.
        threading.Thread(target=after_the_others, name="swarmfill-exit", daemon=False).start()
    else:
        at_exit()
