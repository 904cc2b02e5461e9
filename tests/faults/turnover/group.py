"""Instances join three stable members in the simulator, and leave, die or vanish."""

import gc
import itertools
import types
from dataclasses import replace

import msgspec

from swarmfill.group.node.status import Traffic, describe
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.part_checker import _RECEIPT
from swarmfill.lab.simulator.world import World
from tests.lab.simulator.staging import hosts

AT_ONCE = 6
QUIET_S = 180
"""Before each look, so that the log and the tables of recent peers hold only what they keep."""


class NoJudge:
    """The real one keeps all that every worker ever did."""

    calm, latest = False, None

    def __init__(self):
        self.step_times, self.runs = [], {}

    def polled(self, node):
        if (view := node.view) and (not self.latest or view.index > self.latest.index):
            self.step_times += [0.0] * (view.step - len(self.step_times))
            self.latest = view

    def given(self, *_):
        return bytes(_RECEIPT.size)

    def __getattr__(self, _):
        return self

    def __call__(self, *_, **__):
        return True


def objects_in(root):
    """Counts all that it keeps alive, but for code and the simulator's own objects."""
    seen, waiting = set(), [root]
    code = type | types.ModuleType | types.FunctionType
    while waiting:
        each = waiting.pop()
        is_foreign = isinstance(each, code) or ".simulator." in type(each).__module__
        if not is_foreign and id(each) not in seen:
            seen.add(id(each))
            waiting += gc.get_referents(each)
            waiting += each if isinstance(each, dict) else ()  # A collector skips plain keys.
    return len(seen)


def play(_folder):
    """Yields after each instance a function that gives the sizes."""
    world = World(0, Job(transfer_s=0.01, discovery=False, source_bytes=1 << 30))
    world.checker = NoJudge()
    world.found([replace(each, stable=True) for each in hosts("aaa")])
    seniors = [each.sidecar for each in world.live()]
    endings = itertools.cycle([world.leave, world.kill] * 10 + [lambda x: world.kill(x, True)])

    def sizes():
        world.timeline.run(QUIET_S)
        statuses = (describe(each.node, Traffic()) for each in seniors)
        return {
            "objects of a node": max(objects_in(each.node) for each in seniors),
            "objects of a donor": max(objects_in(each.donor._server) for each in seniors),
            "bytes of the view": len(msgspec.msgpack.encode(world.checker.latest)),
            "bytes of a status": max(len(msgspec.msgpack.encode(each)) for each in statuses),
        }

    def have_joined():
        return {*names} <= world.checker.latest.members.keys()

    for first in itertools.count(0, AT_ONCE):
        names = [f"spot+{first + each:016x}" for each in range(AT_ONCE)]
        for number, name in enumerate(names):
            world.join(Host(name, "a"), [f"w{number % 3}"])
        world.run_until(have_joined, "they have not joined", 0.05)
        for name in names:
            next(endings)(name)
            yield sizes
        world.workers = {x: each for x, each in world.workers.items() if not each.sidecar.lane.dead}
