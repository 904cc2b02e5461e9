"""Rendezvous hashing: workers rank themselves for each piece of work, with no message."""

import xxhash


def priority(worker: str, piece: int) -> int:
    """The piece goes to the highest. When a worker comes or goes, only its own pieces move."""
    return xxhash.xxh3_64_intdigest(worker.encode(), piece)


def affinity(one: str, other: str) -> int:
    """It is the same both ways, so two workers that each choose the highest tend to agree."""
    return priority(" ".join(sorted((one, other))), 0)
