"""Checks the frozen weights and the constant buffers at each commit, where they lie.

See journal/bugs/frozen-flip-reaches-offers.md and first-steps-frozen-flip-is-missed.md.
"""

from __future__ import annotations

from collections.abc import Collection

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

    def __init__(self, weights: Weights, moving: Collection[str] | None, team: Team | None) -> None:
        """With None, those are `moving` that need a gradient at the time."""
        self._wholes, self._moving = weights.replicated, moving
        self._own = (team.wholes.own_view(weights) if team else weights).replicated
        self._sound: list[dict[str, int]] = [{}] * (team.node.size if team else 1)
        """Each rank's sums."""
        self._sums = team.node.task(self._own_sums) if team else lambda: [self._own_sums()]
        self._sums_due = team.node.task(self._sums_of_wholes) if team else None

    def check(self, seals: Seals | None = None) -> None:
        """Any change is then known to the `seals`, before a step has been taken from it.

        A state that has none is hashed whole in each step, which leaves only the ranks' own rows.
        """
        if not ((seals or self._sums_due) and self._frozen()):
            return
        if (found := self._sums()) == self._sound:
            return
        due = self._sums_due() if self._sums_due else found
        if seals and not all(seals.verify([n]) for n in seals.exposed):  # Syncs may come between.
            return
        for rank, (sums, wholes, sound) in enumerate(zip(found, due, self._sound, strict=True)):
            for name, has in sums.items():
                if has not in (wholes.get(name, found[0].get(name)), sound.get(name)):
                    raise NotReproducible(
                        f"Rank {rank}'s rows of the frozen {name!r} differ from the group's. "
                        "Unless the program put other values there, a bit has flipped in this "
                        "worker's memory. No step was taken from them. Start this worker again."
                    )
        self._sound = found

    def _frozen(self) -> dict[str, torch.Tensor]:
        return {
            name: each
            for name, each in self._own.items()
            if not isinstance(each, torch.nn.Parameter)
            or not (each.requires_grad if self._moving is None else name in self._moving)
        }

    def _own_sums(self) -> dict[str, int]:
        frozen = self._frozen()
        return dict(zip(frozen, Checksum(frozen.values()).numbers(), strict=True))

    def _sums_of_wholes(self) -> dict[str, int]:
        """Of this rank's rows in the state. Of a plain parameter, that has rank 0's own tensor."""
        return {
            name: Checksum([rows_in(self._wholes[name], own)]).numbers()[0]
            for name, own in self._frozen().items()
            if is_sharded(own)
        }
