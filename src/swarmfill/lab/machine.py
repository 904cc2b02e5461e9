"""The machine under the lab: its limits, and a folder that does not outlive the lab."""

from __future__ import annotations

import contextlib
import resource
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from swarmfill.headroom import free_memory_bytes

__all__ = ["allow_many_files", "free_memory_bytes", "scratch_folder"]


def allow_many_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


@contextlib.contextmanager
def scratch_folder() -> Iterator[Path]:
    """A shell waits on a pipe to remove it, which works even if this process is killed."""
    folder = tempfile.mkdtemp(prefix="swarmfill-lab-")
    script = 'trap "" HUP INT TERM; read line; rm -rf "$0"'
    try:
        with subprocess.Popen(
            ["/bin/sh", "-c", script, folder], stdin=subprocess.PIPE, start_new_session=True
        ):
            yield Path(folder)
    finally:
        shutil.rmtree(folder, ignore_errors=True)
