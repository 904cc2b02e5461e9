"""How the program has ended, as far as a function that runs at its exit can tell."""

from __future__ import annotations

import dis
import sys
import threading
from types import FrameType


def _outermost_frame() -> FrameType | None:
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame and frame.f_back:
        frame = frame.f_back
    return frame


_program = _outermost_frame()


def _is_exiting() -> bool:
    return not threading.main_thread().is_alive() and not hasattr(sys, "ps1")


def uncaught() -> BaseException | None:
    """The exception that has ended the program, if it is exiting. It is never a `SystemExit`."""
    return getattr(sys, "last_value", None) if _is_exiting() else None


def is_undecided() -> bool:
    """Whether a `SystemExit` has ended the program. Python does not tell its status."""
    if not (_program and _is_exiting()) or uncaught():
        return False
    return not dis.opname[_program.f_code.co_code[_program.f_lasti]].startswith("RETURN")
