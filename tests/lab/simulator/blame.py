"""Stories of streaming runs in which the leader may blame the wrong member."""

from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import view


def named_within(world, seconds):
    named = set()
    for _ in range(2 * seconds):
        world.timeline.run(0.5)
        named |= view(world).slow_links.keys()
    return named


def beside_a_hidden_joiner(fails_after_s):
    """Gives those that are named once the streams of `w9` fail. It shares a region with `w2`."""
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("abcab")]
    with streaming(hosts, 2_000_000, 12, 0) as world:
        world.timeline.run(5)
        world.join(Host("w9", "c", gbps=10, nat="C"))
        world.run_until(lambda: "w9" in view(world).ranked, "it does not join")
        world.timeline.run(fails_after_s)
        world.network.blocked |= {pair for n in world.workers for pair in ((n, "w9"), ("w9", n))}
        world.timeline.later(4.5, world.kill, "w9")
        return named_within(world, 10)
