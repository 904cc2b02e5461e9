"""How the next record is chosen. The rest of the node knows only this interface."""

from __future__ import annotations

from collections.abc import Callable
from typing import Protocol

from swarmfill.group.context import Context, Proposal
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.records import Payload, Record
from swarmfill.group.messages import Ballot, Ballots


class Agreement(Protocol):
    """Chooses at most one record to follow the context's view."""

    @property
    def ballot(self) -> Ballot:
        """The highest known. Its owner is the leader, who collects the step and proposes."""

    @property
    def doubts_leader(self) -> bool:
        """This worker votes, and would back an election."""

    def open(self) -> None:
        """The view has advanced: begin on the next record."""

    def observe(self, ballot: Ballot) -> None:
        """A peer at the same view knows of this ballot."""

    def receive(self, peer: Peer, message: Ballots, payload: Payload) -> None: ...

    def hold(self, proposal: Proposal) -> None:
        """This worker now holds the proposal and its update."""

    def poll(self) -> None:
        """Sends whatever is due."""

    def may_propose(self) -> bool: ...

    def propose(self, record: Record, payload: Payload) -> None: ...

    @property
    def is_spreading(self) -> bool:
        """This worker has proposed an update that no voter accepts before `release`."""

    def release(self) -> None:
        """The update has reached everybody whom it waited for."""

    def withdraw(self) -> None:
        """Gives up the proposal that is spreading, so that another may take its place."""

    def chosen(self) -> bytes | None:
        """The hash of the chosen record, once it is known here."""


Spread = Callable[[Proposal], None]
"""Hands a proposal to every member, this one included, through `Agreement.hold`."""
AgreementFactory = Callable[[Context, Spread], Agreement]
