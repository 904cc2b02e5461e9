"""The process that `swarmfill tune` leaves behind, since a copy of the routes can go stale.

There is one for each port and network namespace. It ends once the port is no longer tuned.
"""

from __future__ import annotations

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from swarmfill.net import routes, tuning

_ALONE_EVERY_S = 5.0


def start(port: int, seen: str) -> None:
    argv = [sys.executable, "-P", "-m", __name__, str(port), seen]
    nowhere = subprocess.DEVNULL
    subprocess.Popen(
        argv, stdin=nowhere, stdout=nowhere, stderr=nowhere, cwd="/", start_new_session=True
    )


def exit_on_signals() -> None:
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: sys.exit(0))


def _run(port: int, seen: str) -> None:
    with socket.socket(socket.AF_UNIX) as token:
        with routes.locked():
            try:
                token.bind(f"\0swarmfill-tune-{port}")  # Each network namespace has its own names.
            except OSError:
                return
        exit_on_signals()
        try:
            while True:
                _follow(port, seen)
                with routes.locked():  # A later `tune` may have left its port to this process.
                    if not tuning.is_tuned(port):
                        token.close()
                        return
        except BaseException:
            routes.undo(port)  # A copy that nobody keeps up is worse than none.
            raise


def _follow(port: int, seen: str) -> None:
    """Until the port is not tuned. It exits rather than keep a namespace alive."""
    looked_at = time.monotonic()
    with contextlib.closing(routes.follow(port, seen)) as looks:
        for _ in looks:
            if time.monotonic() - looked_at > _ALONE_EVERY_S:
                looked_at = time.monotonic()
                pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
                if not any(_uses_namespace(pid) and not _follows(pid) for pid in pids):
                    sys.exit(0)


def _uses_namespace(pid: int) -> bool:
    """It runs in this network namespace, or has a name for it."""
    with contextlib.suppress(OSError):
        # Unlike its link to the namespace, anybody may look at these files.
        if Path(f"/proc/{pid}/net/dev").samefile("/proc/self/net/dev"):
            return True
        return os.readlink(routes.NAMESPACE).encode() in Path(f"/proc/{pid}/mountinfo").read_bytes()
    return False


def _follows(pid: int) -> bool:
    """It is a follower, or a follower's `ip`."""
    with contextlib.suppress(OSError):
        words = Path(f"/proc/{os.getsid(pid)}/cmdline").read_bytes().split(b"\0")
        return b"swarmfill.net.follower" in words
    return False


if __name__ == "__main__":
    _run(int(sys.argv[1]), sys.argv[2])
