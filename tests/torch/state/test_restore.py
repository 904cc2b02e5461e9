"""A restore takes the checkpoint's state, and the program's settings where it has changed them."""

import copy

import pytest
import safetensors.torch
import torch
from torch.optim import lr_scheduler

import swarmfill
from swarmfill.checkpoint import file_format
from swarmfill.errors import ConfigError, LayoutMismatch, Misloaded, NotReproducible
from swarmfill.state import restoring
from swarmfill.torch import Quantized, Replica, TorchState, optim
from swarmfill.torch.state import probe, tensors
from swarmfill.torch.state.restoring import values_of
from tests.torch import programs
from tests.torch.programs import SAMPLES, Rotary, by_hand, rounds, sampled, scheduled
from tests.torch.runs import DATA, Run, plain, with_scheduler
from tests.torch.state.components import Box
from tests.torch.support import bits, replicated, send

STORED = ["sampled-2", *(f"{n}-{v}" for n in ("scheduled", "by_hand", "rounds") for v in (1, 2))]


cosine = with_scheduler(lambda o, total=8: lr_scheduler.CosineAnnealingLR(o, total))
cycle = with_scheduler(lambda o, total=20: lr_scheduler.OneCycleLR(o, 0.1, total))
decay = with_scheduler(lambda o: lr_scheduler.LambdaLR(o, lambda step: 1 / (1 + step)))
restarts = with_scheduler(lambda o: lr_scheduler.CosineAnnealingWarmRestarts(o, 2, 2))
plateau = with_scheduler(lambda o, wait=0: lr_scheduler.ReduceLROnPlateau(o, "max", patience=wait))
chained = with_scheduler(
    lambda o, gamma=0.9: lr_scheduler.ChainedScheduler(
        [lr_scheduler.ConstantLR(o, total_iters=2), lr_scheduler.ExponentialLR(o, gamma)]
    )
)


def tensor_rate(model, lr=0.01):
    return cosine(model, torch.tensor(lr))


@pytest.mark.parametrize(
    "program",
    [scheduled, sampled, by_hand, plain, cycle, decay, restarts, plateau, chained, tensor_rate],
)
def test_an_unchanged_program_goes_on_bit_for_bit_and_says_nothing(program, caplog):
    first = Run(program, 0).train(5)
    second = Run(program).restore(first)
    assert replicated(second.state) == replicated(first.state)
    assert replicated(second.train(3).state) == replicated(first.train(3).state)
    assert not caplog.records


@pytest.mark.parametrize("name", STORED)
def test_a_checkpoint_of_an_earlier_release_restores_whole(name):
    run, path = Run(getattr(programs, name.partition("-")[0])), DATA / f"{name}.safetensors"
    prefer = {"optimizer": "checkpoint"} if "by_hand" in name else None  # A hook sets its rate.
    assert swarmfill.restore(run.state, path, prefer=prefer) == 4
    ours = run.state.survey()[0].tensors
    for key, tensor in safetensors.torch.load_file(path).items():
        assert bits([ours[key]]) == bits([tensor]), key
    saved = values_of(file_format.read(file_format.Stored(path).map()).description)
    now = values_of(run.state.capture().describe())
    for key in saved.keys() - {"swarmfill", "sampler"}:
        assert now[key] == saved[key]
    assert run.model.norm.num_batches_tracked == (8 if "rounds" in name else 4)


def test_an_earlier_releases_sampler_goes_on_with_its_fifth_batch():
    run = Run(sampled)
    swarmfill.restore(run.state, DATA / "sampled-2.safetensors")
    batches = list(swarmfill.Sampler(40, 4, epochs=2).forecast(0, 1))
    assert list(run.training.sampler.forecast(0, 1)) == batches[4:]


@pytest.mark.parametrize("version", [1, 2])
def test_a_checkpoint_of_an_earlier_release_takes_new_settings(version):
    options = {"lr": 0.5, "weight_decay": 0.25, "total": 7, "clip_norm": 2, "ema_decay": 0.5}
    run = Run(scheduled, **options)
    swarmfill.restore(run.state, DATA / f"scheduled-{version}.safetensors", prefer={"*": "program"})
    assert (run["lr"], run["weight_decay"]) == (Run(scheduled, **options).train(4)["lr"], 0.25)


@pytest.mark.parametrize(("name", "saved"), [("sampled", 0.01), ("by_hand", 0.01 / 16)])
def test_a_new_rate_applies_beside_after_step_and_an_earlier_releases_checkpoint(name, saved):
    """The program must say so, since such a file does not tell what its run began with."""
    run, path = Run(getattr(programs, name), lr=0.5), DATA / f"{name}-2.safetensors"
    before = replicated(run.state)
    with pytest.raises(ConfigError, match=r"prefer=\{'optimizer\.param_groups\.0\.lr'"):
        swarmfill.restore(run.state, path)
    assert replicated(run.state) == before
    for side, rate in (("checkpoint", saved), ("program", 0.5)):
        swarmfill.restore(run.state, path, prefer={"*.lr": side})
        assert run["lr"] == rate


@pytest.mark.parametrize("prefer", ["program", {"*": "mine"}, {1: "program"}])
def test_a_preference_that_names_no_side_is_refused(prefer):
    with pytest.raises(ConfigError, match="prefer maps"):
        swarmfill.restore(Run(sampled).state, DATA / "sampled-2.safetensors", prefer=prefer)


def test_a_layer_that_is_frozen_beside_an_old_checkpoint_is_settled_by_the_program():
    (model := Rotary()).norm.requires_grad_(False)
    run, path = Run(scheduled, model=model), DATA / "scheduled-2.safetensors"
    with pytest.raises(ConfigError, match="requires_grad"):
        swarmfill.restore(run.state, path)
    swarmfill.restore(run.state, path, prefer={"model.norm": "program"})
    assert not model.norm.weight.requires_grad


def test_a_preference_does_not_undo_a_change_that_is_recorded():
    assert Run(plain, lr=0.5).restore(Run(plain).train(2), {"*": "checkpoint"})["lr"] == 0.5


def with_random_features(seed):
    model = Rotary(seed)
    model.inv_freq = torch.rand(3)
    return model


def test_an_unchanged_program_gets_its_random_buffer_back():
    """It must say so, since a new draw looks like a new setting."""
    first, second = (Run(plain, model=with_random_features(seed)) for seed in (0, 1))
    before = replicated(second.state)
    with pytest.raises(ConfigError, match=r"prefer=\{'model\.inv_freq'"):
        second.restore(first.train(2))
    assert replicated(second.state) == before
    second.restore(first, {"model.inv_freq": "checkpoint"})
    assert torch.equal(second.model.inv_freq, first.model.inv_freq)


def test_a_roll_back_needs_no_preference_for_a_buffer_that_forward_passes_change():
    saved, run = Run(plain).train(2), Run(plain)
    run.state.begin_run()
    run.model.inv_freq.mul_(2)
    assert torch.equal(run.restore(saved).model.inv_freq, saved.model.inv_freq)


def test_a_joiner_logs_once_that_its_own_rate_is_replaced(caplog):
    first, same, joiner = Run(by_hand).train(2), Run(by_hand), Run(by_hand, lr=0.5)
    for target in (same, joiner, joiner):
        send(first.state, target.state)
    (said,) = caplog.messages
    assert "optimizer.param_groups.0.lr = 0.5" in said and "0.01" in said


def test_a_checkpoint_restores_on_a_machine_that_a_join_would_refuse(monkeypatch):
    first = Run(scheduled, 0).train(3)
    monkeypatch.setattr(probe, "_digest", lambda *_: b"another processor's")
    monkeypatch.setattr(probe, "_libm_digest", lambda: b"another library's")
    with pytest.raises(NotReproducible):
        send(first.state, Run(scheduled).state)
    second = Run(scheduled).restore(first)
    assert second.learned() == first.learned()
    send(second.state, (joiner := Run(scheduled, 2)).state)
    assert replicated(joiner.state) == replicated(second.state)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"clip_norm": 0.5}, "clip_norm = 0.5. The saved run began with 1.0"),
        ({"compression": Quantized(4)}, "compression = Quantized"),
        ({"weight_decay": 0.5}, "weight_decay = 0.5. The saved run began with 0.01"),
        ({"ema_decay": 0.5}, "no 'ema'"),
        ({"sampler": swarmfill.Sampler(40)}, "no 'sampler'"),
        ({"extra": {"teacher": Rotary(5)}}, "no 'teacher'"),
        ({"seeded": {"counts": torch.nn.BatchNorm1d(2)}}, "no 'seeded.counts'"),
        ({"probe": False}, ""),
    ],
)
def test_a_setting_or_an_object_can_come_and_go_and_the_new_run_can_be_joined(
    options, words, caplog
):
    first = Run(scheduled, 0).train(3)
    second = Run(scheduled, **options).restore(first)
    assert (second.learned(), second["lr"]) == (first.learned(), first["lr"])
    assert second["weight_decay"] == options.get("weight_decay", 0.01)
    assert words in caplog.text
    send(second.train(2).state, (joiner := Run(scheduled, 2, **options)).state)
    assert replicated(joiner.state) == replicated(second.state)
    third = Run(scheduled).restore(second)
    assert (third.learned(), third["weight_decay"]) == (second.learned(), 0.01)


def test_an_average_goes_on_under_a_new_decay():
    first = Run(sampled, 0).train(3)
    second = Run(sampled, ema_decay=0.5).restore(first)
    assert bits(second.training.ema().values()) == bits(first.training.ema().values())


@pytest.mark.parametrize(
    ("before", "after", "options"),
    [
        (plain, plain, {"lr": 0.5}),
        (cosine, cosine, {"lr": 0.5}),
        (cosine, cosine, {"total": 30}),
        (scheduled, scheduled, {"total": 9}),
        (cycle, cycle, {"total": 40}),
        (chained, chained, {"gamma": 0.5}),
        (decay, decay, {"lr": 0.5}),
        (tensor_rate, tensor_rate, {"lr": 0.5}),
        (cosine, decay, {}),
        (plain, cosine, {}),
        (cycle, plain, {}),
    ],
)
def test_a_new_schedule_is_where_it_would_be_had_the_run_begun_with_it(
    before, after, options, caplog
):
    first = Run(before, 0).train(5)
    second, wanted = Run(after, **options).restore(first), Run(after, **options).train(5)
    assert second.learned() == first.learned()
    assert "The rate of 'optimizer' at step 5" in caplog.text
    for _ in range(3):
        assert (second["lr"], second["betas"]) == (wanted["lr"], wanted["betas"])
        second.train(1), wanted.train(1)


def test_a_schedule_that_was_dropped_leaves_nothing_for_the_next(caplog):
    second = Run(plain).restore(Run(cosine).train(2)).train(2)
    third, wanted = Run(scheduled, lr=0.5).restore(second), Run(scheduled, lr=0.5).train(4)
    assert (third["lr"], third["initial_lr"]) == (wanted["lr"], 0.5)
    assert "does not say" not in caplog.text


def test_a_new_rate_counts_as_the_start_of_the_next_restore():
    second = Run(by_hand, lr=0.5).restore(Run(by_hand).train(2)).train(1)
    assert Run(by_hand, lr=0.5).restore(second)["lr"] == 0.25


def test_a_joiners_own_rate_does_not_get_into_the_checkpoint():
    first, joiner = Run(by_hand).train(2), Run(by_hand, lr=0.5)
    send(first.state, joiner.state)
    assert Run(by_hand).restore(joiner)["lr"] == first["lr"]


@pytest.mark.parametrize("given", [0.01, 0.5, 1e-9])
def test_a_plateaus_rate_in_an_old_checkpoint_is_settled_by_the_program(given):
    first = Run(plateau).train(6)
    first.state._began = b""  # As in checkpoints of versions 1 and 2.
    assert first["lr"] < 0.01
    with pytest.raises(ConfigError, match="prefer="):
        Run(plateau, lr=given).restore(first)
    for side, rate in (("checkpoint", first["lr"]), ("program", given)):
        assert Run(plateau, lr=given).restore(first, {"optimizer": side})["lr"] == rate


def test_a_plateau_keeps_its_reductions_under_a_new_patience():
    first = Run(plateau).train(6)
    second = Run(plateau, wait=50).restore(first)
    assert second.train(5)["lr"] == first["lr"] < 0.01


def test_a_schedule_that_ends_before_the_checkpoint_is_an_error():
    with pytest.raises(ConfigError, match="cannot reach step 9"):
        Run(cycle, total=5).restore(Run(cycle).train(9))


def test_a_layer_that_the_program_now_freezes_stays_frozen():
    model = Rotary()
    model.norm.requires_grad_(False)
    second = Run(plain, model=model).restore(first := Run(plain).train(2)).train(2)
    assert torch.equal(model.norm.weight, first.model.norm.weight)
    third = Run(plain).restore(second).train(2)
    assert not torch.equal(third.model.norm.weight, model.norm.weight)


def test_a_scaler_keeps_its_scale_under_a_new_interval():
    def state(**options):
        scaler = torch.amp.GradScaler("cpu", **options)
        return scaler, TorchState(torch.nn.Identity(), {"scaler": scaler})

    (old, source), (new, target) = state(), state(growth_interval=7)
    old.load_state_dict({**old.state_dict(), "scale": 8.0})
    capture = source.capture()
    target.restore(restoring.Saved(capture.describe(), capture.buffers(), 1))
    assert (new.get_scale(), new.get_growth_interval()) == (8, 7)


def test_an_extra_objects_values_are_state_and_one_that_was_built_otherwise_is_named(caplog):
    Run(by_hand, extra={"box": (box := Box(0.25))}).restore(Run(by_hand, extra={"box": Box()}))
    assert box.decay == 0.5
    assert "box.decay was built as 0.25" in caplog.text


class Forgetful:
    def __init__(self, seed, forgets=""):
        self.state = {"count": seed, "seen": list(range(seed)), "sums": torch.full([3], seed)}
        self._forgets = forgets

    def state_dict(self):
        return copy.deepcopy(self.state)

    def load_state_dict(self, state):
        self.state |= {key: state[key] for key in self.state.keys() - {self._forgets} & {*state}}


@pytest.mark.parametrize("forgets", ["count", "seen", "sums"])
def test_an_object_may_keep_a_setting_of_its_own_if_the_program_says_so(forgets):
    own, saved = Forgetful(1, forgets), Run(by_hand, extra={"own": Forgetful(2)})
    Run(by_hand, extra={"own": own}).restore(saved, {f"own.{forgets}": "program"})
    assert str(own.state[forgets]) == str(Forgetful(1).state[forgets])


def test_a_restore_that_does_not_reach_the_model_raises():
    run = Run(by_hand)
    first = next(run.model.parameters())

    def spoil(*_):
        first.detach().add_(1)

    run.optimizer.register_load_state_dict_post_hook(spoil)
    with pytest.raises(Misloaded, match="has other bytes"):
        run.restore(Run(by_hand))


@pytest.mark.parametrize("forgets", ["count", "seen", "sums"])
def test_a_restore_that_does_not_reach_the_programs_state_raises(forgets):
    saved = Run(by_hand, extra={"own": Forgetful(2)})
    Run(by_hand, extra={"own": Forgetful(1)}).restore(saved)
    with pytest.raises(Misloaded, match=forgets):
        Run(by_hand, extra={"own": Forgetful(1, forgets)}).restore(saved)


def with_stages(stages, seed, forgets=""):
    (own := Forgetful(seed, forgets)).state["stages"] = [stages]
    return own, Run(by_hand, extra={"own": own})


def test_a_later_version_of_an_object_may_have_more_keys_at_any_depth():
    later, run = with_stages({"a": 1, "b": 2}, 1, "stages")
    run.restore(with_stages({"a": 1}, 2)[1])
    assert later.state["count"] == 2


def test_a_later_version_may_have_more_keys_than_a_checkpoint_that_does_not_record_them():
    saved = Run(by_hand, extra={"own": Forgetful(2)})
    record, trained = tensors.unpack(saved.state._began)
    del record["swarmfill"]  # As up to commit 3bb0b7c.
    saved.state._began = tensors.pack((record, trained))
    (later := Forgetful(1)).state["version"] = 2
    Run(by_hand, extra={"own": later}).restore(saved)
    assert later.state["count"] == 2


def test_a_later_version_of_an_object_drops_a_saved_value_only_if_the_program_says_so():
    (later, run), saved = with_stages({"a": 1}, 1, "stages"), with_stages({"a": 1, "b": 2}, 2)[1]
    with pytest.raises(Misloaded, match=r"own\.stages\.0\.b"):
        run.restore(saved)
    run.restore(saved, {"own.stages": "program"})
    assert later.state["count"] == 2


def test_a_new_key_does_not_hide_a_value_that_was_not_loaded():
    (later := Forgetful(1, "sums")).state["version"] = 2
    run, saved = Run(by_hand, extra={"own": later}), Run(by_hand, extra={"own": Forgetful(2)})
    with pytest.raises(Misloaded, match=r"own\.sums"):
        run.restore(saved)
    run.restore(saved, {"own.sums": "program"})
    assert later.state["count"] == 2


@pytest.mark.parametrize("trained", [{"a": 1}, {"a": 1, "b": 2, "c": 3}])
def test_keys_that_training_has_added_or_removed_must_be_loaded(trained):
    earlier, saved = with_stages({"a": 1, "b": 2}, 2)
    earlier.state["stages"] = [trained]
    with_stages({"a": 1, "b": 2}, 1)[1].restore(saved)
    with pytest.raises(Misloaded, match=r"own\.stages\.0\.[bc]"):
        with_stages({"a": 1, "b": 2}, 1, "stages")[1].restore(saved)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    ("name", "options"), [("AdamW", {}), ("SGD", {"momentum": 0.9}), ("Muon", {})]
)
def test_a_run_can_move_to_the_portable_optimizer(name, options, dtype):
    def step(model, optimizer):
        model.weight.grad = torch.full_like(model.weight, 0.5)
        optimizer.step()

    models = [torch.nn.Linear(2, 2, bias=False, dtype=dtype) for _ in range(2)]
    stock, portable = (
        getattr(package, name)(model.parameters(), 0.125, **options)
        for package, model in zip((torch.optim, optim), models, strict=True)
    )
    step(models[0], stock)
    capture = TorchState(models[0], {"optimizer": stock}).capture()
    saved = restoring.Saved(capture.describe(), capture.buffers(), 1)
    TorchState(models[1], {"optimizer": portable}).restore(saved)
    step(models[0], stock), step(models[1], portable)
    torch.testing.assert_close(models[1].weight, models[0].weight, atol=0.01, rtol=0)
    for key, value in portable.state[models[1].weight].items():
        theirs = stock.state[models[0].weight][key]
        assert value == 2 if key == "step" else torch.allclose(value, theirs.float(), rtol=0.02)


@pytest.mark.parametrize(
    ("name", "key", "value"),
    [
        ("AdamW", "amsgrad", True),
        ("SGD", "dampening", 0.5),
        ("Muon", "adjust_lr_fn", "match_rms_adamw"),
    ],
)
def test_a_setting_that_the_portable_optimizer_lacks_is_logged(name, key, value, caplog):
    def state_of(package, **options):
        model = torch.nn.Linear(2, 2, bias=False)
        return TorchState(model, {"own": getattr(package, name)(model.parameters(), **options)})

    capture = state_of(torch.optim, **{key: value}).capture()
    state_of(optim).restore(restoring.Saved(capture.describe(), capture.buffers(), 1))
    assert caplog.text.count("own.param_groups.") == 1 and f"0.{key}" in caplog.text


def amsgrad(model):
    optimizer = torch.optim.AdamW(model.parameters(), amsgrad=True)
    return optimizer, Replica(model, optimizer)


@pytest.mark.parametrize(
    ("first", "second", "error", "words"),
    [
        (lambda: Run(plain), lambda: Run(by_hand), LayoutMismatch, "SGD"),
        (lambda: Run(plain), lambda: Run(rounds), LayoutMismatch, "outer"),
        (lambda: Run(plain), lambda: Run(amsgrad), ConfigError, "amsgrad"),
        (
            lambda: Run(by_hand, extra={"old": Box()}),
            lambda: Run(by_hand, extra={"new": Box()}),
            LayoutMismatch,
            "Cannot restore: 'old' is missing here",
        ),
    ],
)
def test_a_change_that_would_lose_state_is_refused_with_nothing_loaded(first, second, error, words):
    run = second()
    before = replicated(run.state)
    with pytest.raises(error, match=words):
        run.restore(first().train(2))
    assert replicated(run.state) == before


def test_diloco_counts_on_through_a_change_of_its_rounds(configs):
    outer = lambda params: optim.SGD(params, 0.25, momentum=0.9, nesterov=True)  # noqa: E731
    run = Run(rounds, inner_steps=3, outer=outer)
    step = swarmfill.restore(run.state, DATA / "rounds-2.safetensors", prefer={"outer": "program"})
    with run.training.found(configs[0], step=step) as worker:
        assert worker.step == 8
        for _ in range(4):  # The rounds end at 9 and 12.
            run.model(SAMPLES).backward()
            worker.commit()
        assert (worker.step, run.training._tally.rounds, run["lr"]) == (12, 6, 0.01 / 2**12)
        assert values_of(run.state.capture().describe())["outer"]["param_groups"][0]["lr"] == 0.25
        with Run(rounds, inner_steps=3).training.standby(configs[1]) as spare:
            assert spare._training.step_of(spare.core) == 12


@pytest.mark.parametrize("inner_steps", [None, 2])
def test_a_finished_run_goes_on_for_more_epochs_in_smaller_batches(inner_steps, configs):
    def finish(saved, batch_size, epochs):
        sampler = swarmfill.Sampler(40, batch_size, epochs=epochs, inner_steps=inner_steps or 1)
        run, seen = Run(rounds if inner_steps else sampled, sampler=sampler), []
        step = run.restore(saved).step if saved else 0
        with run.training.found(configs[0], step=step) as worker:
            for indices in worker.batches(range(40)):
                run.model(SAMPLES[indices]).backward()
                worker.commit()
                seen.append(indices.tolist())
            run.step = worker.core.step
        return run, seen

    _, batches = finish(finish(None, 10, 1)[0], 4, 3)
    assert set(map(len, batches)) == {4}
    assert sorted(index for batch in batches for index in batch) == sorted([*range(40)] * 2)


def in_phases(optimizer, count):
    phases = [lr_scheduler.LinearLR(optimizer, 0.5, total_iters=3) for _ in range(count)]
    return lr_scheduler.SequentialLR(optimizer, phases, list(range(2, 2 * count, 2)))


@pytest.mark.parametrize(("before", "after"), [(3, 2), (2, 3)])
def test_a_schedule_may_have_another_number_of_phases(before, after):
    phased = with_scheduler(in_phases)
    second = Run(phased, count=after).restore(Run(phased, count=before).train(5))
    assert second.train(1)["lr"] == Run(phased, count=after).train(6)["lr"]


def test_a_cycle_that_is_dropped_leaves_the_momentum_as_the_program_has_it():
    cyclic = with_scheduler(lambda o: lr_scheduler.CyclicLR(o, 0.01, 0.1, step_size_up=4))
    assert Run(cosine).restore(Run(cyclic).train(2))["betas"] == (0.9, 0.999)


def growing(model, lr=0.01, weight_decay=0.1):
    optimizer = torch.optim.AdamW(model.linear.parameters(), lr, weight_decay=weight_decay)
    halving = lr_scheduler.ExponentialLR(optimizer, 0.5)

    def add(step):
        if step == 2:
            optimizer.add_param_group({"params": model.norm.parameters(), "lr": 0.02})

    return optimizer, Replica(model, optimizer, halving, after_step=add)


def test_a_group_that_was_added_keeps_its_rate_and_takes_a_new_default():
    options, prefer = {"lr": 0.005, "weight_decay": 0.0}, {"*.lr": "checkpoint", "*": "program"}
    second = Run(growing, **options).restore(Run(growing).train(5), prefer)
    for run in (second, Run(growing, **options).train(5)):
        groups = run.train(1).optimizer.param_groups
        assert [(g["lr"], g["weight_decay"]) for g in groups] == [(0.005 / 64, 0), (0.02 / 16, 0)]


class Milestones(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, steps):
        self.steps = steps
        super().__init__(optimizer)

    def get_lr(self):
        return [rate / 2 ** sum(self.last_epoch >= s for s in self.steps) for rate in self.base_lrs]


def inheriting(model, lr=0.01, eps=1e-8, weight_decay=0.1, steps=(3, 20)):
    """Only the added group has the default weight decay."""
    first = {"params": model.linear.parameters(), "weight_decay": 0.0}
    optimizer = torch.optim.AdamW([first], lr, eps=eps, weight_decay=weight_decay)
    scheduler = Milestones(optimizer, list(steps))

    def add(step):
        if step == 2:
            optimizer.add_param_group({"params": model.norm.parameters(), "initial_lr": lr})
            scheduler.base_lrs.append(lr)

    return optimizer, Replica(model, optimizer, scheduler, after_step=add)


@pytest.mark.parametrize("key", ["lr", "eps", "weight_decay"])
def test_the_program_says_whether_a_new_setting_reaches_an_added_group(key):
    first, run = Run(inheriting).train(5), Run(inheriting, **{key: 0.5})
    assert replicated(Run(inheriting).restore(first).state) == replicated(first.state)
    before = replicated(run.state)
    with pytest.raises(ConfigError, match=rf"prefer=\{{'optimizer\.param_groups\.1\.{key}'"):
        run.restore(first)
    assert replicated(run.state) == before
    new = "group 0" if key == "lr" else "program"
    for side, options in (("checkpoint", {}), (new, {key: 0.5})):
        runs = run.restore(first, {"optimizer": side}).train(1), Run(inheriting, **options).train(6)
        got, wanted = (each.optimizer.param_groups[1][key] for each in runs)
        assert got == wanted


def test_a_schedulers_list_that_happens_to_be_as_long_as_the_groups_takes_its_new_values():
    prefer = {"*": "program", "*.lr": "group 0"}
    run = Run(inheriting, steps=(3, 6)).restore(Run(inheriting).train(5), prefer)
    assert [group["lr"] for group in run.train(1).optimizer.param_groups] == [0.0025] * 2


def added_late(model, lr=0.01, gamma=0.9, in_step=False):
    """The added group begins at the program's rate or, if `in_step`, at the first group's."""
    optimizer = torch.optim.AdamW(model.linear.parameters(), lr)
    scheduler = lr_scheduler.ExponentialLR(optimizer, gamma)

    def add(step):
        if step == 2:
            rates = {"lr": optimizer.param_groups[0]["lr"] if in_step else lr, "initial_lr": lr}
            optimizer.add_param_group({"params": model.norm.parameters(), **rates})
            scheduler.base_lrs.append(lr)

    return optimizer, Replica(model, optimizer, scheduler, after_step=add)


def rates_of(run):
    return [group["lr"] for group in run.optimizer.param_groups]


def at_a_constant(model, lr=0.01):
    optimizer = torch.optim.AdamW(model.linear.parameters(), lr)

    def add(step):
        if step == 2:
            optimizer.add_param_group({"params": model.norm.parameters(), "lr": 0.01})

    return optimizer, Replica(model, optimizer, after_step=add)


@pytest.mark.parametrize(
    ("program", "steps", "before", "after"),
    [
        pytest.param(added_late, 5, {}, {"lr": 0.5}, id="other rates"),
        pytest.param(added_late, 5, {"gamma": 1.0}, {}, id="equal under the old schedule"),
        pytest.param(added_late, 2, {"gamma": 1.0}, {}, id="added in the last step"),
        pytest.param(at_a_constant, 5, {}, {"lr": 0.5}, id="equal by chance"),
    ],
)
def test_the_program_has_no_new_rate_for_an_added_group(program, steps, before, after):
    first, run = Run(program, **before).train(steps), Run(program, **after)
    unloaded = replicated(run.state)
    with pytest.raises(ConfigError, match=r"optimizer\.param_groups\.1\.lr"):
        run.restore(first, {"optimizer": "program"})
    assert replicated(run.state) == unloaded


def test_a_group_that_was_added_in_the_last_step_does_not_take_a_new_schedule_early():
    with pytest.raises(ConfigError, match=r"optimizer\.param_groups\.1\.lr.*Nothing was loaded"):
        Run(inheriting, steps=(1, 20)).restore(Run(inheriting).train(2), {"*": "program"})


def test_an_added_groups_rate_can_be_set_after_the_restore():
    first, run = Run(added_late).train(5), Run(added_late, lr=0.5)
    run.restore(first, {"optimizer.param_groups.1.lr": "checkpoint"})
    run.optimizer.param_groups[1]["lr"] *= 0.5 / 0.01
    assert rates_of(run.train(2)) == pytest.approx(rates_of(Run(added_late, lr=0.5).train(7)))


def test_an_added_group_takes_the_new_rate_of_the_group_that_the_program_names():
    first, options = Run(added_late, in_step=True).train(5), {"lr": 0.5, "in_step": True}
    run = Run(added_late, **options).restore(first, {"optimizer": "group 0"})
    assert rates_of(run.train(2)) == rates_of(Run(added_late, **options).train(7))


def with_two_rates(model, lr=0.01):
    groups = [{"params": model.linear.weight}, {"params": model.linear.bias, "lr": lr / 2}]
    optimizer = torch.optim.AdamW(groups, lr)
    scheduler = lr_scheduler.LambdaLR(optimizer, [lambda _: 1, lambda step: 1 / (1 + step)])

    def add(step):
        if step == 2:
            optimizer.add_param_group({"params": model.norm.parameters(), "initial_lr": lr / 2})
            scheduler.base_lrs.append(lr / 2)
            scheduler.lr_lambdas.append(scheduler.lr_lambdas[1])

    return optimizer, Replica(model, optimizer, scheduler, after_step=add)


def test_an_added_group_can_follow_any_group_that_the_optimizer_is_built_with():
    first, run = Run(with_two_rates).train(5), Run(with_two_rates, lr=0.5)
    with pytest.raises(ConfigError, match=r"follow group 2.*Nothing was loaded"):
        run.restore(first, {"optimizer": "group 2"})
    run.restore(first, {"optimizer": "group 1"})
    assert rates_of(run.train(2)) == rates_of(Run(with_two_rates, lr=0.5).train(7))


def test_naming_a_group_settles_nothing_but_rates():
    with pytest.raises(ConfigError, match=r"optimizer\.param_groups\.1\.eps"):
        Run(inheriting, eps=0.5).restore(Run(inheriting).train(5), {"*": "group 0"})
