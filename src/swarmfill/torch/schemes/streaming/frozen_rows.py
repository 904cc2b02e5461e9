"""Checks the frozen weights at each commit, where they lie.

See journal/bugs/frozen-flip-reaches-offers.md and first-steps-frozen-flip-is-missed.md.
"""

from __future__ import annotations

from collections.abc import Collection, Sequence

import torch

from swarmfill.errors import NotReproducible
from swarmfill.roots import Seals
from swarmfill.torch.ranks.team import Team
from swarmfill.torch.schemes.local.checksum import Checksum
from swarmfill.torch.state.sharding import is_sharded, rows_in
from swarmfill.torch.state.weights import Weights


class FrozenRows:
    """Each rank sums the bits of its own rows, which reads them once at its device's speed.

    Sums that are new, as the first are, count only if the state is found sound after they were
    taken. So it does not matter how long ago the rows were loaded.
    """

    def __init__(self, weights: Weights, moving: Collection[str], team: Team | None) -> None:
        own = (team.wholes.own_view(weights) if team else weights).replicated
        self._params = {
            name: each
            for name, each in own.items()
            if isinstance(each, torch.nn.Parameter) and name not in moving
        }
        self._wholes = [weights.replicated[name] for name in self._params]
        self._sound: list[list[int]] = []
        """Each rank's sums."""
        self._sums = team.node.task(self._own_sums) if team else lambda: [self._own_sums()]
        self._sums_due = team.node.task(self._sums_of_wholes) if team else None

    def check(self, seals: Seals) -> None:
        """Any change is then known to the `seals`, before a step has been taken from it."""
        if not self._params or (found := self._sums()) == self._sound:
            return
        due: Sequence[Sequence[int | None]] = self._sums_due() if self._sums_due else found
        if not all(seals.verify([each]) for each in seals.exposed):  # A sync may come between.
            return
        for rank, pair in enumerate(zip(found, due, strict=True)):
            for name, leaders, has, should in zip(self._params, found[0], *pair, strict=True):
                if has != (leaders if should is None else should):
                    raise NotReproducible(
                        f"Rank {rank}'s rows of the frozen {name!r} differ from the group's. "
                        "Unless the program put other values there, a bit has flipped in that "
                        "rank's memory. No step was taken from them, and the group's copy is "
                        "sound. Start this worker again."
                    )
        self._sound = found

    def _own_sums(self) -> list[int]:
        return Checksum(self._params.values()).numbers()

    def _sums_of_wholes(self) -> list[int | None]:
        """Of this rank's rows in the state. None where the state has rank 0's own tensor."""
        return [
            Checksum([rows_in(whole, own)]).numbers()[0] if is_sharded(own) else None
            for whole, own in zip(self._wholes, self._params.values(), strict=True)
        ]
