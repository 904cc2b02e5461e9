"""A sound batch that takes so long that its trainer seems to hang, and a member that lags."""

import itertools
import time

import pytest
import torch

from swarmfill import Sampler, Update
from swarmfill.data import spans
from swarmfill.data.spans import Span
from swarmfill.outer import dealer
from swarmfill.outer.header import Header
from swarmfill.outer.outcome import Outcome
from swarmfill.torch import DiLoCo, StreamingDiLoCo
from swarmfill.torch.schemes.local import stopwatch
from tests.torch.support import together

LENGTH = 60


def build(scheme, sampler):
    model = torch.nn.ParameterList([torch.zeros(4, LENGTH)])
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    return model, scheme(model, optimizer, inner_steps=4, sampler=sampler)


@pytest.mark.parametrize(("scheme", "epochs"), [(DiLoCo, None), (StreamingDiLoCo, 1)])
def test_a_batch_that_has_overrun_on_two_workers_is_waited_for(configs, unhurried, scheme, epochs):
    """Under streaming it is only taken from its worker once another has no batch."""
    samplers = [Sampler(LENGTH, epochs=epochs, shuffle=False, inner_steps=4) for _ in range(3)]
    members, tries = [build(scheme, each) for each in samplers], []

    def loop(index, worker):
        with worker:
            for batch in worker.batches(range(LENGTH)):
                if samplers[index].epoch or len(tries) > 3:
                    break
                own = samplers[index].batch(worker.rank, worker.size)
                if own == [LENGTH - 3] and not own.epoch:
                    tries.append(index)
                    time.sleep(5)
                members[index][0][0][:, batch].sum().backward()
                worker.commit()
        return samplers[index].epoch

    assert any(together(configs, [each[1] for each in members], loop))
    assert len(tries) <= 3


def test_a_slow_batch_is_still_waited_for_while_its_step_is_committed(configs, monkeypatch):
    """The group takes steps after the batch has been reported, and before the clock has stopped."""
    monkeypatch.setattr(stopwatch, "_OVERRUN_S", 200.0)
    samplers, tries = [Sampler(1, epochs=1, inner_steps=4) for _ in range(3)], []
    members = [build(StreamingDiLoCo, each) for each in samplers]
    for each in samplers:
        slow = spans.to_text(Span(0, 1).noting(overruns=5))
        each.state.update(next=1, open=0, quarantine=[slow])

    def overrun(thread):
        def reach(step):
            del thread.reach
            reported_at = thread._core.step
            while thread._core.step < reported_at + 3:
                time.sleep(0.01)
            return thread.reach(step)

        thread._pace.resumed(time.monotonic() - 300)
        thread.reach = reach

    def loop(index, worker):
        with worker:
            for batch in worker.batches(range(1)):
                if not tries:
                    overrun(members[index][1]._sync_thread)
                tries.append(index)
                members[index][0][0][:, batch].sum().backward()
                worker.commit()
        return samplers[index].done

    assert any(together(configs, [each[1] for each in members], loop))
    assert len(tries) == 1


@pytest.mark.parametrize("lags_s", [1, 10])
def test_a_member_that_has_long_been_absent_loses_its_batches_to_one_that_has_none(
    monkeypatch, lags_s
):
    """One that has just died must keep them, until the group knows that it died on them."""
    replica, now = build(StreamingDiLoCo, Sampler(12))[1], 0.0
    monkeypatch.setattr(dealer, "monotonic", lambda: now)
    deals, steps = replica._dealer, itertools.count(1)

    def play(names, absent):
        headers = {}
        for name in names:
            lease, lagging = deals.hand(name)
            report = Header().report._replace(lease=lease.number, reached=lease.first + 1)
            headers[name] = Header(lead=6, report=report if lease.batches else Header().report)
            headers[name] = headers[name]._replace(lagging=lagging)
        update = Update(next(steps), tuple(names), 1, b"", size=2, absent=absent)
        deals.deal(update, Outcome(headers))

    play("ab", {})
    for now in [lags_s * each / 20 for each in range(20)]:  # noqa: B007
        play("a", {"b": 1})
    assert ("b" in replica._lender.holders) == (lags_s == 1)


def test_diloco_counts_the_death_of_a_worker_whose_lease_had_ended():
    replica = build(DiLoCo, sampler := Sampler(LENGTH, inner_steps=4))[1]
    sampler.state.update(next=1, quarantine=[spans.to_text(Span(0, 1).noting(missing=("b",)))])
    replica._call_roll(Update(1, (), 0, b"", size=2, absent={"b": 1}, departed=("b",)), {})
    assert sampler.returned()[0].record.lost == 1
