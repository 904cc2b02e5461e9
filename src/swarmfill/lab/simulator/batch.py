"""Plays many seeds on many cores."""

from __future__ import annotations

import multiprocessing
import signal
from collections.abc import Iterator
from typing import NamedTuple

from swarmfill.lab.simulator import story
from swarmfill.lab.simulator.truth import Excuse
from swarmfill.lab.simulator.violation import Violation


class Outcome(NamedTuple):
    seed: int
    failure: str | None
    simulated_s: float = 0.0
    steps: int = 0
    had_wrong_state: bool = False
    excuse: Excuse | None = None
    """Why a wrong state was let pass: the first time in silence, or else the first time."""


def outcome(seed: int) -> Outcome:
    try:
        world = story.play(seed)
    except Violation as violation:
        return Outcome(seed, str(violation))
    except Exception as error:
        return Outcome(seed, f"a worker crashed: {error!r}")
    checker = world.checker
    excuse = min(checker.truth.excuses, key=lambda each: each.is_told, default=None)
    was_wrong = checker.flipped or bool(excuse)
    return Outcome(seed, None, world.timeline.now, len(checker.step_times), was_wrong, excuse)


def outcomes(seeds: range, processes: int) -> Iterator[Outcome]:
    """In the order of the seeds, whatever the number of processes."""
    if processes == 1 or len(seeds) == 1:
        yield from map(outcome, seeds)
        return
    context = multiprocessing.get_context("fork")
    with context.Pool(processes, signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
        yield from pool.imap(outcome, seeds, chunksize=1 + min(15, len(seeds) // processes // 8))
