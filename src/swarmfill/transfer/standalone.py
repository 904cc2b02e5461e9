"""The transfer layer by itself, for jobs that have a group of their own."""

from __future__ import annotations

import asyncio
import socket
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import Self

from swarmfill.net import forks
from swarmfill.net.advertising import advertised
from swarmfill.net.listener import Listener
from swarmfill.transfer.background import Background
from swarmfill.transfer.fetch.join import PATIENCE_S
from swarmfill.transfer.fetch.puller import (
    AnyCredentials,
    AnyState,
    Puller,
    credentials_of,
    state_of,
)
from swarmfill.transfer.report import Progress, Pulled
from swarmfill.transfer.serve.donor import Donor, DonorStatistics
from swarmfill.transfer.serve.membership import Directory
from swarmfill.transfer.serve.state_reader import StateReader


class Server:
    """Serves a state from this process. Its bytes are sent by native threads, without the GIL."""

    def __init__(
        self,
        credentials: AnyCredentials,
        listen: str,
        *,
        budget_bytes: int | None = None,
        group: Directory | None = None,
    ) -> None:
        credentials = credentials_of(credentials)
        self._listener = Listener(listen, credentials)
        self.address = advertised(listen, self._listener.port)
        ours, self._channel = map(forks.private, socket.socketpair(type=socket.SOCK_SEQPACKET))
        self.state_reader = StateReader(ours, budget_bytes)
        self._donor = Donor(self._channel, self._listener, group)
        self._background = Background("swarmfill-server")
        self._task = self._background.run(self._start())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def publish(self, step: int, state: AnyState) -> None:
        """Offers the state at this step. It must not change until `changing` or `withdraw`."""
        self._background.owner.require()
        self.state_reader.publish(step, state_of(state).capture())

    def changing(self) -> AbstractContextManager[None]:
        """Waits for any copy under way. Pulls that have begun go on from the copy."""
        self._background.owner.require()
        return self.state_reader.changing()

    def withdraw(self) -> None:
        """Stops offering the state, and ends the pulls under way."""
        self._background.owner.require()
        self.state_reader.withdraw()

    def statistics(self) -> DonorStatistics:
        async def read() -> DonorStatistics:
            return self._donor.statistics()

        self._background.owner.require()
        return asyncio.run_coroutine_threadsafe(read(), self._task.get_loop()).result()

    def close(self) -> None:
        if self._background.owner.is_here:
            self._background.close()
            self._channel.close()
            self.state_reader.close()

    async def _start(self) -> asyncio.Task[None]:
        self._listener.start()
        task = asyncio.create_task(self._donor.run())
        task.add_done_callback(lambda _: self._listener.close())
        return task


def pull(
    state: AnyState,
    credentials: AnyCredentials,
    neighbors: Sequence[str],
    *,
    min_step: int = 0,
    reuse: bool = False,
    shards: int | None = None,
    authority: str | None = None,
    patience_s: float = PATIENCE_S,
    on_progress: Callable[[Progress], None] | None = None,
) -> Pulled:
    """Loads one verified step into `state`, in place, from all the neighbors at once."""
    with Puller(
        credentials,
        neighbors,
        shards=shards,
        authority=authority,
        patience_s=patience_s,
    ) as puller:
        return puller.pull(state, reuse=reuse, min_step=min_step, on_progress=on_progress)
