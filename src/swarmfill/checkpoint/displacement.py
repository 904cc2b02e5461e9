"""Finds a later step whose place a `pull` of release 0.6.0 has given to an earlier one.

That took a run whose descent it was not told for a fresh one, which gave up the run's real line.
"""

from __future__ import annotations

import contextlib
from pathlib import Path

from swarmfill.checkpoint.copies import Copy, named
from swarmfill.checkpoint.ranking import Checkpoint


def was_displaced(later: Checkpoint, current: Checkpoint) -> bool:
    ours, theirs = later.contents, current.contents
    is_invented = not theirs.descent.line and ours.descent.line in theirs.descent.given_up
    is_further = is_invented and ours.run == theirs.run and ours.step > theirs.step
    return is_further and not (later.doubted or later.spoiled(current)) and later.whole


def displaced(target: Path) -> Path | None:
    """The furthest such file beside `target`."""
    with contextlib.suppress(OSError):
        current = Copy.at(target)
        if current and current.contents.descent.given_up and not current.contents.descent.line:
            by_step = sorted(named(target), key=lambda each: -each[1].contents.step)
            return next((path for path, each in by_step if was_displaced(each, current)), None)
    return None
