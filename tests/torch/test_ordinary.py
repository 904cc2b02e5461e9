"""Models and optimizers that need more than a state dict. They train as in plain PyTorch, and a
joiner goes on with the same bits."""

import collections
import contextlib
import copy
import functools
import itertools
import logging

import msgspec
import pytest
import torch
from torch import nn
from torch.nn.utils import parametrize
from torch.optim.lr_scheduler import LambdaLR
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.optim.swa_utils import AveragedModel

from swarmfill import ConfigError, LayoutMismatch, NotReproducible, UnsupportedValue
from swarmfill.group.events import AuditResult
from swarmfill.state import restoring
from swarmfill.torch import DiLoCo, Quantized, Replica, optim
from swarmfill.worker.checking.differences import Differences
from tests.torch.schemes.jobs import CallsBack, Job
from tests.torch.state.components import Box
from tests.torch.support import Net, bits, loss_of, replicated, send, together, train, update_from


def third_party(name):
    return pytest.importorskip(name)


def mlp(seed):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Embedding(11, 8), nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 11))


def backward(member, step, rank=0):
    tokens = torch.randint(11, (4,), generator=torch.Generator().manual_seed(step * 100 + rank))
    loss = nn.functional.cross_entropy(member[0](tokens).float(), (tokens * 3 + 1) % 11)
    loss.backward()
    return loss


def joined(build, steps=7, backward=backward):
    """`build(seed)` gives a model first and its replica last. Gives both members at the end."""
    first, joiner = build(0), build(1)
    train([first], range(steps), backward)
    send(first[-1].state, joiner[-1].state)
    train([first, joiner], range(steps, 2 * steps), backward)
    assert replicated(first[-1].state) == replicated(joiner[-1].state)
    assert bits(first[0].parameters()) == bits(joiner[0].parameters())
    return first, joiner


def restore(saved, into, step):
    capture = saved.state.capture()
    restoring.restore(into.state, restoring.Saved(capture.describe(), capture.buffers(), step))


def plainly(model, optimizer, steps, after=lambda step: None):
    for step in range(steps):
        backward((model,), step)
        optimizer.step()
        optimizer.zero_grad()
        after(step + 1)
    return model


def wrapping(name, package="pytorch_optimizer", inner=torch.optim.AdamW):
    return lambda params: getattr(third_party(package), name)(inner(params, lr=0.01))


def prepared(params):
    accelerator = third_party("accelerate").Accelerator(cpu=True)
    return accelerator.prepare(torch.optim.AdamW(params, lr=0.01))


def nested(params):
    return third_party("pytorch_optimizer").Lookahead(wrapping("OrthoGrad")(params))


OPTIMIZERS = {
    "prepared": prepared,
    "Lookahead": wrapping("Lookahead"),
    "OrthoGrad": wrapping("OrthoGrad"),
    "TRAC": wrapping("TRAC"),
    "nested": nested,
    "schedule-free": lambda params: third_party("schedulefree").AdamWScheduleFree(params),
    "schedule-free wrapper": wrapping("ScheduleFreeWrapper", inner=torch.optim.RMSprop),
    "not an Optimizer": wrapping("ScheduleFreeWrapper", "schedulefree", torch.optim.SGD),
}


def member_with(make, seed, **options):
    optimizer = make((model := mlp(seed)).parameters())
    return model, optimizer, Replica(model, optimizer, **options)


@pytest.mark.parametrize("kind", OPTIMIZERS)
def test_an_optimizer_within_another_trains_and_is_joined_and_restored(kind, caplog):
    build = functools.partial(member_with, OPTIMIZERS[kind])
    optimizer = OPTIMIZERS[kind]((plain := mlp(0)).parameters())
    getattr(optimizer, "train", bool)()
    train([member := build(0)], range(7), backward)
    assert bits(member[0].parameters()) == bits(plainly(plain, optimizer, 7).parameters())
    restore(member[-1], (restored := build(1))[-1], 7)
    train([member, restored], range(7, 14), backward)
    assert bits(member[0].parameters()) == bits(restored[0].parameters())
    joined(build)
    assert not [record for record in caplog.records if record.levelno >= logging.WARNING]


def test_a_joiner_with_another_inner_optimizer_is_refused():
    group, joiner = (
        member_with(wrapping("Lookahead", inner=inner), 0)
        for inner in (torch.optim.AdamW, torch.optim.RMSprop)
    )
    with pytest.raises(LayoutMismatch, match="Lookahead around torch's RMSprop here"):
        send(group[-1].state, joiner[-1].state)


def test_diloco_takes_a_prepared_optimizer(configs):
    optimizer = prepared((model := mlp(0)).parameters())
    with DiLoCo(model, optimizer, inner_steps=2).found(configs[0]) as worker:
        worker.commit(backward((model,), 0))
    assert optimizer.state


def test_a_step_that_draws_random_numbers_draws_the_same_everywhere():
    first, _ = joined(functools.partial(member_with, wrapping("Magma")))
    before = torch.get_rng_state()
    train([first], [14], backward)
    assert torch.equal(torch.get_rng_state(), before)


class Choosy(torch.optim.SGD):
    def step(self):
        assert all(param.mark for param in self.param_groups[0]["params"])
        super().step()


def test_an_optimizer_that_steps_only_its_own_parameters_trains_unprobed():
    def make(params):
        for param in (params := list(params)):
            param.mark = True
        return Choosy(params)

    joined(functools.partial(member_with, make))


@pytest.mark.parametrize(
    ("make", "cause"),
    [
        (torch.optim.LBFGS, "LBFGS needs a closure"),
        (lambda p: third_party("pytorch_optimizer").SAM(p, torch.optim.SGD), "SAM needs a closure"),
        (lambda p: third_party("pytorch_optimizer").AdaHessian(p), "AdaHessian cannot step on"),
    ],
)
def test_a_step_that_needs_more_than_the_gradient_is_refused_without_advice(make, cause):
    with pytest.raises(UnsupportedValue, match=f"'optimizer': {cause}") as refusal:
        member_with(make, 0)
    assert "probe" not in str(refusal.value)


def test_state_that_cannot_be_sent_is_refused_with_advice_that_works(configs):
    optimizer = third_party("pytorch_optimizer").AdaShift((model := mlp(0)).parameters())
    with pytest.raises(UnsupportedValue, match=r"AdaShift keeps 'grad_queue' .* DiLoCo can use it"):
        Replica(model, optimizer)
    with DiLoCo(model, optimizer, inner_steps=2).found(configs[0]) as worker:
        worker.commit(backward((model,), 0))
    assert optimizer.state


@pytest.mark.parametrize("kind", [torch.optim.SparseAdam, torch.optim.Adagrad, torch.optim.SGD])
def test_sparse_gradients_move_only_their_rows(kind):
    def build(seed):
        torch.manual_seed(seed)
        model = nn.Embedding(11, 11, sparse=True)
        return model, kind(model.parameters(), lr=0.01)

    def member(seed):
        return *(pair := build(seed)), Replica(*pair)

    train([ours := member(0)], range(7), backward)
    torch.testing.assert_close(ours[0].weight, plainly(*build(0), 7).weight, atol=1e-6, rtol=0)
    assert not joined(member)[0][-1].state.unparted


@pytest.mark.parametrize("compression", [lambda: None, Quantized], ids=["dense", "quantized"])
def test_sparse_adam_steps_just_the_rows_that_were_looked_up(compression):
    """Row 0 has gradients that cancel, and then none at all. Row 1 is never looked up."""

    def table():
        model = nn.Embedding.from_pretrained(torch.ones(3, 2), False, sparse=True)
        return model, torch.optim.SparseAdam(model.parameters())

    def look_up(member, step, rank):
        factors = [(1.0, 1.0), (1.0, -1.0), (0.0, 0.0)][step]
        (loss := member[0](torch.tensor([0])).sum() * factors[rank]).backward()
        return loss

    members = [(*pair, Replica(*pair, compression=compression())) for pair in (table(), table())]
    train(members, range(3), look_up)
    model, optimizer = table()
    for step in range(3):
        for rank in range(2):
            look_up((model,), step, rank)
        optimizer.step()
        optimizer.zero_grad()
    ours = members[0][0].weight
    assert torch.equal(ours[1:], model.weight[1:])
    torch.testing.assert_close(ours, model.weight, atol=1e-6 if not compression() else 3e-4, rtol=0)


@pytest.mark.skipif(not hasattr(torch.Tensor, "grad_dtype"), reason="needs PyTorch 2.10")
def test_gradients_keep_a_dtype_of_their_own():
    def build(seed, kind=optim.AdamW):
        with torch.device("meta" if seed else "cpu"):
            model = mlp(seed).bfloat16()
        for param in model.parameters():
            param.grad_dtype = torch.float32
        return model, kind(model.parameters())

    def member(seed):
        return *(pair := build(seed)), Replica(*pair)

    train([ours := member(0)], range(7), backward)
    assert bits(ours[0].parameters()) == bits(plainly(*build(0), 7).parameters())
    assert {param.grad_dtype for param in joined(member)[1][0].parameters()} == {torch.float32}
    with pytest.raises(UnsupportedValue, match="AdamW cannot step"):  # Nor can it in PyTorch.
        Replica(*build(0, torch.optim.AdamW))


def unfreezing(seed, how, make=torch.optim.AdamW, function=None):
    model = mlp(seed)
    model[1].requires_grad_(False)
    optimizer = make(list(model[3].parameters()))
    scheduler = LambdaLR(optimizer, lambda step: 1 / (1 + step))

    def after_step(step):
        if step == 3:
            added = list(model[1].requires_grad_().parameters())
            if how == "params":
                optimizer.param_groups[0]["params"] += added
            else:
                optimizer.add_param_group({"params": added, "lr": 0.1, "initial_lr": 0.1})
                scheduler.base_lrs.append(0.1)
                scheduler.lr_lambdas.append(function or scheduler.lr_lambdas[0])

    return model, optimizer, Replica(model, optimizer, scheduler, after_step=after_step)


@pytest.mark.parametrize(
    ("how", "make"),
    [("group", torch.optim.AdamW), ("params", torch.optim.AdamW), ("group", wrapping("Lookahead"))],
)
def test_a_joiner_takes_on_the_parameters_that_the_optimizer_was_given_later(how, make):
    build = functools.partial(unfreezing, how=how, make=make)
    first, joiner = joined(build)
    assert bits(first[0][1].parameters()) != bits(mlp(0)[1].parameters())
    restore(first[-1], (restored := build(2))[-1], 14)
    assert replicated(restored[-1].state)[2] == replicated(first[-1].state)[2]
    send((young := build(3))[-1].state, joiner[-1].state)  # As when a repair is undone.
    train([young, joiner], range(5), backward)
    assert replicated(young[-1].state) == replicated(joiner[-1].state)


def test_what_no_joiner_could_make_is_refused_in_the_step_that_adds_it():
    train([member := unfreezing(0, "group", function=lambda _: 1.0)], range(3), backward)
    with pytest.raises(UnsupportedValue, match="'scheduler': it was given a new function"):
        member[-1].state.capture()


def averaging(seed, **options):
    model = Net(seed)
    average = AveragedModel(model, **options)
    optimizer = torch.optim.AdamW(model.parameters())
    options = {
        "extra": {"average": average},
        "after_step": lambda _: average.update_parameters(model),
    }
    return model, average, Replica(model, optimizer, **options)


@pytest.mark.parametrize("use_buffers", [False, True])
def test_an_average_of_a_model_with_batchnorm_is_replicated_but_for_its_statistics(use_buffers):
    avg_fn = lambda old, new, _: (old + new) / 2 if old.is_floating_point() else new  # noqa: E731
    build = functools.partial(averaging, use_buffers=use_buffers, avg_fn=avg_fn)
    first, joiner = joined(build, backward=None)
    assert bits(first[1].parameters()) == bits(joiner[1].parameters())
    assert first[1].n_averaged == joiner[1].n_averaged == 14
    assert bits(first[1].buffers()) != bits(joiner[1].buffers())
    send(first[-1].state, joiner[-1].state)
    restore(first[-1], (restored := build(2))[-1], 14)
    assert bits(first[1].buffers()) == bits(joiner[1].buffers()) == bits(restored[1].buffers())


def test_a_teacher_in_training_mode_keeps_its_own_statistics():
    def build(seed):
        model, teacher = mlp(seed), Net(seed)
        optimizer = torch.optim.AdamW(model.parameters())
        return model, teacher, Replica(model, optimizer, extra={"teacher": teacher})

    def taught(member, step, rank):
        loss_of(member[1], step, rank)
        return backward(member, step, rank)

    joined(build, backward=taught)


@pytest.mark.parametrize("order", [1.0, 2.0, 3.0])
def test_max_norm_holds_and_no_forward_pass_changes_the_table(configs, order):
    def build(seed):
        torch.manual_seed(seed)
        model = nn.Embedding(11, 11, max_norm=1.0, norm_type=order)
        return model, torch.optim.SGD(model.parameters(), lr=0.5)

    members = [build(seed) for seed in range(2)]

    def loop(index, worker):
        used = []
        while worker.step < 8:
            place = worker.step, worker.rank
            used += [place] if worker.commit(backward(members[index], *place)).used else []
        return used

    used = [*itertools.chain(*together(configs, [Replica(*each) for each in members], loop))]
    plain, optimizer = build(0)
    for step in range(8):
        ranks = [rank for at, rank in used if at == step]
        for rank in ranks:
            backward((plain,), step, rank)
        plain.weight.grad /= len(ranks)
        optimizer.step()
        optimizer.zero_grad()
    assert bits([members[0][0].weight]) == bits([members[1][0].weight])
    torch.testing.assert_close(members[0][0].weight, plain(torch.arange(11)), atol=1e-5, rtol=0)
    assert members[0][0].max_norm == 1.0


class Router(nn.Module):
    """Each expert has a bias, which falls while it gets too many tokens."""

    def __init__(self, seed):
        super().__init__()
        self.net = mlp(seed)
        self.register_buffer("bias", torch.zeros(11))
        self.register_buffer("tokens", torch.zeros(11, dtype=torch.long), persistent=False)

    def forward(self, tokens):
        scores = self.net(tokens)
        self.tokens += (scores + self.bias).argmax(1).bincount(minlength=11)
        return scores


def routed(seed, **options):
    model, sums = Router(seed), []

    def balance(step):
        sums.append(model.tokens.clone())
        model.bias += 0.1 * (model.tokens.float().mean() - model.tokens).sign()

    options |= {"summed_buffers": ["tokens"], "constant_buffers": ["bias"], "after_step": balance}
    return model, sums, Replica(model, torch.optim.AdamW(model.parameters()), **options)


def test_token_counts_are_summed_over_the_group_whatever_its_weights():
    members, weights = [*joined(functools.partial(routed, clip_norm=0.1))], [3.0, 7001.0]
    assert [int(each.sum()) for each in members[0][1]] == [4] * 7 + [8] * 7
    assert members[0][0].bias.any()
    for rank, member in enumerate(members):
        backward(member, 14, rank)
    own = sum(member[0].tokens for member in members)
    sent = [m[-1].contribution(1.0, weight) for m, weight in zip(members, weights, strict=True)]
    update = update_from(15, sent, weights)
    for model, sums, replica in members:
        replica.apply(update)
        assert torch.equal(sums[-1], own)
        assert not model.tokens.any()
    with pytest.raises(ConfigError, match="would round"):
        routed(0, compression=Quantized(4))


@pytest.mark.parametrize("kind", ["schedule-free", "schedule-free wrapper", "not an Optimizer"])
def test_one_worker_validates_a_schedule_free_optimizer_while_another_joins(configs, kind):
    model, optimizer, replica = member_with(OPTIMIZERS[kind], 0)
    joiner, plain = member_with(OPTIMIZERS[kind], 1), member_with(OPTIMIZERS[kind], 0)
    train([plain], range(3), backward)
    training = bits(plain[0].parameters())
    plain[1].eval()
    with replica.found(configs[0]) as worker:
        for step in range(3):
            worker.commit(backward((model,), step))
        optimizer.eval()
        assert bits(model.parameters()) == bits(plain[0].parameters()) != training
        with joiner[-1].join(configs[1]):
            assert bits(joiner[0].parameters()) == training
        with pytest.raises(ValueError, match=r"is in eval\(\)"):
            worker.commit()
        optimizer.train()
        assert bits(model.parameters()) == training
        assert worker.commit(backward((model,), 3)).used
        optimizer.eval()
        evaluated = copy.deepcopy(model)
    assert bits(model.parameters()) == bits(evaluated.parameters())
    assert list(model.parameters()) == optimizer.param_groups[0]["params"]


def test_a_difference_is_named_as_the_program_knows_it():
    first, joiner = joined(averaging, backward=None)
    joiner[1].module.hidden.bias.detach()[3] += 1
    joiner[-1]._optimizers["optimizer"].param_groups[0]["eps"] = 0.1
    ours, theirs = Differences("b"), Differences("a")
    for each in (ours, theirs):
        each.note(AuditResult(14, None))
    ours.take(joiner[-1].state, 14, rank=1)
    ours.hear(msgspec.structs.replace(theirs.take(first[-1].state, 14, rank=0), peers=("a",)))
    ours.explain(error := NotReproducible("A tie."))
    assert str(error).endswith("in 'average.module.hidden.bias', 'optimizer.param_groups.0.eps'.")


class Doubled(torch.nn.Module):
    def forward(self, weight):
        return weight * 2

    def right_inverse(self, weight):
        return weight / 2


@pytest.mark.parametrize("change", ["", "a write", "an inverse"])
def test_a_frozen_weight_may_be_parametrized_for_each_forward_pass(configs, change):
    """As PEFT's LoRA does with `target_parameters`. A real change beside that is still seen."""
    model = torch.nn.Linear(2, 2)
    weight = model.weight.requires_grad_(False)
    kind = Doubled if change == "an inverse" else torch.nn.Identity
    with Replica(model, torch.optim.SGD([model.bias])).found(configs[0]) as worker:
        for step in range(1 if change else 3):
            parametrize.register_parametrization(model, "weight", kind())
            model(torch.ones(2)).sum().backward()
            parametrize.remove_parametrizations(model, "weight", leave_parametrized=False)
            if change == "a write":
                weight.add_(1)
            with pytest.raises(NotReproducible) if change else contextlib.nullcontext():
                assert worker.commit().step == step + 1


def test_a_weight_may_be_parametrized_while_pytorch_swaps_tensors(configs, monkeypatch):
    monkeypatch.setattr(torch.__future__, "_swap_module_params_on_conversion", True)
    test_a_frozen_weight_may_be_parametrized_for_each_forward_pass(configs, "")


@pytest.mark.parametrize("holds", ["a function", "a partial", "a method"])
def test_no_check_of_an_optimizer_calls_the_program(holds):
    model, calls = torch.nn.Linear(5, 3), []
    after = {
        "a function": lambda rate: calls.append(rate),
        "a partial": functools.partial(lambda to, rate: calls.append(rate), 0),
        "a method": calls.append,
    }[holds]
    Replica(model, CallsBack(model.parameters(), after))
    assert not calls


@pytest.mark.parametrize("counts", ["its own step", "a global hook"])
def test_no_optimizer_steps_while_an_adapter_is_made_joined_or_restored(counts):
    calls = []

    class Counting(torch.optim.AdamW):
        def step(self):
            calls.append(self)

    def adapters(**options):
        kind = Counting if counts == "its own step" else torch.optim.AdamW
        make, model = functools.partial(kind, **options), mlp(0)
        inner = torch.optim.SGD(model.parameters())
        return member_with(make, 0)[-1], DiLoCo(model, inner, inner_steps=2, outer=make)

    with contextlib.ExitStack() as hooks:
        if counts == "a global hook":
            hooks.enter_context(register_optimizer_step_pre_hook(lambda *_: calls.append(0)))
        for first, second in zip(adapters(), adapters(weight_decay=0.5), strict=True):
            restore(first, second, 0)
            send(first.state, second.state)
    assert not calls


class Queueing(torch.optim.SGD):
    def step(self):
        for param in self.param_groups[0]["params"]:
            self.state[param]["recent"] = collections.deque([param.grad.clone()])


def test_an_unknown_optimizer_whose_state_cannot_be_sent_is_refused_in_its_first_step():
    with pytest.raises(UnsupportedValue, match=r"Queueing keeps 'recent' .* DiLoCo can use it"):
        train([member_with(Queueing, 0)], [0], backward)


def test_an_optimizer_may_hold_frozen_parameters_that_it_could_not_step():
    def build(seed):
        model = mlp(seed)
        model.table = nn.Parameter(torch.ones(3, dtype=torch.float64), requires_grad=False)
        return model, Replica(model, optim.AdamW(model.parameters()))

    joined(build)


@pytest.mark.parametrize("logs", ["the founder", "the joiner"])
def test_a_callback_that_only_one_workers_optimizer_has_prevents_no_join(logs):
    def build(role):
        model = torch.nn.Linear(5, 3)
        after = (lambda rate: None) if role == logs else bool
        return Replica(model, CallsBack(model.parameters(), after)).state

    send(founder := build("the founder"), joiner := build("the joiner"))
    assert replicated(joiner) == replicated(founder)


def name_and_seed(config, kind):
    """Of a standby that is given a seed as it is promoted."""
    job = Job("replica", kind=kind, seeded={"own": (box := Box())})
    with job.replica.standby(config) as spare:
        spare.promote(lambda: setattr(box, "decay", 7.0))
        return spare.wait().name, box.decay


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_promoted_worker_has_its_name_and_runs_the_function_that_it_was_given(lab, ranks):
    with Job("replica", seeded={"own": Box()}).replica.found(lab.config("a")) as founder:
        config = lab.config("b", "a")
        assert founder.name == "a"
        found = lab.run(ranks, name_and_seed, config, "ddp" if ranks > 1 else "plain")
    assert found == [("b", 7.0)] * ranks
