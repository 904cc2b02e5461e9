"""The world of a streaming run, whose sizes are all scaled as its offers are."""

import contextlib
from collections.abc import Iterator
from unittest import mock

from benchmarks.group.streamed.links import Exchanger, WideNetwork
from benchmarks.group.streamed.trainer import OFFER_BYTES, STEP_S, Ledger, Trainer
from swarmfill.group.allreduce import stripes
from swarmfill.group.catchup import fetcher
from swarmfill.group.members import warming
from swarmfill.lab.simulator import sidecar, world
from swarmfill.lab.simulator.checker import Checker
from swarmfill.lab.simulator.model import GRADIENT, Host, Job

_LOG_BYTES = 27e9 / 16
"""What a worker of a 7B run keeps."""
_AT_ONCE = 200
_FILLERS = "_MOST_BYTES", "_LEAST_BYTES", "_GUESSED_BYTES"


class _HistoryChecker(Checker):
    """The ledger checks the sums, whose lengths change here."""

    def told(self, worker, command) -> None:
        self._verified.add(worker.name)

    def _check_proven_members(self, run, before, record) -> None:
        pass


def _launch(run: world.World, hosts: list[Host]) -> None:
    """A very large group comes ten at a time. All at once, its pulls take very long to simulate."""
    if len(hosts) <= _AT_ONCE:
        run.launch(hosts)
        return
    run.network.hosts |= {host.name: host for host in hosts}
    run.workers[hosts[0].name] = Trainer(run, hosts[0], (), founding_size=len(hosts))
    for first in range(1, len(hosts), 10):
        for host in hosts[first : first + 10]:
            run.join(host, [*{hosts[max(first - back, 0)].name: None for back in (30, 31)}])
        run.timeline.run(0.1)


@contextlib.contextmanager
def streaming(hosts: list[Host], sync_bytes: int, overlap: int, seed: int) -> Iterator[world.World]:
    """Gives a run that has been founded. Its stripes are four times as large as the product's.

    The stable hosts are holders.
    """
    scale = sync_bytes / OFFER_BYTES
    patches = [
        (world, {"Worker": Trainer, "Network": WideNetwork, "Checker": _HistoryChecker}),
        (sidecar, {"Exchanger": Exchanger, "LARGE_BYTES": int(sidecar.LARGE_BYTES / scale)}),
        (fetcher, {"_LEAST_BYTES": 4, "_PIECE_BYTES": max(int(fetcher._PIECE_BYTES / scale), 4)}),
        (stripes, {"_STRIPES_PER_OWNER": 4, "_LEAST_STRIPE_BYTES": int((64 << 10) / scale)}),
        (warming, {name: int(getattr(warming, name) / scale) for name in _FILLERS}),
    ]
    with contextlib.ExitStack() as stack:
        for module, values in patches:
            stack.enter_context(mock.patch.multiple(module, **values))
        log_steps = int(_LOG_BYTES / scale / GRADIENT.size)
        job = Job(step_s=STEP_S, update_bytes=int(scale * GRADIENT.size), log_steps=log_steps)
        run = world.World(seed, job)
        run.sync_bytes, run.overlap, run.ledger = sync_bytes, overlap, Ledger()
        run.victim = "leaf"
        run.checker.calm = False  # Its promises for calm runs are those of blocking steps.
        _launch(run, [each for each in hosts if not each.stable])
        run.run_until(lambda: len(run.checker.step_times) > 1, "the run did not start")
        for host in hosts:
            if host.stable:
                run.join(host, standby=True)
        for worker in run.workers.values():
            worker.node.context.heavy_bytes = (256 << 10) / scale
        yield run
