"""Drives a production node, as the group service does."""

from __future__ import annotations

import functools
import time
from collections.abc import Callable

from swarmfill.group import events
from swarmfill.group.allreduce import crossings
from swarmfill.group.allreduce.attempts import Headway
from swarmfill.group.catchup.learner import LARGE_BYTES
from swarmfill.group.exchange import Exchange
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Disconnect, Examine, Knock, Send, StripePlan
from swarmfill.group.node import status
from swarmfill.group.node.machine import TICK_S, Node
from swarmfill.lab.simulator.donor import Donor
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.exchanger import Exchanger
from swarmfill.lab.simulator.model import GRADIENT, Host
from swarmfill.lab.simulator.network import Link
from swarmfill.lab.simulator.sounder import Sounder
from swarmfill.lab.simulator.timeline import Lane
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.serve import ipc

_QUIET_S = 20.0


class Sidecar:
    def __init__(
        self,
        world: Environment,
        host: Host,
        neighbors: tuple[str, ...],
        on_notice: Callable[[events.Notice], None],
        tell_reader: Callable[[ipc.ToReader], None],
    ) -> None:
        self._world, self.host, self._on_notice = world, host, on_notice
        self._timeline, self._network = world.timeline, world.network
        self.lane = Lane(world.timeline)
        self.links: dict[str, Link] = {}
        self.clock_offset_s = world.chance.uniform(0, 1e4)
        incarnation, wanted_size = world.chance.getrandbits(56), host.wanted_size or 0
        traits = host.stable, False, wanted_size
        me = Member(
            host.name, incarnation, host.name, host.region, *traits, keeps_copy=host.keeps_copy
        )
        large_bytes = 0 if world.job.sliced and me.incarnation % 2 else LARGE_BYTES
        log_bytes = world.job.log_steps * GRADIENT.size
        self.node = Node(me, log_bytes=log_bytes, large_bytes=large_bytes, neighbors=neighbors)
        self.node.context.heavy_bytes = 1  # Its few bytes stand for the job's `update_bytes`.
        if world.job.update_bytes >= self.node.context.bulky_bytes:
            self.node.context.bulky_bytes = 1
        self.donor = Donor(world, self.node, self.lane, tell_reader)
        self.exchanger: Exchanger = Exchanger(world, self)
        self._sounder = Sounder(world, self.lane, host.name)
        self.on_shipped: Callable[[events.Shipped | events.Deferred], None] = lambda _: None
        self.deciding_s = 0.0
        """Real processor time, for benchmarks. Nothing simulated depends on it."""
        self.lost_at = 0.0
        """When it last could not find most voters."""
        self._steps, self._quiet_s = 0, 0.0
        self._poll_due = False
        world.network.listening[host.name] = self
        self.lane.later(world.chance.uniform(0, TICK_S), self._tick)

    @property
    def now(self) -> float:
        return self._timeline.now + self.clock_offset_s

    @property
    def status(self) -> status.GroupStatus:
        return status.describe(self.node, status.Traffic())

    @property
    def stalled(self) -> str:
        return self.node.heartbeats.stalls.current.reason

    def submit(self, command: events.Command) -> None:
        if isinstance(command, events.Freezing):
            self._world.frozen_at = self._timeline.now
        self.node.command(command, self.now)
        self._poll_soon()

    def exit(self) -> None:
        if not self.lane.dead:
            self.lane.dead = True
            self._network.close(self)

    def on_message(self, sender: str, send: Send) -> None:
        if self.node.receive(sender, sender, send.envelope, send.payload, self.now):
            self._poll_soon()
        self.on_bytes(sender, bool(send.payload))

    def greeting(self) -> tuple[bytes, int]:
        return self.node.context.run, self.node.context.me.incarnation

    def on_greeted(self, sender: str, run: bytes, incarnation: int) -> None:
        self.node.greeted(sender, sender, run, incarnation)
        self.on_bytes(sender, False)

    def on_bytes(self, sender: str, bulk: bool) -> None:
        self.node.heard(sender, self._network.rtt_s(sender, self.host.name), bulk, self.now)

    def on_disconnected(self, address: str, refused: bool) -> None:
        self.node.disconnected(address, refused)
        self._poll_soon()

    def on_headway(self, exchange: Exchange, headway: Headway) -> None:
        self.node.advanced(exchange, headway)
        self._poll_soon()

    def on_plan(self, run: bytes, plan: StripePlan) -> None:
        if self.node.is_news(plan):
            self.node.planned(run, plan)
            self._poll_soon()

    def _tick(self) -> None:
        self.lane.later(TICK_S, self._tick)
        self.exchanger.tick()
        context = self.node.context
        context.late_sums = self.exchanger.late_edges()
        context.late_trials = self._sounder.tick(crossings.trials(context))
        self._poll()
        steps = len(self._world.checker.step_times)
        quiet = steps == self._steps > 1 and self.node.view and not self.stalled
        quiet = quiet and self._timeline.now - self._world.frozen_at > _QUIET_S / 4
        self._steps, self._quiet_s = steps, self._quiet_s + TICK_S if quiet else 0.0
        if self._quiet_s > _QUIET_S + 5 * self._world.job.step_s:
            raise Violation(f"{self.host.name} shows health, and no step is taken")

    def _poll_soon(self) -> None:
        if not self._poll_due:
            self._poll_due = True
            self.lane.later(2e-4, self._poll)

    def _poll(self) -> None:
        self._poll_due = False
        began = time.thread_time()
        outputs = self.node.poll(self.now)
        self.deciding_s += time.thread_time() - began
        if self.node.heartbeats.stalls.current.cause == "majority":
            self.lost_at = self._timeline.now
        self._world.checker.polled(self.node)
        for output in outputs:
            if isinstance(output, Send):
                self._network.send(self, output)
            elif isinstance(output, Disconnect):
                self._network.disconnect(self, output.address)
            elif isinstance(output, Knock):
                done = functools.partial(self.node.knocked, output.member, call=output.call)
                self._network.knock(self, output.member.address, done)
            elif isinstance(output, Examine):
                self.donor.attest(output)
            elif isinstance(output, events.Deferred):
                self.on_shipped(output)
            elif isinstance(output, events.Notice):
                self._notify(output)
        self.exchanger.pursue(self.node.exchange, self.node.dispatch)

    def _notify(self, notice: events.Notice) -> None:
        if not isinstance(
            notice, events.Stepped | events.Standing | events.AuditResult | events.Roots
        ):
            self._world.trace(self.host.name, notice)
        if isinstance(notice, events.Left):
            self._world.checker.left(self.node)
            self.lane.later(0.0, self.exit)
        self._on_notice(notice)
