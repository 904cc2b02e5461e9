"""Rolling joins of real workers, each a thread, while the group trains."""

import contextlib
import dataclasses
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import xxhash
from torch import nn

from swarmfill.torch import DiLoCo, Replica
from swarmfill.torch.state.sentinel import Sentinel
from swarmfill.worker.checking.hasher import Hasher
from tests.torch import optimizers
from tests.torch.optimizers import SEPARABLE
from tests.worker.trickle import one_bundle_at_a_time

BUDGET_BYTES = 3 << 20
"""Under the size of the weights alone, so that the state has to roll."""
ROOMY_BYTES = 60 << 20


class Trainer:
    """Its rate changes at every step, its gradient is clipped, and every fifth step is skipped."""

    def __init__(self, seed, make=SEPARABLE["AdamW"], inner_steps=None, device="cpu", **options):
        torch.manual_seed(seed)
        self.model = nn.Sequential(*(nn.Linear(64, 64) for _ in range(12)))
        for layer in self.model:
            layer.register_buffer("table", torch.rand(1 << 16))
        self.model[3].weight.data = self.model[3].weight.data.T
        if make is SEPARABLE["fused"]:
            self.model[3].weight.data = self.model[3].weight.data.contiguous()
        self.device = device
        self.model.to(device)
        self.optimizers = make(list(self.model.parameters()))
        schedulers = [torch.optim.lr_scheduler.ExponentialLR(o, 0.99) for o in self.optimizers]
        options |= {"clip_norm": 0.01, "constant_buffers": ["*.table"]}
        self.training = (
            DiLoCo(self.model, self.optimizers, schedulers, inner_steps=inner_steps, **options)
            if inner_steps
            else Replica(self.model, self.optimizers, schedulers, **options)
        )
        self.digests, self.scopes, self.skipped = {}, set(), 0
        self.local, self.changes = bool(inner_steps), 0
        self._apply, self.training.apply = self.training.apply, self.apply

    def apply(self, update):
        self._apply(update)
        if update.partial:
            self.scopes.add(update.scope)
            self.skipped += not update.contributors
        else:
            # A DiLoCo worker's model is its trainer's, and goes on while updates are applied.
            named = self.training.state.tensors.items()
            group = {name.removeprefix("model."): each.detach() for name, each in named}
            self.digests[update.step] = self.digest(group if self.local else {})
            self.changes += bool(update.contributors) or not self.local

    def digest(self, instead=()):
        """Read without the adapter, so that it cannot vouch for itself."""
        own = [] if self.local else self.optimizers
        states = [o.state[p] for o in own for p in self.model.parameters() if p in o.state]
        weights = self.model.state_dict() | dict(instead)
        values = [*weights.values(), *torch.utils._pytree.tree_leaves(states)]
        arrays = (torch.as_tensor(each).detach().cpu().float().numpy() for each in values)
        return xxhash.xxh3_128_digest(b"".join(array.tobytes() for array in arrays))

    def step(self, worker):
        loss = (
            self.model(torch.ones(2, 64, device=self.device) * math.sin(worker.step))
            .square()
            .mean()
        )
        (loss * (math.inf if worker.core.step % 5 == 4 else 1)).backward()
        return worker.commit(loss)


class Group:
    def __init__(self, configs, stack):
        self.configs, self.stack, self.members = configs, stack, []
        self._threads, self._stop = stack.enter_context(ThreadPoolExecutor(3)), threading.Event()
        self._jobs = []

    def config(self, budget_bytes=BUDGET_BYTES):
        own = self.configs[len(self.members)]
        return dataclasses.replace(own, snapshot_budget_bytes=budget_bytes)

    def start(self, trainer, budget_bytes=BUDGET_BYTES, steps=3):
        enter = trainer.training.join if self.members else trainer.training.found
        self.run(trainer, enter(self.config(budget_bytes)))
        self.pass_steps(steps)

    def run(self, trainer, worker):
        def train():
            with worker:
                while not self._stop.wait(0.01):
                    trainer.step(worker)

        self.members.append((trainer, worker))
        self._jobs.append(self._threads.submit(train))
        self.stack.callback(self._jobs[-1].result)
        self.stack.callback(self._stop.set)

    def wait_for(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            assert not any(job.done() and [job.result()] for job in self._jobs)
            assert time.monotonic() < deadline
            time.sleep(0.005)

    def pass_steps(self, count):
        founder = self.members[0][1].core
        goal = founder.step + count
        self.wait_for(lambda: founder.step >= goal)

    def moment(self):
        """A pull gets one bundle for each step."""
        return self.members[0][1].core.step if self.members else 0

    def assert_trains_alike(self, trainer, worker):
        """Gives the report."""
        self.run(trainer, worker)
        self.assert_alike(trainer, worker.report.commit_step + 6)
        assert worker.statistics().reloads == 0
        return worker.report

    def assert_alike(self, trainer, step):
        founder = self.members[0][0]
        self.wait_for(lambda: step in trainer.digests and step in founder.digests)
        assert trainer.digests[step] == founder.digests[step]
        assert len(set(founder.digests.copy().values())) > founder.changes / 2


@pytest.fixture
def group(configs, monkeypatch):
    with contextlib.ExitStack() as stack:
        group = Group(configs, stack)
        one_bundle_at_a_time(monkeypatch, lambda: group.moment())
        yield group


def assert_rolled(report, trainer):
    assert (report.parts > 1, report.fallback, report.retries) == (True, "", 0)
    assert len(trainer.scopes) > 2


@pytest.mark.parametrize("kind", ["AdamW", "SGD", "Adafactor", "Muon", "portable", "copying"])
def test_a_replica_rolls_in_bit_equal(group, kind):
    group.start(Trainer(0, SEPARABLE[kind], ema_decay=0.9))
    trainer = Trainer(1, SEPARABLE[kind], ema_decay=0.9)
    worker = trainer.training.join(group.config())
    assert_rolled(group.assert_trains_alike(trainer, worker), trainer)
    assert trainer.skipped


def test_diloco_rolls_in_and_its_model_is_loaded_once_it_is_whole(group):
    founder, seen = Trainer(0, inner_steps=2), []
    group.start(founder)
    group.wait_for(lambda: founder.training._outer.state)  # The layout grows in the first round.
    group.pass_steps(1)
    trainer = Trainer(1, inner_steps=2, after_load=lambda: seen.append(trainer.digest()))
    worker = trainer.training.join(group.config())
    assert len(seen) == 1
    assert_rolled(group.assert_trains_alike(trainer, worker), trainer)
    assert seen[0] in list(founder.digests.values())


def test_a_standby_rolls_in_from_two_members(group):
    group.start(Trainer(0))
    group.start(Trainer(1))
    trainer = Trainer(2)
    standby = group.stack.enter_context(trainer.training.standby(group.config()))
    standby.promote()
    assert_rolled(group.assert_trains_alike(trainer, standby.wait()), trainer)


def test_a_joiner_rolls_in_the_optimizer_state_that_it_lacks(group):
    group.start(Trainer(0))
    trainer = Trainer(1)
    own_bytes = trainer.training.state.capture().describe().nbytes
    worker = trainer.training.join(group.config(own_bytes + 1))
    assert_rolled(group.assert_trains_alike(trainer, worker), trainer)


def test_a_member_whose_optimizer_is_corrupted_is_repaired(group):
    group.moment = object
    loads = []
    trainers = [Trainer(0), Trainer(1), Trainer(2, after_load=lambda: loads.append(True))]
    for trainer in trainers:
        group.start(trainer)
    group.pass_steps(10)
    worker = group.members[2][1]
    trainer.optimizers[0].state[trainer.model[3].weight]["exp_avg_sq"][0, 1] += 1
    group.wait_for(lambda: len(loads) == 2 and worker.statistics().reloads)
    group.assert_alike(trainer, group.members[0][1].step + 10)
    assert worker.statistics().reloads == 1


def test_an_optimizers_state_may_appear_during_the_join(group):
    founder, trainer = Trainer(0), Trainer(1)
    first = founder.training.found(group.config())
    group.members.append(None)
    config, _ = group.config(), group.members.pop()

    def progressed(_):
        if not group.members:
            group.run(founder, first)

    report = group.assert_trains_alike(
        trainer, trainer.training.join(config, on_progress=progressed)
    )
    assert report.parts > 1 and not report.fallback


def test_a_donor_serves_nothing_while_other_weights_are_swapped_in(configs, monkeypatch):
    founder, trainer, swapped, looks = Trainer(0), Trainer(1), Sentinel.swapped, []
    monkeypatch.setattr(Sentinel, "swapped", lambda self: looks.append(now := swapped(self)) or now)
    params = list(founder.model.parameters())
    with founder.training.found(configs[0]) as first, ThreadPoolExecutor(1) as pool:
        founder.step(first)
        kept = [p.detach().clone() for p in params]
        for param in params:
            param.data.add_(1)
        joining = pool.submit(trainer.training.join, configs[1])
        while looks.count(True) < 20 and not joining.done():
            time.sleep(0.01)
        for param, values in zip(params, kept, strict=True):
            param.data.copy_(values)
        with joining.result() as second:
            assert second.report.parts > 1 and not second.report.retries
            assert trainer.digest() == founder.digest()


def test_a_hash_beside_the_training_is_not_of_weights_that_are_swapped_in():
    state = Trainer(0).training.state
    with contextlib.closing(Hasher()) as hasher:
        root, capture = hasher.root(state), state.capture()
        kept = (first := next(iter(state.tensors.values()))).detach().clone()
        first.data.add_(1)
        hasher.start(capture)
        hasher._background.submit(bool).result()
        first.data.copy_(kept)
        assert hasher.root(state) == root


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"make": lambda params: [optimizers.Prodigious(params)]}, "(Prodigious) gives other bits"),
        ({"after_step": int}, "after_step"),
        ({"make": lambda params: [optimizers.TwoFaced(params)]}, "gave other bytes"),
    ],
    ids=["probed", "hook", "false claim"],
)
def test_what_is_not_separable_is_pulled_whole_and_says_why(group, options, reason):
    group.start(Trainer(0, **options), ROOMY_BYTES)
    trainer = Trainer(1, **options)
    worker = trainer.training.join(group.config())
    report = group.assert_trains_alike(trainer, worker)
    assert report.parts == 1 and reason in report.fallback
    assert bool(trainer.scopes) == (reason == "gave other bytes")


@pytest.mark.parametrize("hooked", [0, 1], ids=["donor", "joiner"])
def test_a_hook_on_one_worker_keeps_nobody_out(group, hooked):
    trainers = Trainer(0), Trainer(1)
    trainers[hooked].optimizers[0].register_step_post_hook(lambda *_: None)
    group.start(trainers[0], ROOMY_BYTES)
    report = group.assert_trains_alike(trainers[1], trainers[1].training.join(group.config()))
    assert report.parts == 1 and report.fallback


@pytest.mark.parametrize("by_pointer", [False, True])
def test_a_swap_of_any_one_parameter_is_noticed(by_pointer):
    state = Trainer(0).training.state
    capture = state.capture()
    for param in (each for each in state.tensors.values() if each.requires_grad):
        kept = param.data if by_pointer else param.data.clone()
        param.data = param.data + 1 if by_pointer else param.data.add_(1)
        assert capture.swapped()
        param.data = kept if by_pointer else param.data.copy_(kept)
        assert not capture.swapped()
