"""Drives a production server in a sidecar, as the real donor does."""

from __future__ import annotations

from collections.abc import Callable, Sequence

from swarmfill.group.members import seconds
from swarmfill.group.messages import Examine
from swarmfill.group.node import status
from swarmfill.group.node.machine import Node
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.line import Line
from swarmfill.lab.simulator.shards import cut_of
from swarmfill.lab.simulator.timeline import Lane
from swarmfill.transfer import wire
from swarmfill.transfer.division import COMMON, WHOLE, whole_root
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.membership import Membership
from swarmfill.transfer.serve.server import ShardServer
from swarmfill.transfer.serve.session import Session

_SOON_S, _NEWS_S, _IDLE_S = 1e-4, 0.025, 0.2


class Donor:
    def __init__(
        self, world: Environment, node: Node, lane: Lane, tell: Callable[[ipc.ToReader], None]
    ) -> None:
        self._world, self._node, self._lane = world, node, lane
        self._name = node.context.me.name
        self._server = ShardServer(Membership(self), tell, world.job.source_bytes)
        self._sessions: dict[Line, Session] = {}
        self._settle_at = 0.0

    @property
    def held(self) -> tuple[int, bytes] | None:
        worker = self._world.workers[self._name]
        step = worker.verified_step
        return None if step is None else (step, model.root_of(worker.state))

    def examine(self) -> tuple[int, bytes] | None:
        """What an operator finds. A state reader checks the seals before it gives a whole root."""
        held, seals = self.held, self._world.workers[self._name].seals
        return held if held and seals.verify() else None

    @property
    def idle(self) -> bool:
        """It serves nobody, and every slot of its pool is free."""
        pool = self._server.orders.pool
        return not self._server.sessions and (not pool or pool.free == pool.ready)

    @property
    def crowd(self) -> int:
        """How many joiners share its link."""
        shared = self._world.job.shared_uplink
        return sum(bool(line.shipments) for line in self._sessions) if shared else 1

    # What the server asks of the group.

    def run_id(self) -> bytes | None:
        node = self._node
        return node.context.run if node.member else None

    def addresses(self) -> Sequence[str]:
        return self._node.addresses(own=False)

    def learners(self) -> Sequence[str]:
        return self._node.context.learner_addresses() if self._node.view else ()

    def credit(self, asker: str) -> status.Credit:
        credit = status.credit(self._node, asker)
        began, others, logged = credit[-3:]
        began = began and (began[0], self._as_pulled(began[1]))
        others = tuple((*each[:2], self._as_pulled(each[2])) for each in others)
        if logged and self._world.job.claim != "exact":
            logged = logged[0], self._as_pulled(logged[1]), logged[2]
        return *credit[:-3], began, others, logged

    def _as_pulled(self, root: bytes) -> bytes:
        """In the model, the group's root of a state is not the one that a pull computes."""
        cut = cut_of(self._world.job, True)
        return root and whole_root(cut.roots(model.state_of(root), (COMMON, WHOLE)))

    def ask_seconds(self, step: int) -> None:
        seconds.ask_for_operator(self._node.context, step)

    def outvoted_at(self) -> int | None:
        return self._node.context.conduct.outvoted.get(self._name)

    # What the server is told.

    def hear(self, line: Line, request: wire.Request) -> None:
        server, now = self._server, self._world.timeline.now
        if isinstance(request, wire.Open | wire.Close) and line in self._sessions:
            server.close(self._sessions.pop(line))
        if isinstance(request, wire.Open):
            outlet, tuned = line if request.key else None, self._world.chance.random() < 0.5
            self._sessions[line] = Session(line.joiner, request, line.answer, outlet, tuned)
            server.open(self._sessions[line], now)
        elif line in self._sessions and isinstance(request, wire.Question):
            server.ask(self._sessions[line], request, now)
        self.settle_soon()

    def attest(self, asked: Examine) -> None:
        def answer(held: tuple[int, bytes] | None) -> None:
            held = held and (held[0], self._world.roots[held[1]])
            seconds.answer(self._node.context, asked, held)

        self._server.examine(answer, asked.step)

    def hear_reader(self, message: ipc.ToDonor, memory: memoryview | None) -> None:
        self._server.hear(message, memory, self._world.timeline.now)
        self.settle_soon()

    def settle_soon(self, delay_s: float = _SOON_S) -> None:
        now = self._world.timeline.now
        if not now < self._settle_at <= now + delay_s:
            self._settle_at = now + delay_s
            self._lane.later(delay_s, self._settle, self._settle_at, delay_s)

    def _settle(self, at: float, after_s: float) -> None:
        if at == self._settle_at and self._server.settle(self._world.timeline.now):
            is_soon = after_s == _SOON_S or self._server.has_news
            self.settle_soon(_NEWS_S if is_soon else _IDLE_S)
