"""An admission that is offered while the record before it is still being voted on.

Far voters know that record to be chosen half a round trip before the leader does. With the next
offer already in hand, they vote on it at once, where a joiner would wait for two votes in a row.

The offer is for ballot 0 of an instance that exists only if that very record is chosen, and nobody
takes it up before knowing so. Each instance is thus plain Paxos, as long as the leader then
proposes nothing else in that ballot.
"""

from __future__ import annotations

from swarmfill.group.context import Context, Proposal
from swarmfill.group.leader.proposer import Leader
from swarmfill.group.messages import Offer


class Pipeline:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._own: Offer | None = None
        self._heard: Offer | None = None

    def hear(self, offer: Offer) -> None:
        self._heard = offer

    def extend(self, office: Leader, proposal: Proposal) -> None:
        """It is sent once. If it is lost, the voters get it when its turn has come."""
        context, after = self._context, proposal.view
        if self._own or after.proposer != context.me.name:
            return
        if record := office.admission_after(proposal):
            self._own = Offer((0, after.proposer), record, ahead=True)
            for name in after.voters:
                if name != after.proposer and context.trusts(name):
                    context.send(context.peer(name), self._own)

    def due(self) -> Offer | None:
        """The offer that follows the last decided record, if there is one. It is given once."""
        view, offers = self._context.view, (self._own, self._heard)
        self._own, self._heard = (
            each if each and each.record.index > view.index + 1 else None for each in offers
        )
        return next((each for each in offers if each and each.record.previous == view.head), None)
