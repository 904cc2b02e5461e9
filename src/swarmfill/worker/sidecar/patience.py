"""Makes every allocation and every late import in a sidecar wait out a shortage.

Either can happen in the middle of a vote, where an exception would have to end the sidecar.
"""

from __future__ import annotations

import builtins
import os
from typing import Any

from swarmfill import _native, shortage

_usual_import = builtins.__import__


def install(patience_s: float, trainer_pid: int) -> None:
    """Call it on the event loop's thread, which stops waiting once the trainer is gone."""
    shortage.PATIENCE_S = patience_s
    shortage.give_up_when(lambda: os.getppid() != trainer_pid)
    _native.wait_for_memory(patience_s, trainer_pid)
    builtins.__import__ = _patient_import


def _patient_import(*arguments: Any, **options: Any) -> Any:
    """Only the innermost statement is tried again, since numpy cannot be imported a second time
    once its own import has failed halfway."""
    return shortage.patiently(lambda: _usual_import(*arguments, **options))
