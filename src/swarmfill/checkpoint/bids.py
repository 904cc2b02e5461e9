"""Makes a rename depend on which file has the name, so that a writer may freeze at any point.

A writer gives its draft the name of a bid, takes that kind of name from all other drafts, looks at
the checkpoint once more, and renames its bid. Of two that have seen the same checkpoint, the one
that bid later has withdrawn the other's bid, whose rename therefore fails.
"""

from __future__ import annotations

import contextlib
import glob
import os
from collections.abc import Iterator
from pathlib import Path

OWN_PATTERN, SUFFIX = f".partial.{'[0-9a-f]' * 12}", ".bid"


class Overtaken(Exception):
    """Another writer may have replaced the file that this one has compared its own with."""


def own_draft(target: Path) -> Path:
    return target.with_name(f"{target.name}.partial.{os.urandom(6).hex()}")


class Bidder:
    def __init__(self, draft: Path, target: Path) -> None:
        self._target = target
        self.draft = draft
        """Each bid that fails leaves it under a new name."""

    @contextlib.contextmanager
    def bid(self) -> Iterator[Path]:
        own, folder = own_draft(self._target), self._target.parent
        self.draft = self.draft.replace(f"{own}{SUFFIX}")
        try:
            for other in folder.glob(f"{glob.escape(self._target.name)}{OWN_PATTERN}{SUFFIX}"):
                if other != self.draft:
                    # A folder that guards another user's bid also guards this writer's file.
                    with contextlib.suppress(FileNotFoundError, PermissionError):
                        other.replace(other.with_suffix(""))
            yield self.draft
        except FileNotFoundError:
            if own.exists():
                raise Overtaken from None
            raise
        finally:
            with contextlib.suppress(FileNotFoundError):
                self.draft.replace(own)
            self.draft = own
