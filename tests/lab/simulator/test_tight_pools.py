"""Whole pulls from donors whose pools are small."""

from swarmfill.lab.simulator.model import Host, Job
from swarmfill.transfer.serve.pool import ShardPool
from tests.lab.simulator.staging import at_rest, group, take_steps, tight_group


def test_founders_do_not_wait_for_each_other_to_become_donors():
    budget_bytes = Job().state_bytes // 4
    world = group([Host(name, budget_bytes=budget_bytes) for name in "abc"])
    assert world.timeline.now < 5


def test_a_donors_passing_lack_of_room_costs_no_second_pull(monkeypatch):
    budget_bytes, refusals = Job().state_bytes * 2 // 5, [None]
    world = tight_group(3, budget_bytes, compute_s=1.5, step_s=1.5, transfer_s=1.5)
    take_steps(world, 3)
    at_rest(world)

    def take(*arguments, take=ShardPool.take):
        """As if another joiner's last shards were still on their way out."""
        return refusals.pop() if refusals else take(*arguments)

    monkeypatch.setattr(ShardPool, "take", take)
    world.fault("a donor", "has no room for a moment")
    joiner = world.join(Host("j0"))
    world.run_until(lambda: joiner.join_s, "it did not join")
    assert not refusals and joiner.pulls.pulled.retries == 0
