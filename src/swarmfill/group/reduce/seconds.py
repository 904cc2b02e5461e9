"""A second juror's root, for a worker that could dial only the one that it copied.

The question goes through a member that it does reach. The answer is read between two steps, so
nobody waits for a gradient. Any of it may be lost, and the copy then stays marked as one word.
"""

from __future__ import annotations

from swarmfill.group import events
from swarmfill.group.context import Context
from swarmfill.group.membership.failure_detector import Peer
from swarmfill.group.messages import Attest, Examine, Inquire

_ASKED = 2


def ask(context: Context, wish: events.AskSecond) -> None:
    heard = (p for p in context.peers.table.values() if context.is_member(p))
    heard = (p for p in heard if context.peers.hears(p))
    for peer in sorted(heard, key=lambda each: each.name != wish.donor)[:_ASKED]:
        context.send(peer, Inquire(wish.step, wish.donor))


def receive(context: Context, peer: Peer, body: Inquire | Attest) -> None:
    if isinstance(body, Attest) and body.asker:
        context.send(context.peers.at(body.asker), Attest(body.step, body.root))
    elif isinstance(body, Attest):
        context.outputs.append(events.Seconded(body.step, body.root))
    elif _may_second(context, body.donor):
        context.outputs.append(Examine(body.step, peer.address, body.asker))
    elif not body.asker:
        passed = context.me.name, body.donor, peer.name
        others = [context.peer(name) for name in context.view.jurors if name not in passed]
        for other in sorted(others, key=lambda each: not context.peers.hears(each))[:_ASKED]:
            context.send(other, Inquire(body.step, body.donor, peer.address))


def answer(context: Context, asked: Examine, held: tuple[int, bytes] | None) -> None:
    if held:
        context.send(context.peers.at(asked.via), Attest(*held, asked.asker))


def _may_second(context: Context, donor: str) -> bool:
    name, lineage = context.me.name, context.lineage
    own = name != donor and lineage.compared and not lineage.former
    return own and context.member and name in context.view.jurors
