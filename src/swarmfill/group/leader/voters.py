"""Who votes on the next record."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence

from swarmfill.group.log.records import Member

MAX_VOTERS = 9
LEAST_STABLE = _LEAST_MACHINES = 3
"""Fewer would not survive the death of one of them."""


def choose(
    members: Mapping[str, Member],
    seasoned: Collection[str],
    current: tuple[str, ...],
    suspects: Collection[str],
    first: str,
    undialable: Collection[str] = (),
    untried: Collection[str] = (),
    shrinking: bool = False,
    overdue: Collection[str] = (),
    hung: Collection[str] = (),
    labs: Mapping[str, str] = {},
    disputed: Collection[str] = (),
    parted: Collection[str] = (),
) -> tuple[str, ...]:
    """An odd number of seasoned members, spread over the regions, and as before if possible.

    Fresh members vote only when nobody else is left, and the `untried` after all others, the
    oldest first. `first` is kept if it is eligible at all. If `shrinking`, most are no suspects.
    The `overdue` yield a seat to another candidate, but never make the seats fewer.
    Undialable members that have dialled each other have the same entry in `labs`. The `disputed`
    may be undialable too. They keep their seats, but nobody loses one to them. Nor does anybody
    to the `parted`, who lack a route to some of the others.
    """
    pool = eligible(members, seasoned, current, suspects)

    def machine(name: str) -> object:
        return members[name].machine or name

    unsure = {*suspects, *untried, *undialable}
    is_spread = len({machine(name) for name in pool if name not in unsure}) >= _LEAST_MACHINES
    pool = (_sound(pool, suspects) or pool) if shrinking else pool
    has_others = not all(members[name].stable for name in current)
    hidden = (*undialable, *disputed, *parted) if has_others else undialable
    stable = _stable(members, [n for n in pool if n not in untried], current, suspects, hidden)
    if is_spread and len({*map(machine, stable)}) < _LEAST_MACHINES:
        stable = []
    pool = stable or pool
    reachable = {name: members[name] for name in stable or members if name not in undialable}
    if undialable and any(name not in suspects for name in reachable):
        spares = [name for name in pool if name in undialable and name not in suspects]
        pool = _sound(eligible(reachable, seasoned, current, suspects), suspects)
        # Two undialable voters might have no link, but one has a link to every other voter.
        spares.sort(key=lambda name: name not in current)
        if len(pool) % 2 == 0 and len(pool) < MAX_VOTERS:
            pool += spares[:1]
        elif len(pool) == 1 and pool[0] in hung:
            # It may be killed next. While it lives, it links two that cannot reach each other.
            if len(spares) > 1:
                # The two are a majority, so their lab must be the one that can least be spared.
                near = _largest(spares, lambda name: members[name].region)
                pool += [*dict.fromkeys((*_largest(near, labs.get), *near, *spares))][:2]
            elif len(members) == 2:
                pool = spares or pool
    count = seats(len(pool))
    sizes = Counter(member.region for member in members.values() if member.stable or not stable)
    taken: Counter[str] = Counter()
    turns = {}
    doubt = {n: at for at, n in enumerate(members, 1) if n in untried and n not in current}
    doubts = {name: (name in suspects, name in doubt, name in overdue) for name in pool}
    places: dict[str, int] = {}
    sharing: Counter[object] = Counter()
    for name in sorted(pool, key=lambda n: (doubts[n], n != first, n not in current)):
        places[name] = sharing[machine(name)]
        sharing[machine(name)] += 1
    # Regions take turns, the largest first, so no smaller one gets half of the seats. Within a
    # region, its machines do.
    for name in sorted(places, key=lambda n: (doubts[n], places[n])):
        region = members[name].region
        turn = taken[region], -sizes[region], places[name], name not in current
        turns[name] = (name in suspects, doubt.get(name, 0), name in overdue, *turn)
        taken[region] += 1
    chosen = sorted(turns, key=turns.__getitem__)[:count]
    chosen = _outlasting_a_machine(chosen, machine)
    if first in pool and first not in chosen and count == 1:
        chosen = [first]
    return tuple(sorted(chosen, key=(*current, *pool).index))


def _outlasting_a_machine(names: list[str], machine: Callable[[str], object]) -> list[str]:
    """As many of the first as leave no machine a majority, or all if no number does."""
    for count in range(len(names), _LEAST_MACHINES - 1, -2):
        if 2 * len(_largest(names[:count], machine)) < count:
            return names[:count]
    return names


def spared(
    members: Mapping[str, Member], behind: Sequence[str], lost: Collection[str], fit: set[str]
) -> set[str]:
    """Those of the members `behind` that get no seats, since a voter accepts only an update that
    it holds, and their links may never bring it.

    The first may still make the seats odd, unless it has `lost` track of the run: even if it never
    votes, the run then survives as many deaths as without it. All may if the `fit` that are left
    could not survive a death.
    """
    others = [members[name] for name in fit if name not in behind and name in members]
    stable = sum(each.stable for each in others)
    names = [n for n in behind if (stable if members[n].stable else len(others)) >= LEAST_STABLE]
    hopeful = sorted((n for n in names if n not in lost), key=lambda n: not members[n].stable)
    return {*names} - {*hopeful[:1]}


def eligible(
    members: Mapping[str, Member],
    seasoned: Collection[str],
    current: tuple[str, ...],
    suspects: Collection[str],
) -> list[str]:
    """A suspect keeps its seat until it is evicted, but is never given one."""
    pool = [
        name for name in members if name in current or (name in seasoned and name not in suspects)
    ]
    if all(name in suspects for name in pool):
        return [name for name in members if name not in suspects] or list(members)
    return pool


def _stable(
    members: Mapping[str, Member],
    pool: list[str],
    current: tuple[str, ...],
    suspects: Collection[str],
    undialable: Collection[str],
) -> list[str]:
    """Those to whom the votes are left, if there are enough and one of them can lead."""
    stable = _sound([name for name in pool if members[name].stable], suspects)
    live = [name for name in stable if name not in suspects]
    enough = len(stable if {*current} <= {*stable} else live) >= LEAST_STABLE
    return stable if enough and any(name not in undialable for name in live) else []


def _largest(names: list[str], kind: Callable[[str], object]) -> list[str]:
    """Those of the most common kind. A tie goes to the first."""
    ((commonest, _),) = Counter(map(kind, names)).most_common(1)
    return [name for name in names if kind(name) == commonest]


def _sound(pool: list[str], suspects: Collection[str]) -> list[str]:
    """Among fewer voters, the suspects that keep their seats could be too many."""
    heard = [name for name in pool if name not in suspects]
    return pool if 2 * len(heard) >= len(pool) else heard


def seats(candidates: int) -> int:
    """An even number survives no more deaths than one fewer does, and has more to suffer."""
    return min(MAX_VOTERS, candidates - 1 + candidates % 2) if candidates else 0
