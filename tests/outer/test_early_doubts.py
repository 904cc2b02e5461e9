"""Whatever has happened since `prepare`, a join ends as it would have without it."""

import contextlib
import resource
import shutil

import pytest
import torch

import swarmfill
from swarmfill.errors import InnerMismatch
from swarmfill.torch import StreamingDiLoCo
from tests.cli.site import eventually
from tests.outer.holding import SAMPLES, Model, Run, build
from tests.torch.conftest import one_thread as one_thread
from tests.torch.conftest import own_constructors as own_constructors
from tests.worker.crashes import kill_together, sidecar_pid

both_ways = pytest.mark.parametrize("prepares", [True, False], ids=["prepared", "plain"])


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


@contextlib.contextmanager
def loading(config, prepares):
    """The time in which a program loads. Its early copy is complete when the block begins."""
    if not prepares:
        yield
        return
    with swarmfill.prepare(config) as preparation:
        early = preparation._early
        eventually(lambda: early._engine and early._engine.life.check.parts)
        yield


def run_of(worker):
    return worker.core._engine.life.run


def with_rate(rate):
    model = Model()
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], rate)
    sampler = swarmfill.Sampler(SAMPLES, 2, epochs=None)
    return StreamingDiLoCo(model, optimizer, inner_steps=4, sampler=sampler)


@pytest.fixture
def doomed(run):
    """A founder that takes no step, so that an early copy of it waits for no news."""
    with with_rate(0.01).found(run.config("w0")) as worker:
        yield worker


def end(worker):
    kill_together([sidecar_pid(worker.core)])
    worker.core.interrupt()
    worker.close()


@both_ways
def test_it_enters_the_run_of_the_neighbors_that_join_is_given(run, prepares):
    _, other = run.trainer("w0"), run.trainer("w2")
    with loading(run.config("w1", "w0"), prepares):
        assert run_of(run.trainer("w1", "w2").worker) == run_of(other.worker)


@both_ways
@pytest.mark.parametrize("enter", ["join", "standby"])
def test_it_enters_the_run_that_has_replaced_a_dead_one(run, doomed, prepares, enter):
    """That one is founded beforehand, since `found` frees this process's early copies."""
    second, config = run.trainer("w2"), run.config("w1", "w0")
    with loading(config, prepares):
        end(doomed)
        run.trainer("w0", "w2")
        with getattr(build(Model()), enter)(config) as entered:
            assert run_of(entered) == run_of(second.worker)


@both_ways
def test_its_rate_is_compared_with_that_of_the_run_that_it_enters(run, doomed, prepares):
    config = run.config("w1", "w0")
    with with_rate(0.002).found(run.config("w2")), loading(config, prepares):
        end(doomed)
        neighbor = with_rate(0.002).join(run.config("w0", "w2"))
        with neighbor, pytest.raises(InnerMismatch) as refusal:
            with_rate(0.01).join(config)
    assert not refusal.value.state_changed


def test_each_load_of_a_join_compares_the_rate(run):
    """A join without `prepare` loads again if it changes runs on its way."""
    described = []
    for rate in 0.01, 0.002:
        with (founder := with_rate(rate)).found(run.config("w0")):
            described.append(founder.state.capture().describe())

    def join_twice(program, config, start):
        for each in described:
            program.state.load(each)

    with pytest.raises(InnerMismatch):
        with_rate(0.01)._enter(join_twice, run.config("w1", "w0"))


@both_ways
def test_it_has_the_name_that_its_credentials_have_when_it_joins(run, prepares):
    run.trainer("w0")
    with loading(config := run.config("w1", "w0"), prepares):
        shutil.copytree(run.config("w2").credentials, config.credentials, dirs_exist_ok=True)
        assert run.trainer("w1", "w0").worker.name == "w2"


def test_nothing_is_mapped_early_under_a_limit_on_addresses(run, request):
    usual = resource.getrlimit(resource.RLIMIT_AS)
    request.addfinalizer(lambda: resource.setrlimit(resource.RLIMIT_AS, usual))
    resource.setrlimit(resource.RLIMIT_AS, (min(1 << 46, usual[0] % (1 << 64)), usual[1]))
    with swarmfill.prepare(run.config("w1", "w0")) as preparation:
        preparation._sized(64 << 20)  # As a neighbor does.
        assert not (preparation._early._thread or preparation._prepared.reserve._regions)
