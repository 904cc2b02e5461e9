"""Five services that sum in stripes, on real streams."""

import asyncio

import numpy as np
import uvloop

from tests.group.rig import Group

VALUES = 300_001


def check(workers):
    """Each worker gives its number, weighted by its number."""
    for stepped in (each for worker in workers for each in worker.steps.values()):
        numbers = [int(name[1:]) for name in stepped.contributors]
        expected = np.full(VALUES * bool(numbers), sum(n * n for n in numbers), np.float32)
        assert stepped.weight == sum(numbers) and stepped.payload == expected.tobytes()


def play(tmp_path, story):
    async def main():
        group = Group(tmp_path, VALUES)
        workers = await group.found(5, striped_bytes=1 << 20)
        try:
            await story(group, workers)
        finally:
            for worker in workers:
                worker.kill()
            await asyncio.sleep(0)
        check(workers)

    uvloop.run(main())
