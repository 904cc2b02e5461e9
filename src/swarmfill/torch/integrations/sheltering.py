"""Keeps the program's saving code from deleting hidden folders that lie in its checkpoint's.

They lie there if that is a mount point. Code that clears it would take the spare copy with it.
"""

from __future__ import annotations

import contextlib
import functools
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

from swarmfill.torch.integrations.folders import HIDDEN


@contextlib.contextmanager
def sheltering(folder: Path) -> Iterator[None]:
    """Meanwhile, Python's ways to delete a file or a folder pass over those hidden folders."""
    kept = [each for each in folder.resolve().glob(f"{HIDDEN}*") if each.is_dir()]

    def unless_kept(delete: Callable[..., None], path: Any, **options: Any) -> None:
        place = Path(os.fsdecode(path))
        if (descriptor := options.get("dir_fd")) is not None:
            place = Path(f"/proc/self/fd/{descriptor}", place)
        place = Path(os.path.realpath(place.parent), place.name)
        if not any(map(place.is_relative_to, kept)):
            delete(path, **options)

    names = "unlink", "remove", "rmdir"
    guards: dict[str, Any] = {n: functools.partial(unless_kept, getattr(os, n)) for n in names}
    try:
        with mock.patch.multiple(os, **guards):
            yield
    finally:
        kept.clear()  # A module that was imported meanwhile may have kept one of the guards.
