"""Makes every allocation and every late import in a sidecar wait out a shortage.

Either can happen in the middle of a vote, where an exception would have to end the sidecar.
"""

from __future__ import annotations

import builtins
import os
import threading
import time
from typing import Any

from swarmfill import _native, shortage

ORPHAN_S = 60.0
"""How long a sidecar may take to leave the group after its trainer's death."""
_usual_import = builtins.__import__


def install(patience_s: float, trainer_pid: int) -> None:
    """Makes this process wait out shortages, for as long as its trainer lives."""
    shortage.PATIENCE_S = patience_s
    shortage.all_give_up_when(lambda: os.getppid() != trainer_pid)
    _native.wait_for_memory(patience_s, trainer_pid)
    builtins.__import__ = _patient_import
    shortage.try_start(threading.Thread(target=_end_as_orphan, args=[trainer_pid], daemon=True))


def _end_as_orphan(trainer_pid: int) -> None:
    """Exits a while after the trainer's death, or a stuck event loop would keep the port."""
    while os.getppid() == trainer_pid:
        time.sleep(1.0)
    time.sleep(ORPHAN_S)
    os._exit(1)


def _patient_import(*arguments: Any, **options: Any) -> Any:
    """Only the innermost statement is tried again, since numpy cannot be imported a second time
    once its own import has failed halfway."""
    return shortage.patiently(lambda: _usual_import(*arguments, **options))
