"""A step stays readable for a checkpoint while later updates write some of its parts."""

import contextlib
import itertools
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from swarmfill.roots import Seals
from swarmfill.state import pages
from swarmfill.state.parts import Parts
from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader
from swarmfill.transfer.division import divided, runs_of, shards_of
from swarmfill.transfer.serve import ipc, shared
from swarmfill.transfer.versions import Versions


class Donor:
    """A state reader, whose trainer and sidecar are both played by the test."""

    def __init__(self, seed=0, budget_bytes=None):
        self.chance, self._noise = random.Random(seed), np.random.default_rng(seed)
        sizes = {f"a{n}": self.chance.randrange(100_000, 700_000) for n in range(8)}
        self.names = list(sizes)
        self.arrays = {n: np.empty(size, np.uint8) for n, size in (sizes | {"common": 9}).items()}
        self._write(self.arrays)
        self._tree, parts = Tree(self.arrays), Parts({name: name for name in sizes})
        tensors = self._tree.capture().describe().tensors
        self.whole, self._parted = divided(tensors, None), divided(tensors, parts)
        self.shards = set(range(len(self.whole.shape.sizes)))
        self._first = b"".join(self._tree.capture().buffers())
        self._versions = Versions(self._parted.shape.layout, (0,) * len(self._parted.part_groups))
        self._channel, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.waits, self._serials, self._step = threading.Event(), itertools.count(), 0
        self._reader = StateReader(far, budget_bytes, lambda _: self.waits.set(), parts, Seals())
        self._publish()
        self._pool, self._slots = self._hear(ipc.PoolMade)

    def close(self):
        self._channel.close()
        self._reader.close()

    def want(self, shards):
        """Returns once the reader has heard it."""
        shared.send(self._channel, ipc.Stay((0,), {0: runs_of(shards)}) if shards else ipc.Stay(()))
        shared.send(self._channel, ipc.Reads((ipc.Hash(next(self._serials), b"", -1, True),)))
        self._hear(ipc.Missed)

    def update(self, names):
        """Gives the shards of the first step that it then holds copies of."""
        with self._reader.changing(touched=(touched := self._parted.touched(names))):
            self._write([*(self.names if names is None else names), "common"])
        self._step += 1
        self._versions = self._versions.after(self._step, touched)
        return shards_of(self._publish().snapshots.get(0, ()))

    def gives(self, shard):
        """Whether it can give that shard of the first step. It must never give another's."""
        where = self._pool.pool, self._pool.layout, (shard,), (0,), False, 1
        shared.send(
            self._channel, ipc.Reads((ipc.Copy(next(self._serials), b"", 0, True, *where),))
        )
        if isinstance(answer := self._hear(ipc.Copied | ipc.Missed)[0], ipc.Missed):
            return False
        _, start, size = self.whole.shard(shard)
        assert answer.step == 0 and self._slots[:size] == self._first[start : start + size]
        return True

    def _write(self, names):
        for name in names:
            self.arrays[name][:] = self._noise.integers(256, size=len(self.arrays[name]))

    def _publish(self):
        self._reader.publish(self._step, self._tree.capture(), versions=self._versions)
        return self._hear(ipc.Published)[0]

    def _hear(self, kind):
        while not isinstance((heard := shared.receive(self._channel))[0], kind):
            pass
        return heard


@pytest.mark.parametrize("seed", range(10))
def test_each_wanted_shard_keeps_its_bytes_and_no_other_takes_memory(seed):
    with contextlib.closing(Donor(seed)) as donor:
        wanted, chance = set(donor.shards), donor.chance
        while wanted:
            donor.want(wanted)
            assert donor.update(chance.sample(donor.names, chance.randrange(3))) <= wanted
            assert (
                set(filter(donor.gives, sorted(donor.shards - wanted) + sorted(wanted))) >= wanted
            )
            last = max(wanted)  # The reader may not yet count its read as over.
            wanted -= set(chance.choices(sorted(wanted - {last}) or [last], k=5))


def test_only_the_part_that_is_written_is_copied():
    with contextlib.closing(Donor()) as donor:
        donor.want(donor.shards)
        each = donor.whole.shape.shard_bytes
        assert 0 < len(donor.update(["a3"])) <= donor.arrays["a3"].nbytes // each + 4


@pytest.mark.parametrize("cause", ["the pull ends", "all is written", "no memory"])
def test_a_snapshot_that_has_ended_gives_nothing_of_a_later_step(monkeypatch, cause):
    def refuse(_):
        raise OSError("no memory")

    with contextlib.closing(Donor()) as donor:
        donor.want(donor.shards)
        donor.update([])
        if cause == "the pull ends":
            donor.want(set())
        elif cause == "no memory":
            monkeypatch.setattr(pages, "zeroed_at_once", refuse)
        saved = donor.update(None if cause == "all is written" else donor.names)
        assert set(filter(donor.gives, donor.shards)) == saved < donor.shards


def test_under_a_budget_an_update_waits_only_until_its_own_part_has_been_sent():
    with ThreadPoolExecutor(1) as pool, contextlib.closing(Donor(budget_bytes=1)) as donor:
        donor.want(donor.shards)
        update = pool.submit(donor.update, ["a0"])
        donor.waits.wait()
        assert not update.done() and all(map(donor.gives, sorted(donor.shards)))
        middle = len(donor.shards) // 2
        shared.send(donor._channel, ipc.Stay((0,), {0: runs_of([middle])}))
        assert not update.result() and donor.gives(middle)
