"""Which links stand out, by the time that the updates' own bytes take on them."""

from __future__ import annotations

import statistics
from collections.abc import Iterable

from swarmfill.group.context import Context
from swarmfill.group.link_times import CRAWLING_S, MAX_REPORTED, NOTABLE_S, UP, Times
from swarmfill.group.log.records import View

_SLOWER, _FAR_SLOWER = 1.5, 3.0
"""Than the usual link, and than its siblings'. A link that is not both is never blamed."""

_UNFIT = 1.8
"""Times the usual link's time. One that needs longer would be dealt no stripes."""

_COLD_STEPS, _ROUND_TRIPS = 8, 2
"""A newcomer's first sums time TCP's slow start. Later ones still need round trips on any link."""


def is_warm(view: View, name: str, cold_steps: int = _COLD_STEPS) -> bool:
    return name in view.ranked and view.ranked[name] + cold_steps <= view.step


def full_rates(context: Context, direct: Iterable[str]) -> dict[str, float]:
    """In stripes: the bytes a second of the uplinks that have been full, and so shown their rates.

    The way down says nothing, since one slow owner makes its whole cell get the total slowly.
    """
    return {name: 1 / each[UP] for name, each in _times(context, direct).items() if each[UP]}


def low_rates(context: Context, direct: Iterable[str], size_bytes: int) -> dict[str, float]:
    """Those of them that are far slower than most."""
    rates = full_rates(context, direct)
    least_s = _UNFIT * _usual_s(context, {name: size_bytes / rate for name, rate in rates.items()})
    return {name: rate for name, rate in rates.items() if size_bytes / rate > least_s}


def by_tree(context: Context, direct: Iterable[str], size_bytes: int) -> dict[str, float]:
    """The delay from each, up and down. In a gather, only a member's own share goes up."""
    view, times = context.view, _times(context, direct)
    up_bytes = size_bytes / len(view.slots) if view.reduction == "gather" else size_bytes
    seconds = {name: up * up_bytes + down * size_bytes for name, (up, down) in times.items()}
    usual_s = _usual_s(context, seconds)
    least_s = max(_SLOWER * usual_s, 0.0 if size_bytes >= context.heavy_bytes else CRAWLING_S)
    return {
        name: own_s - usual_s
        for name, own_s in seconds.items()
        if own_s > max(least_s, _FAR_SLOWER * _siblings_s(context, name, seconds))
    }


def _times(context: Context, direct: Iterable[str]) -> Times:
    view, resting = context.view, context.view.resting
    below = (name for name in (*direct, *context.children()) if name in view.ranked)
    peers = (context.peer(name) for name in below if name != context.me.name)
    times = context.link_times.report(peer.gossip.link_times for peer in peers)
    # Deposits have been flowing since a newcomer's first step, and their steps may be long.
    has_deposits = context.last_plan and context.last_plan[0].offer_bytes
    cold_steps = 0 if has_deposits else _COLD_STEPS
    warm = (name for name in times if is_warm(view, name, cold_steps) and name not in resting)
    return {name: times[name] for name in warm}


def _usual_s(context: Context, seconds: dict[str, float]) -> float:
    slowest = sorted(seconds.values(), reverse=True)
    middle = min(len(context.view.ranked) // 2, MAX_REPORTED - 1)
    rtt_s = max((peer.least_rtt_s for peer in context.peers.table.values()), default=0.0)
    return max([NOTABLE_S, _ROUND_TRIPS * rtt_s, *slowest[middle : middle + 1]])


def _siblings_s(context: Context, name: str, seconds: dict[str, float]) -> float:
    """What its parent's other edges take. The slow end of an edge may be the parent's."""
    topology, me = context.topology, context.me.name
    parent = topology.parent(name) or me
    siblings = {*topology.children(parent), *(topology.heads if parent == me else ())}
    siblings = siblings - {name, parent, *context.view.resting} or {parent}
    return statistics.median_high(seconds.get(each, 0.0) for each in siblings)
