"""Simulated groups that sum in stripes."""

import dataclasses

from tests.lab.simulator.staging import group, take_steps

GAP_S = 3.0
REGIONS = "aaabbbc"


def striped(update_bytes=100 << 20, seed=0):
    world = group(REGIONS, seed, striped=True, update_bytes=update_bytes)
    take_steps(world, 8)
    return world


def slow_down(world, name, gbps):
    world.fault(name, "has a slow link")
    sidecar = world.workers[name].sidecar
    world.network.hosts[name] = sidecar.host = dataclasses.replace(sidecar.host, gbps=gbps)
