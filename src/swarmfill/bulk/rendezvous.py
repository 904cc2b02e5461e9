"""Rendezvous hashing: workers rank themselves for each piece of work, with no message."""

import xxhash


def priority(worker: str, piece: int) -> int:
    """The piece goes to the highest. When a worker comes or goes, only its own pieces move."""
    return xxhash.xxh3_64_intdigest(worker.encode(), piece)
