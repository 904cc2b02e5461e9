"""Plays a group by hand on real arrays, so that a test can make it misbehave."""

import json

import numpy as np

from swarmfill.lab import history as h
from swarmfill.lab import scenario
from swarmfill.lab.model import Model
from swarmfill.lab.network import Load
from swarmfill.lab.run import Run, Stage
from swarmfill.lab.workload import Gradients, Workload

SIZES = {"seed": 3, "state_bytes": 50_000, "tensors": 5, "update_bytes": 64}
WORKLOAD = Workload(**SIZES)
FOUNDERS = ("w0", "w1", "w2")


class Story:
    def __init__(self, founders=FOUNDERS, gbps=10, joiners=("j0",), **settings):
        hosts = [
            {"name": name, "region": "r", "nic_gbps": 25, "member": name in founders}
            for name in (*founders, *joiners)
        ]
        link = {"a": "r", "b": "r", "gbps": gbps, "rtt_ms": 2}
        times = {"step_ms": 400, "duration_ms": 1e6}
        self.scenario = scenario.parse(
            json.dumps(SIZES | times | settings | {"hosts": hosts, "regions": [link]}).encode()
        )
        self.now_s, self.step = 0.0, 0
        self.histories, self.models, self.members = {}, {}, []
        self.fired, self.entries = [], []
        for name in founders:
            self._start(name, "first")
            self.admit(name)

    def note(self, name, kind, *fields):
        self.now_s += 1e-4
        self.histories[name].add(kind(*fields, at_s=self.now_s))

    def fire(self, event):
        self.fired.append((1000 * self.now_s, event))

    def train(
        self,
        steps=1,
        *,
        contributors=None,
        summed=None,
        updates=(),
        size=None,
        ranks=None,
        flaws=(),
    ):
        """`summed` are the gradients really in the update, and `updates` replace a host's."""
        for _ in range(steps):
            names = tuple(contributors or self.members)
            for rank, name in zip(ranks or range(99), self.members, strict=False):
                flaw = dict(flaws).get(name)
                self.note(name, h.Offered, self.step, rank, size or len(self.members), flaw)
            self.now_s += 0.4
            self.step += 1
            usual = Gradients(WORKLOAD).update_digest(summed or names, self.step)
            for name in self.members:
                model, update = self.models[name], dict(updates).get(name, usual)
                odd = self.histories[name].defect == "apply"
                held, change = model.step, model.advance_common(update[::-1] if odd else update)
                probes = model.change_all(change)
                self.note(name, h.Applied, self.step, held, names, len(names), update, probes)
                self.note(name, h.Committed, self.step, name in names, False, 0.0)

    def call_join(self, neighbors=FOUNDERS, defect=None, name="j0"):
        event = scenario.Join(name, tuple(neighbors), defect=defect, at_ms=1000 * self.now_s)
        self.fire(event)
        self._start(name, "join", defect)
        self.entries.append((event, self.histories[name]))

    def pull(self, name="j0", donor="w0", share=1.0):
        self.copy(name, donor)
        self.progress(name, donor, share)

    def progress(self, name="j0", donor="w0", share=1.0):
        total = WORKLOAD.state_bytes
        sent = int(share * total)
        self.note(name, h.Progressed, self.step, sent, total, {donor: sent}, 0, sent, 0)

    def copy(self, name, donor, parts=None):
        ours, theirs = self.models[name].state, self.models[donor].state
        if parts is None:
            ours |= {key: value for key, value in theirs.items() if key != "tensors"}
        for key in theirs["tensors"] if parts is None else parts:
            np.copyto(ours["tensors"][key], theirs["tensors"][key])

    def roll(self, parts, name="j0"):
        """Applies the next update to some parts. Returns what it does to them."""
        model = self.models[name]
        usual = self.histories["w0"].all(h.Applied)[model.step]
        change, scope = model.advance_common(usual.update), model.division.scope(parts)
        model.change_some(change, scope)
        fields = usual.step, usual.held, usual.contributors, usual.weight, usual.update
        self.note(name, h.Applied, *fields, None, 0.0, np.packbits(scope).tobytes())
        return change

    def admit(self, name="j0", account=None):
        self.members.append(name)
        self.note(name, h.Joined, self.step, account)
        self.hash(name, "join")

    def join(self, donor="w0", defect=None):
        self.call_join(self.members, defect)
        self.pull(donor=donor)
        self.admit()

    def hash(self, name, occasion="sample"):
        model = self.models[name]
        digests = model.probe_digest(), model.rest_digest(1)
        self.note(name, h.Hashed, model.step, occasion, self.now_s + 1e-5, *digests)

    def corrupt(self, name):
        self.fire(scenario.Corrupt((name,)))
        self.note(name, h.Corrupted)
        self.models[name].flip(100)

    def reload(self, name, donor):
        self.note(name, h.Offered, self.step, None, len(self.members))
        self.copy(name, donor)
        self.note(name, h.Committed, self.step, False, True, 0.0)
        self.hash(name, "reload")

    def kill(self, name):
        self.fire(scenario.Kill((name,)))
        self.note(name, h.Ended, "killed")
        self.members = [each for each in self.members if each != name]

    def end(self, machine_limited=False):
        end_s = self.now_s
        for name in self.members:
            self.hash(name, "final")
        stage = Stage(
            self.scenario, self.fired, self.entries, "packet", Load(0, int(machine_limited), 0)
        )
        return Run(list(self.histories.values()), 0.0, end_s, stage)

    def _start(self, name, role, defect=None):
        self.histories[name] = h.History(
            h.Started(name, WORKLOAD, defect, h.VERSION, at_s=self.now_s)
        )
        self.models[name] = Model(WORKLOAD, blank=role == "join")
        self.note(name, h.Called, role)
