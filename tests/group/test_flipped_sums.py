"""A bit that flips in a sum reaches no state."""

import functools
import types

import numpy as np
import pytest
import uvloop

from swarmfill.group import events
from swarmfill.group.allreduce import sums
from swarmfill.group.io import exchanger
from tests.group import rig

TOTAL = 1 + 4 + 9


def flip_in_a_tree(monkeypatch, flip):
    added = sums._added
    monkeypatch.setattr(sums, "_added", lambda *pair: flip(added(*pair)))


def flip_in_an_owner(monkeypatch, flip):
    ship = exchanger.SumJob.ship

    def shipped(job, *limits, **named):
        for stripe, _, own in job.circuit._ships:
            start, stop, parent, *_ = job.exchange.duties[stripe]
            if job.exchange.me.name == "w2" and not (own or parent):
                flip(job.update[start:stop])
        return ship(job, *limits, **named)

    monkeypatch.setattr(exchanger.SumJob, "ship", shipped)


@pytest.mark.parametrize("value", [np.nan, 3e36])
@pytest.mark.parametrize(
    ("spoil", "striped_bytes"), [(flip_in_a_tree, events.STRIPED_BYTES), (flip_in_an_owner, 4)]
)
def test_a_sum_that_its_gradients_cannot_have_given_is_left_out(
    tmp_path, monkeypatch, caplog, spoil, striped_bytes, value
):
    pending = []

    def flip(total):
        if pending:
            np.frombuffer(total, np.float32)[0] = pending.pop()
        return total

    async def play():
        group = rig.Group(tmp_path, values=100_000)
        workers = await group.found(3, striped_bytes=striped_bytes)
        pending.append(value)
        await group.until(lambda: not pending)
        await group.train(workers)
        await group.train(workers)
        for worker in workers:
            worker.kill()
        return [each for worker in workers for each in worker.steps.values()]

    measured = functools.partial(events.Contribute, peak=3.0, root=b"alike")
    monkeypatch.setattr(
        rig, "events", types.SimpleNamespace(**vars(events) | {"Contribute": measured})
    )
    spoil(monkeypatch, flip)
    totals = [np.frombuffer(each.payload, np.float32) for each in uvloop.run(play())]
    assert all((each <= TOTAL).all() for each in totals)
    assert "cannot have given" in caplog.text
