"""Simulated groups whose joins are rolling pulls."""

from tests.lab.simulator.staging import group, run_briskly_until, take_steps, view

PARTS = tuple(size << 14 for size in (14, 2, 8, 8, 4, 12, 8, 6, 10, 3))


def rolling_group(regions="aab", part_bytes=PARTS, **job):
    world = group(
        regions,
        part_bytes=part_bytes,
        transfer_s=2.5,
        hash_s=1.0,
        usual_shards=2,
        discovery=False,
        **job,
    )
    take_steps(world, 3)
    return world


def get_in(world, joiner):
    run_briskly_until(world, lambda: joiner.name in view(world).members)
    assert not joiner.corrupt
    world.settle()
