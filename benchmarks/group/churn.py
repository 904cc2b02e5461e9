"""Joins and leaves on real sockets, to show that nothing in the group layer grows with them.

python -m benchmarks.group.churn [JOINS]

Five members stay, and each joiner has a new address. All are in this process.
"""

import gc
import os
import sys
import tempfile
from pathlib import Path

import uvloop

from swarmfill.group import events
from tests.group.rig import Group, Worker

AT_ONCE = 10


async def visit(group: Group, members: list[Worker]) -> None:
    visitors = [group.add() for _ in range(AT_ONCE)]
    for number, visitor in enumerate(visitors):
        visitor.follow(members[number % len(members)])
        visitor.service.submit(events.Admit())
    await group.train(group.workers)
    for visitor in visitors:
        visitor.service.submit(events.Leave())
    await group.until(lambda: all(visitor.got(events.Left) for visitor in visitors))
    for visitor in visitors:
        visitor.kill()
    del group.workers[len(members) :]
    for member in members:  # The rig's own record of what it heard.
        member.notices.clear()
        member.steps = {member.step: member.steps[member.step]}


async def main(joins: int, folder: Path) -> None:
    group = Group(folder)
    members = await group.found(5)
    print("| joins | step | objects | RSS, MB | descriptors | log, MB |\n" + "| --- " * 6 + "|")
    for done in range(AT_ONCE, joins + 1, AT_ONCE):
        await visit(group, members)
        if done % max(AT_ONCE, joins // 8) == 0:
            gc.collect()
            pages = int(Path("/proc/self/statm").read_text().split()[1])
            status = members[0].service.status()
            print(
                f"| {done:,} | {status.step:,} | {len(gc.get_objects()):,} "
                f"| {pages * os.sysconf('SC_PAGESIZE') / 1e6:.0f} "
                f"| {len(os.listdir('/proc/self/fd'))} | {status.log_bytes / 1e6:.1f} |",
                flush=True,
            )
    for member in members:
        member.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        uvloop.run(main(int(sys.argv[1]) if sys.argv[1:] else 2000, Path(temporary)))
