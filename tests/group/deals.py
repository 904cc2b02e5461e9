"""Plans of sums in stripes, made without a group."""

import math

from msgspec.structs import replace

from swarmfill.group import bits, events, tree
from swarmfill.group.allreduce import stripes
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.messages import StripePlan


def region(name):
    return "abc"[int(name[1:]) % 3]


def rates_of(size, chance):
    return {f"w{number}": 25 ** chance.random() for number in range(size)}


def planned(
    planner, rates, silent=(), absent=(), guests=(), undialable=(), length=8 << 20, now=math.inf
):
    """The `silent` give no gradient, and the `absent` get no total either. A rate may be None."""
    names = tuple(rates)
    trees = tree.refill({}, {name: region(name) for name in names if name not in undialable})
    view = genesis(Member("", 0, "", ""), events.Found(0, "mean", 1, 0))
    view = replace(view, slots=names, trees=trees)
    receivers = [name for name in names if name not in absent]
    givers = [name for name in receivers if name not in silent]
    masks = (bits.pack(sum(1 << names.index(n) for n in each)) for each in (receivers, givers))
    shares, cells = planner.plan(view, givers, {n: rate for n, rate in rates.items() if rate}, now)
    invited = {name: region(name) for name in guests}
    plan = StripePlan(0, (0, (0, ""), 0), receivers[0], length, *masks, shares, invited)
    return view, replace(plan, cells=cells)


def duties(view, plan):
    everyone = *stripes.names_in(view, plan.receivers), *plan.guests
    return {name: stripes.duties(view, plan, name) for name in everyone}


def parents(view, plan):
    found = duties(view, plan).items()
    return {(name, duty.start): duty.parent for name, own in found for duty in own}


def connections(view, plan):
    return {(name, parent) for (name, _), parent in parents(view, plan).items() if parent}


def assert_each_stripe_has_one_tree(view, plan):
    found, contributors = duties(view, plan), sorted(stripes.names_in(view, plan.contributors))
    for stripe in zip(*found.values(), strict=True):
        at = dict(zip(found, stripe, strict=True))
        (root,) = (name for name, duty in at.items() if duty.parent is None)

        def below(name, edges, at=at):
            assert all(at[child].parent == name for child in getattr(at[name], edges))
            return [name, *(n for child in getattr(at[name], edges) for n in below(child, edges))]

        assert sorted(below(root, "followers")) == sorted(at)
        assert sorted(n for n in below(root, "feeders") if n in contributors) == contributors
