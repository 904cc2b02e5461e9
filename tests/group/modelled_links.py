"""A learner whose group is behind modelled links, on a simulated clock."""

import random
from collections import Counter, deque

from swarmfill.group import events
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Send, Slice
from swarmfill.group.node.machine import Node

TICK_S = 0.01
STEP_TICKS = 40
MESSAGE_BYTES = 100


class Link:
    """From a member to the learner. The way back is instant."""

    def __init__(self, bytes_per_s):
        self.bytes_per_s, self.queue, self.credit_bytes = bytes_per_s, deque(), 0.0

    def arrivals(self):
        self.credit_bytes = self.credit_bytes + self.bytes_per_s * TICK_S if self.queue else 0.0
        while self.queue and MESSAGE_BYTES + len(self.queue[0].payload) <= self.credit_bytes:
            self.credit_bytes -= MESSAGE_BYTES + len(self.queue[0].payload)
            yield self.queue.popleft()


class Group:
    """Steps every 400 ms. `shares` are the links' rates, as shares of what the updates need."""

    def __init__(self, update_bytes, shares, log_bytes=96 << 20):
        self.update_bytes, self.needed = update_bytes, update_bytes / (STEP_TICKS * TICK_S)
        self.links = {f"w{n}": Link(share * self.needed) for n, share in enumerate(shares)}
        self.nodes = {
            name: Node(Member(name, 1, name, ""), log_bytes=log_bytes)
            for name in (*self.links, "j0")
        }
        self.ticks, self.notices, self.updates = 0, [], {}
        self.sliced_bytes, self.carried = Counter(), lambda name, send: send
        self.nodes["w0"].command(events.Found(0, "mean", len(shares), 1000), 0.0)
        for name in list(self.links)[1:]:
            self.nodes[name].command(events.Follow(self.view.run, 0, ("w0",), 1 << 40), 0.0)
            self.nodes[name].command(events.Admit(), 0.0)

    @property
    def view(self):
        return self.nodes["w0"].view

    @property
    def now(self):
        return self.ticks * TICK_S

    @property
    def lag(self):
        return self.view.step - max((each.step for each in self.heard(events.Stepped)), default=1)

    def heard(self, kind):
        return [each for each in self.notices if isinstance(each, kind)]

    def follow(self, backlog_steps, pulled=True):
        self.run(60, lambda: self.view.step > backlog_steps)
        learner = self.nodes["j0"]
        learner.command(events.Follow(self.view.run, 1, tuple(self.links), 1 << 40), self.now)
        if pulled:
            learner.command(events.Applied(1), self.now)
        return self

    def run(self, seconds, until=lambda: False):
        for _ in range(round(seconds / TICK_S)):
            if until() or self.heard(events.Behind):
                return
            self.ticks += 1
            for name, link in self.links.items():
                self._poll(name)
                for send in link.arrivals():
                    self._deliver(name, self.carried(name, send))
                if link.queue and link.bytes_per_s:
                    self.nodes["j0"].heard(name, TICK_S, True, self.now)
            self._poll("j0")

    def require_caught_up(self, within_s):
        self.run(within_s, lambda: self.lag == 0)
        assert (self.lag, self.heard(events.Behind)) == (0, [])
        got = [(each.step, bytes(each.payload)) for each in self.heard(events.Stepped)]
        assert got == [(step, self.updates[step]) for step in range(2, self.view.step + 1)]

    def _deliver(self, name, send):
        if send:
            if isinstance(send.envelope.body, Slice):
                self.sliced_bytes[name] += len(send.payload)
            self.nodes[send.address].receive(name, name, send.envelope, send.payload, self.now)

    def _poll(self, name):
        node = self.nodes[name]
        if self.ticks % STEP_TICKS == 0 and node.context.ranked:
            node.command(events.Contribute(node.view.step, 1.0, self._gradient(name)), self.now)
        for output in node.poll(self.now):
            if isinstance(output, Send):
                if output.address == "j0":
                    self.links[name].queue.append(output)
                else:
                    self._deliver(name, output)
            elif name == "j0":
                self.notices.append(output)
            elif isinstance(output, events.Stepped):
                self.updates.setdefault(output.step, bytes(output.payload))
                node.command(events.Applied(output.step), self.now)
        if node.member and not node.context.ranked:
            node.command(events.Alive(), self.now)

    def _gradient(self, name):
        """No two slices are alike. Each value's last byte keeps it finite."""
        values = bytearray(random.Random(self.ticks).randbytes(self.update_bytes))
        values[3::4] = b"\x3f" * (self.update_bytes // 4)
        return bytes(values)
