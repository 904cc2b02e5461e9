"""`swarmfill hold` and `swarmfill.follow`, on running groups."""

import contextlib
import itertools
import re
import signal
from pathlib import Path

import numpy as np
import pytest
import torch

import swarmfill
from swarmfill.outer.holder import Holder
from swarmfill.torch import DiLoCo
from swarmfill.transfer import Puller
from swarmfill.transfer.wire import SOURCE_BYTES
from tests.cli.site import eventually
from tests.outer.holding import Model, Run, build, kill
from tests.torch.conftest import one_thread as one_thread


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


def voters(run, via):
    return {each["name"] for each in run.status(via)["group"]["members"] if each["voter"]}


def assert_same(weights, expected):
    assert expected
    for name, tensor in expected.items():
        assert torch.equal(weights[name].to(tensor.dtype), tensor), name


def test_a_holder_saves_checkpoints_that_a_trainer_restores(run):
    founder, file = run.trainer("w0"), run.folder / "run.safetensors"
    holder = run.holder("h0", "w0", "--checkpoint", file, "--every", "1")
    assert [holder.stdout.readline() for _ in range(2)] == 2 * [f"Saved {file}.\n"]
    founder.train()
    founder.leave()
    last_step = founder.worker.core.step
    eventually(lambda: run.status("h0")["trainer"]["step"] == last_step)
    holder.send_signal(signal.SIGTERM)
    assert holder.wait() == 0
    scheme = build(model := Model())
    assert swarmfill.restore(scheme.state, file) == last_step
    assert_same(scheme.synced(), founder.scheme.synced(stale=True))
    assert torch.equal(model.frozen, founder.scheme._model.frozen)


def test_stable_holders_keep_the_run_alive_when_every_worker_dies(run):
    first = [run.trainer("w0"), run.trainer("w1", "w0")]
    for name in "h0", "h1", "h2":
        run.holder(name, "w0", stable="true")
    eventually(lambda: voters(run, "h0") == {"h0", "h1", "h2"})
    identity, reached = run.status("h0")["group"]["run"], first[0].scheme._synced.syncs
    kill(*first)
    replacement = run.trainer("w2", "h1")
    assert replacement.worker.step >= reached
    assert replacement.worker.report.bytes_by_source.keys() <= {"h0", "h1", "h2"}
    replacement.train()
    assert run.status("w2")["group"]["run"] == identity


def test_a_joiner_finds_a_holder_that_it_was_not_given(run, monkeypatch):
    class Larger(Model):
        """Its state is just large enough to pay for a second source."""

        def __init__(self):
            super().__init__()
            self.more = torch.nn.Parameter(torch.randn(SOURCE_BYTES // 4), requires_grad=False)

    monkeypatch.setattr("tests.outer.holding.Model", Larger)
    founder = run.trainer("w0")
    run.holder("h0", "w0")
    founder.train()
    dialled, dial = [], Puller._dial
    monkeypatch.setattr(Puller, "_dial", lambda self, at: dialled.append(at) or dial(self, at))
    run.trainer("w1", "w0").train()
    assert run.addresses["h0"] in {each.partition("#")[0] for each in dialled}


@pytest.mark.parametrize("stable", ["false", "true"])
def test_a_run_is_recovered_from_a_holder_which_stays_one(run, stable):
    founder = run.trainer("w0")
    holders = [run.holder("h0", "w0", stable=stable), run.holder("h1", "w0")]
    founder.train()
    assert voters(run, "w0") == {"w0"}
    kill(founder)
    eventually(lambda: run.command("recover", "h0", "h1", "--yes").exit_code == 0)
    replacement = run.trainer("w1", "h0", "h1")
    assert replacement.worker.step >= 8
    replacement.train()
    step = replacement.worker.core.step
    for name in "h0", "h1":
        eventually(lambda name=name: run.status(name)["trainer"]["step"] >= step)
    assert replacement.worker.size == 1
    assert [each.poll() for each in holders] == [None, None]


def test_a_holder_repairs_a_flipped_bit_before_anybody_reads_it(run):
    run.trainer("w0")
    with Holder(run.config("h0", "w0")) as holder:

        def frozen_weights(capture):
            names = [spec.name for spec in capture.describe().tensors]
            return capture.buffers()[names.index("model.frozen")]

        memory = holder.read(frozen_weights)
        sound = bytes(memory)
        memory[77] ^= 4
        assert holder.read(lambda capture: bytes(frozen_weights(capture))) == sound


def test_follow_gives_the_weights_of_one_step_and_skips_steps_for_a_slow_reader(run):
    founder, history = run.trainer("w0"), {}
    synced, apply = founder.scheme._synced, founder.scheme._synced.apply

    def recording(*arguments):
        outcome = apply(*arguments)
        history[synced.syncs] = torch.cat([each[0] for each in synced.tensors.values()])
        return outcome

    synced.apply = recording
    founder.train()
    seen, evaluator = [], Model()
    with contextlib.closing(swarmfill.follow(run.config("h0", "w0"))) as following:
        for step, weights in itertools.islice(following, 3):
            founder.train()
            passed = founder.worker.core.step
            eventually(lambda passed=passed: run.status("h0")["trainer"]["step"] >= passed)
            evaluator.load_state_dict(weights)
            assert torch.equal(weights["words.weight"].flatten(), history[step][: 3000 * 64])
            seen.append(step)
        assert founder.worker.size == 1
    assert min(np.diff(seen)) > 1
    assert torch.equal(evaluator.frozen, founder.scheme._model.frozen)


def test_a_holder_leaves_a_vacancy_to_a_standby_that_can_train(run):
    founder = run.trainer("w0")
    holder = run.holder("h0", "w0", wanted_size=2)
    founder.train()
    config = swarmfill.Config(**vars(run.config("w1", "w0")) | {"wanted_size": 2})
    with build(Model()).standby(config) as standby, standby.wait():
        assert {each["name"] for each in run.status("w1")["group"]["members"]} == {"w0", "w1"}
    assert holder.poll() is None


@pytest.mark.parametrize("kind", ["plain DiLoCo", "program's own"])
def test_another_kind_of_run_is_refused_by_name(run, kind):
    config, model = run.config("w0"), torch.nn.Linear(2, 2)
    if kind == "plain DiLoCo":
        worker = DiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=2).found(config)
    else:
        worker = swarmfill.found({"w": np.zeros(4)}, lambda _: None, config)
    with worker:
        result = run.command("hold", "w0")
    assert result.exit_code == 2
    assert kind in result.stderr


def test_the_manuals_evaluator_runs(run):
    run.trainer("w0")
    page = (Path(__file__).parents[2] / "docs/operations.md").read_text()
    steps = []

    def evaluate(model, step):
        steps.append(step)
        if len(steps) == 2:
            raise InterruptedError

    names = {"config": run.config("h0", "w0"), "model": Model(), "evaluate": evaluate}
    with pytest.raises(InterruptedError):
        exec(re.search(r"```python\n(.*?)```", page, re.S)[1], names)
    assert steps[0] < steps[1]
