"""Looks at a place's current checkpoint, for a writer that may have nothing to add to it."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from pathlib import Path

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.bucket.catalog import Catalog, current
from swarmfill.checkpoint.bucket.client import Bucket
from swarmfill.checkpoint.locations import Location
from swarmfill.errors import StorageFailed


def whole_if(
    place: Location,
    is_wanted: Callable[[form.Contents], bool],
    on_piece: Callable[[], object] = bool,
) -> form.Contents | None:
    """None unless it is wanted and whole. A file is read through only if it is wanted."""
    with contextlib.suppress(OSError, ValueError, StorageFailed):
        if isinstance(place, Path):
            contents = form.read(file := form.Stored(place))
            return contents if is_wanted(contents) and form.intact(file, on_piece) else None
        with Bucket(place) as bucket:
            (catalog := Catalog(bucket)).refresh()
            found = current(catalog.checkpoints)
            return found.contents if found and is_wanted(found.contents) and found.whole else None
    return None
