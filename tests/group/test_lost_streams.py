"""Streams that the network has lost along with their link are replaced at once."""

import asyncio
import time

import uvloop

from swarmfill.group.io.step_streams import Outbound
from swarmfill.group.leader.remedies import Remedies
from tests.group import rig


def test_a_sum_needs_no_deadline_to_replace_streams_that_were_lost_with_their_link(
    tmp_path, monkeypatch
):
    class Forgotten(Outbound):
        """Nothing that it is given gets through."""

        delivered_bytes = 1

        def ship(self, *_):
            self.__dict__.setdefault("since", time.monotonic())

        def look(self):
            super().look()
            self._still_s = time.monotonic() - self.__dict__.get("since", time.monotonic())

    async def play():
        group = rig.Group(tmp_path, values=100_000)
        first, second = workers = await group.found(2, striped_bytes=4)
        await asyncio.sleep(2.1)  # A dial any sooner would be taken for a crossed one.
        for outbound in first.service._exchanger._outbound.values():
            outbound.__class__ = Forgotten
        second.service._links._begin_dial(first.address)  # As when it has found its link dead.
        for _ in range(3):
            await group.train(workers)
        for worker in workers:
            worker.kill()

    monkeypatch.setattr(Remedies, "_stands_still", lambda *_: False)
    uvloop.run(play())
