"""The addresses that a worker was started with, which it asks when it knows nobody alive."""

from __future__ import annotations

from collections.abc import Iterable

from swarmfill.group.context import Context


class Neighbors:
    def __init__(self, context: Context, listed: Iterable[str]) -> None:
        self._context = context
        self._aliases = {each: each for each in listed}
        """What the worker that last answered at each calls itself."""

    def introduced(self, dialled: str, advertised: str) -> None:
        for listed, known in self._aliases.items():
            if dialled in (listed, known):
                self._aliases[listed] = advertised

    def addresses(self) -> list[str]:
        """A second dial would cost a worker its link, so a name is tried again only after silence.

        It may then lead to another worker.
        """
        peers = self._context.peers
        for listed, advertised in self._aliases.items():
            peer = peers.table.get(advertised)
            if peer and (peer.refused or peers.silent(peer)):
                self._aliases[listed] = listed
        return [each for each in self._aliases.values() if each != self._context.me.address]
