"""Rolling joins of real workers, each a thread, while the group trains."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

from swarmfill import NotReproducible
from swarmfill.torch.state.sentinel import Sentinel
from swarmfill.worker.checking.hasher import Hasher
from tests.torch import optimizers
from tests.torch.optimizers import SEPARABLE
from tests.torch.rolling import ROOMY_BYTES, Group, Trainer, assert_rolled
from tests.torch.rolling import group as group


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


def only(kind):
    return lambda params: [kind(params)]


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"make": only(optimizers.Prodigious), "probe": False}, "probe=False"),
        ({"after_step": int}, "after_step"),
        ({"make": only(optimizers.TwoFaced)}, "gave other bytes"),
    ],
    ids=["declared", "hook", "false claim"],
)
def test_what_is_not_separable_is_pulled_whole_and_says_why(group, options, reason):
    group.start(Trainer(0, **options), ROOMY_BYTES)
    trainer = Trainer(1, **options)
    worker = trainer.training.join(group.config())
    report = group.assert_trains_alike(trainer, worker)
    assert report.parts == 1 and reason in report.fallback
    assert bool(trainer.scopes) == (reason == "gave other bytes")


@pytest.mark.parametrize("kind", ["Normalized", "Prodigious", "Decaying", "Strict"])
def test_an_unknown_optimizer_that_is_not_separable_costs_a_joiner_only_time(group, kind):
    make = only(getattr(optimizers, kind))
    group.start(Trainer(0, make), ROOMY_BYTES)
    trainer = Trainer(1, make)
    group.assert_trains_alike(trainer, trainer.training.join(group.config()))
    assert trainer.scopes


def test_a_load_that_refuses_unfilled_tensors_costs_a_joiner_only_time(group):
    class Validating(torch.optim.SGD):
        def step(self):
            super().step()
            for param in self.param_groups[0]["params"]:
                self.state[param].setdefault("scale", torch.full_like(param, 0.37))

        def load_state_dict(self, state_dict):
            assert all((each["scale"] == 0.37).all() for each in state_dict["state"].values())
            super().load_state_dict(state_dict)

    group.start(Trainer(0, only(Validating)), ROOMY_BYTES)
    trainer = Trainer(1, only(Validating))
    report = group.assert_trains_alike(trainer, trainer.training.join(group.config()))
    assert report.parts == 1 and "AssertionError" in report.fallback


def test_joiners_whose_own_optimizer_gives_other_bits_stop_and_harm_nobody(configs, request):
    """No probe runs the program's optimizer, so the roots have to find them. No step is skipped."""

    class Steady(Trainer):
        def step(self, worker):
            (loss := self.model(torch.ones(2, 64)).square().mean()).backward()
            return worker.commit(loss)

    group = Group(configs, stack := contextlib.ExitStack())
    request.addfinalizer(stack.close)
    group.start(founder := Steady(0, SEPARABLE["counters"]), ROOMY_BYTES)

    def drift(config):
        trainer = Steady(1, SEPARABLE["counters"])
        trainer.optimizers[0].factor = lambda *_: 1.5
        with pytest.raises(NotReproducible), trainer.training.join(config) as worker:
            for _ in range(5000):
                trainer.step(worker)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(drift, group.configs[1:]))
    group.pass_steps(3)
    assert group.members[0][1].statistics().reloads == 0 and not founder.scopes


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
