"""What a member tells joiners of the other members. A crowd asks often, so it is kept."""

from __future__ import annotations

import functools
from collections.abc import Set

from swarmfill.group.log.records import Member, View

_SENIORS, _FEW = 3, 16


class Directory:
    """It is for one view."""

    def __init__(self, view: View, me: Member) -> None:
        self.view, self._me = view, me

    @functools.cached_property
    def seniors(self) -> tuple[tuple[str, str], ...]:
        view = self.view
        return tuple((name, view.members[name].address) for name in view.proven_members[:_SENIORS])

    def witnesses(self, asker: str) -> Set[str]:
        """The members whose word a puller can get."""
        return self._witnesses(asker) if asker in self.view.members else self._strangers_witnesses

    @functools.cached_property
    def addresses(self) -> list[str]:
        """Those that can be dialled, as `Node.addresses` orders them.

        Each member of a large group begins after itself, or all joiners would ask the seniors.
        """
        names, me = list(self.view.members), self._me.name
        first = names.index(me) if len(names) > _FEW and me in self.view.members else 0
        undialable = {*self.view.undialable}.difference(self.view.witnesses())
        dialable = (name for name in names[first:] + names[:first] if name not in undialable)
        return self.in_order([name for name in dialable if name != me], undialable)

    def in_order(self, names: list[str], undialable: Set[str]) -> list[str]:
        members, unproven, region = self.view.members, {*self.view.unproven}, self._me.region
        names.sort(key=lambda n: (n in undialable, n in unproven, members[n].region != region))
        return [members[name].address for name in names]

    @functools.cached_property
    def _strangers_witnesses(self) -> Set[str]:
        return self._witnesses("")

    def _witnesses(self, asker: str) -> Set[str]:
        view = self.view
        others = view.members.keys() - {asker}
        proven_members = others - {*view.unproven} or others
        # Or a puller would wait for a second independent vote that it cannot reach.
        if view.undialable:
            proven_members &= {self._me.name, *(view.witnesses(asker) or others)}
        return proven_members
