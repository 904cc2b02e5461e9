"""Asks the leader's rule which contributions make a step."""

import msgspec

from swarmfill.group.allreduce.sums import Sum
from swarmfill.group.context import Context
from swarmfill.group.events import Contribute, Flaw, Found
from swarmfill.group.leader import selecting
from swarmfill.group.log.records import Member, genesis

LENGTHS = {"a": 8, "b": 12, "c": 16}
STEP = 9


def ruled(
    round, contribution, reduction="mean", remarks=None, others=(), left=(), standbys=(), **view
):
    first = genesis(Member("w0", 1, "w0", "a"), Found(STEP, reduction, 1, 0))
    total = Sum(reduction)
    for rank, letter in enumerate(round):
        if letter not in ".-":
            part, payload = Sum.of(reduction, rank, contribution(letter.lower())).encode(0)
            total.add(Sum.decode(reduction, len(round), part, payload), keep=True)
    total.shed()
    names = {f"w{rank}": letter for rank, letter in enumerate(round)}
    staying = {name: 0 for name, letter in names.items() if letter != "-" and name not in left}
    stable = {name: Member(name, 1, name, "a", True, True) for name in standbys}
    context = Context(first.members["w0"])
    view.setdefault("idle_founder", "")
    context.begin(
        msgspec.structs.replace(
            first,
            members={name: Member(name, 1, name, "a") for name in staying} | stable,
            slots=tuple(names),
            ranked=staying,
            trees={"a": tuple(names)},
            unproven=tuple(name for name, letter in names.items() if letter.islower()),
            **view,
        ),
        0,
    )
    return selecting.select(context.view, context.proven_ranks, total, remarks or {}, others)


def with_length(letter):
    if letter == "n":
        return Contribute(0, 1.0, b"", Flaw.NONFINITE, 8)
    if letter == "p":
        return Contribute(0, 1.0, bytes(8), proven=True)
    if letter == "d":
        return Contribute(0, 1.0, b"", Flaw.DECLARED)
    return Contribute(0, 1.0, bytes(LENGTHS[letter]))
