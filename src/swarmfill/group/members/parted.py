"""Tells the leader which regions have lost the route between them, although it reaches both."""

from __future__ import annotations

import itertools

from swarmfill.group.context import Context


def parted_regions(context: Context) -> list[tuple[str, str]]:
    """Voters and heads watch each other. A route has failed if both ends miss each such link."""
    view, me = context.view, context.me.name
    unheard: dict[str, dict[str, tuple[str, ...]]] = {}
    for name in context.core:
        if context.confirms(name) and name not in view.undialable:
            said = () if name == me else context.peer(name).gossip.unheard
            unheard.setdefault(view.members[name].region, {})[name] = said

    def is_parted(here: dict[str, tuple[str, ...]], there: dict[str, tuple[str, ...]]) -> bool:
        links = [(a, b) for a in here for b in there if a in view.voters or b in view.voters]
        return bool(links) and all(b in here[a] and a in there[b] for a, b in links)

    pairs = itertools.combinations(unheard, 2)
    return [(a, b) for a, b in pairs if is_parted(unheard[a], unheard[b])]


def parted_members(context: Context) -> set[str]:
    """Those in such regions. Some other members could not send to them."""
    regions = {region for pair in parted_regions(context) for region in pair}
    members = context.view.members.values() if regions else ()
    return {member.name for member in members if member.region in regions}
