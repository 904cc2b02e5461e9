"""Gets a second proven member's root, for a worker or operator that can dial only its donor.

A copy that such a root confirms is called seconded. The question is relayed by a member that the
asker does reach. The root is read between two steps, so nobody waits for a gradient. Any message
may be lost, and the copy then stays marked as resting on one member alone.
"""

from __future__ import annotations

from msgspec.structs import replace

from swarmfill.group import events
from swarmfill.group.context import Context
from swarmfill.group.failure_detector import Peer
from swarmfill.group.messages import Attest, Examine, Inquire

_SENIORS = 3
_LAST_TURN = 2
"""A joiner asks three times, and counts from zero."""


def ask(context: Context, request: events.AskSecond) -> None:
    members = (each for each in context.peers.table.values() if context.is_member(each))
    heard = (each for each in members if context.peers.hears(each))
    if peer := min(heard, key=lambda each: each.name != request.donor, default=None):
        context.send(peer, Inquire(request.step, request.donor, request.turn, seal=request.seal))


def ask_for_operator(context: Context, step: int) -> None:
    """Asks the senior proven members in this worker's name, since an operator is no member."""
    me = context.me
    for name in context.view.proven_members[:_SENIORS] if context.member else ():
        if name != me.name:
            context.send(context.peer(name), Inquire(step, me.name, 0, me.address))


def receive(context: Context, peer: Peer, body: Inquire | Attest) -> None:
    if isinstance(body, Attest) and body.asker == context.me.address:
        context.seconds.append((peer.name, body.step, body.root))
    elif isinstance(body, Attest) and body.asker:
        context.send(context.peers.at(body.asker), Attest(body.step, body.root))
    elif isinstance(body, Attest):
        context.outputs.append(events.Seconded(body.step, body.root, body.seal))
    elif body.seal:
        told = context.root_report if body.donor == context.me.name else None
        step, root = (told.step, told.lineage.seal or told.root) if told else (body.step, b"")
        context.send(peer, Attest(step, root if told and told.lineage.sealed else b"", seal=True))
    elif (name := _whose_turn(context, peer, body)) not in (context.me.name, ""):
        context.send(context.peer(name), replace(body, asker=peer.address))
        if body.turn == _LAST_TURN:
            _ask_the_rest(context, peer, body, name)
    elif name and _may_vouch(context):
        context.outputs.append(Examine(body.step, peer.address, body.asker, body.extra))
    elif not body.extra:
        context.send(peer, Attest(body.step, b"", body.asker))


def answer(context: Context, asked: Examine, held: tuple[int, bytes] | None) -> None:
    if held or not asked.extra:
        context.send(context.peers.at(asked.via), Attest(*held or (asked.step, b""), asked.asker))


def _ask_the_rest(context: Context, peer: Peer, question: Inquire, asked: str) -> None:
    """Nobody can tell which proven members have just died, so the last turn goes to all of them.

    They do not decline aloud, because the joiner stops waiting after one refusal for each turn.
    """
    for name in context.view.proven_members:
        if name not in (question.donor, peer.name, context.me.name, asked):
            context.send(context.peer(name), replace(question, asker=peer.address, extra=True))


def _may_vouch(context: Context) -> bool:
    """Whether this worker's root counts. After a restart, it may only have copied the asker."""
    lineage = context.lineage
    return context.member and lineage.compared and not lineage.changed


def _whose_turn(context: Context, peer: Peer, question: Inquire) -> str:
    """The longest-serving proven members come first. A question is passed on only once."""
    proven_members = [
        name for name in context.view.proven_members if name not in (question.donor, peer.name)
    ]
    if question.asker:
        return context.me.name if context.me.name in proven_members else ""
    # A joiner has only a few turns, which must not all go to proven members that are known to be
    # dead.
    proven_members.sort(key=lambda name: context.peers.gone(context.view.members[name]))
    return proven_members[question.turn % len(proven_members)] if proven_members else ""
