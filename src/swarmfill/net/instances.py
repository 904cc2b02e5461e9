"""Each worker that starts from a pool's secret is an instance, with a name and a key of its own.

They exist only in its memory, so no image or volume can copy one, and none leaves anything behind.
"""

from __future__ import annotations

import os
import threading
from pathlib import Path

import msgspec

from swarmfill import shortage

POOL_FILE, POOL_KEY_FILE = "pool.pem", "pool.key"


class Instance(msgspec.Struct, frozen=True):
    id: str
    pool_pem: bytes
    """The pool's certificate that it was made from."""
    chain: bytes
    key: bytes

    def __repr__(self) -> str:
        return f"Instance({self.id})"


_lock = threading.Lock()
_next_ids: dict[Path, str] = {}
"""By pool, the id of this process's next worker. It prepares and asks around under that name."""
_last_made: dict[Path, Instance] = {}


def next_id(folder: Path, is_taken: bool) -> str:
    with _lock:
        drawn = _next_ids.pop(folder, None) or os.urandom(8).hex()
        if not is_taken:
            _next_ids[folder] = drawn
        return drawn


def make(folder: Path, instance_id: str) -> Instance:
    """Raises `CredentialsError` or `OSError`."""

    def sign() -> Instance:
        from swarmfill.net import signing  # Slow to import, so a sidecar is given its instance.

        pool_pem = (folder / POOL_FILE).read_bytes()
        made, paths = _last_made.get(folder), (folder / POOL_FILE, folder / POOL_KEY_FILE)
        if not made or (made.id, made.pool_pem) != (instance_id, pool_pem):
            made = Instance(instance_id, pool_pem, *signing.delegate(*paths, pool_pem, instance_id))
        _last_made[folder] = made
        return made

    return shortage.patiently(sign)


def _forget() -> None:
    global _lock
    _lock = threading.Lock()
    _next_ids.clear()


os.register_at_fork(after_in_child=_forget)
