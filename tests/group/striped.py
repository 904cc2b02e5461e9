"""Five services that sum in stripes, on real streams."""

import asyncio

import numpy as np
import uvloop
from msgspec.structs import replace

from swarmfill.group import events
from swarmfill.group.events import MAX_DEPOSITS, Deposit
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


def deposit_ahead(worker, guess, count=13):
    """With each gradient it deposits the next, with the values that it would `guess`, or none."""
    submit, held, tickets = worker.service.submit, {}, {}

    def put(step, value):
        for slot in range(count * step, count * step + count):
            # Not all of 13 fit beside the present step's, and then no owner begins ahead.
            if held.get(slot) != value and (
                value is None or len(held) < MAX_DEPOSITS or slot in held
            ):
                values = b"" if value is None else np.full(VALUES // count, value, "f").tobytes()
                held.pop(slot, None)
                held.update({} if value is None else {slot: value})
                tickets[slot] = max(tickets.values(), default=0) + 1
                submit(Deposit(slot, worker.number, values, ticket=tickets[slot]))

    def drawn(command):
        if not isinstance(command, events.Contribute):
            return submit(command)
        for step in {slot // count for slot in held} - {command.step}:
            put(step, None)
        put(command.step, worker.number)
        slots = events.Slots(count * command.step, count, 4 * VALUES // count)
        named = tuple(tickets[slot] for slot in slots.numbers)
        submit(replace(command, payload=b"", slots=slots, tickets=named, period_s=1.0))
        return put(command.step + 1, guess(command.step + 1))

    worker.service.submit = drawn
