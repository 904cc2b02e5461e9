"""Streaming DiLoCo on real groups, with a thread for each trainer."""

import asyncio
import dataclasses
import itertools
import math
import multiprocessing
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import msgspec
import psutil
import pytest
import torch
from torch import nn

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.credentials import Credentials
from swarmfill.ops import metrics, wire
from swarmfill.outer import last_word, progress
from swarmfill.outer.header import Header
from swarmfill.outer.outbox import News, Outbox
from swarmfill.outer.passes import Passes
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from swarmfill.torch.schemes.local import inner
from swarmfill.torch.schemes.streaming import scheme as diloco
from swarmfill.torch.schemes.streaming import sync_thread
from swarmfill.torch.schemes.streaming.pace import SyncPace
from swarmfill.torch.schemes.streaming.rule import Rule, shift
from swarmfill.torch.state.finite import all_finite
from tests.torch.schemes.streaming import (
    PATIENCE_S,
    Rotary,
    Run,
    Trainer,
    assert_equal_states,
    counts,
    wait_for,
)
from tests.torch.support import Net, bits, loss_of, sum_of_rows, together


@pytest.mark.parametrize(("width", "parts"), [(4, 6), (2, 2), (4, 1)])
@pytest.mark.parametrize("slow", [False, True], ids=["usual", "slow"])
def test_with_no_overlap_a_lone_worker_follows_the_rule_exactly(
    configs, monkeypatch, slow, width, parts
):
    if slow:  # In a group, a worker whose steps are this long copies its parts a step early.
        monkeypatch.setattr(SyncPace, "may_overrun", True)

    def build():
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(9, 30), nn.Linear(30, 3))
        return model, torch.optim.AdamW(model.parameters(), lr=0.01)

    def backward(model, step):
        model(torch.full((9,), step / 10)).square().sum().backward()

    model, optimizer = build()
    options = {"parts": parts, "bits": width, "overlap": 0, "precision": torch.float32}
    replica = StreamingDiLoCo(model, optimizer, inner_steps=6, outer_momentum=0.9, **options)
    with replica.found(configs[0]) as worker:
        for step in range(18):
            assert worker.step == step
            backward(model, step)
            worker.commit()
    plain, optimizer = build()
    rule, synced = Rule(width, 1.0, 0.9), nn.utils.parameters_to_vector(plain.parameters()).detach()
    momentum, stride = torch.zeros_like(synced), 6 // parts
    edges = [len(synced) * part // parts for part in range(parts + 1)]
    turns = itertools.cycle(itertools.starmap(slice, itertools.pairwise(edges)))
    for step in range(18):
        backward(plain, step)
        optimizer.step()
        optimizer.zero_grad()
        if (step + 1) % stride == 0:
            live, at = nn.utils.parameters_to_vector(plain.parameters()).detach(), next(turns)
            base = live[at].clone()
            total = sum_of_rows([rule.offer(synced[at], base)], [weight := min(step + 1, 6)])
            rule.apply(synced[at], momentum[at], total, weight, 0)
            live[at] += shift(synced[at], base)
            nn.utils.vector_to_parameters(live, plain.parameters())
    assert bits(model.parameters()) == bits(plain.parameters())
    assert torch.equal(nn.utils.parameters_to_vector(replica.synced().values()), synced)


@pytest.mark.parametrize("options", [{}, {"bits": 2, "parts": 2}], ids=["4 bits", "2 bits"])
def test_three_workers_learn_and_end_with_one_state(configs, options):
    trainers = [Trainer(Net(seed), **options) for seed in range(3)]
    before = loss_of(Net(0), 0, 0).item()

    def loop(index, worker):
        return trainers[index].run(worker, 90), worker.loss

    results = together(configs, [trainer.replica for trainer in trainers], loop)
    assert_equal_states(*trainers)
    assert trainers[2].synced_loss() < before / 4
    for commits, loss in results:
        assert all(commit.used for commit in commits) and loss < before / 4
        assert all(a.step < b.step for a, b in itertools.pairwise(commits))
    assert trainers[1].scheduler.last_epoch == 90


def test_a_sync_changes_one_part(configs):
    trainer = Trainer(overlap=0)
    state = trainer.replica.state
    with trainer.replica.found(configs[0]) as worker:
        changed = []
        for _ in range(6):
            before = {name: tensor.clone() for name, tensor in state.tensors.items()}
            trainer.step(worker)
            changed += [n for n, each in state.tensors.items() if not torch.equal(each, before[n])]
    assert changed == [f"synced.{part}" for part in range(6)]
    assert len(set(map(state.parts.of, changed))) == 6


def test_the_trainer_goes_on_during_a_sync_for_as_long_as_the_overlap(configs, monkeypatch):
    trainer, release, apply = Trainer(overlap=3), threading.Event(), Passes.step
    monkeypatch.setattr(
        Passes, "step", lambda *a, **k: (release.wait(PATIENCE_S), apply(*a, **k))[1]
    )
    with trainer.replica.found(configs[0]) as worker, ThreadPoolExecutor(1) as pool:
        assert not any(commit.contributors for commit in trainer.run(worker, 3))
        fourth = pool.submit(trainer.step, worker)
        with pytest.raises(TimeoutError):
            fourth.result(0.3)
        release.set()
        assert fourth.result().contributors == ("w0",)


def test_a_trainer_that_mostly_waits_for_syncs_is_told_the_remedy(configs, monkeypatch, caplog):
    trainer, apply = Trainer(overlap=0), Passes.step
    monkeypatch.setattr(diloco, "_NOTABLE_WAIT_S", 0.1)
    monkeypatch.setattr(Passes, "step", lambda *a, **k: (time.sleep(0.2), apply(*a, **k))[1])
    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 12)
    assert "raise inner_steps" in caplog.text


@pytest.mark.parametrize("shards", [8, None], ids=["whole", "in parts"])
def test_a_joiner_built_on_meta_counts_by_what_it_has_done(configs, shards):
    configs = [dataclasses.replace(each, shards=shards) for each in configs]
    founder, loads, weights = Trainer(Rotary(0), inner_steps=40), [], {}
    with torch.device("meta"):
        model = Rotary(1)
    joiner = Trainer(model, inner_steps=40, after_load=lambda: loads.append(model.inv_freq.clone()))
    apply = joiner.replica._synced.apply

    def spy(*args):
        outcome = apply(*args)
        for sync in outcome.syncs:
            if "w1" in sync.counted and not weights:
                weights.update({name: entry.weight for name, entry in sync.counted.items()})
        return outcome

    joiner.replica._synced.apply = spy
    with Run() as run:
        first = run.start(founder, founder.replica.found(configs[0]))
        wait_for(lambda: first.step > 80)
        worker = run.join(joiner, configs[1])
        assert (worker.report.parts == 1) == bool(shards) and not worker.report.fallback
        assert bits(loads) == bits([founder.model.inv_freq])
        assert bits(model.frozen.parameters()) == bits(founder.model.frozen.parameters())
        assert model.norm.num_batches_tracked >= 80
        assert (worker.rank, worker.size) == (1, 2)
        assert joiner.scheduler.last_epoch == worker.step > 70
        assert loss_of(model, 0, 0) < loss_of(Rotary(0), 0, 0) / 4
        commits = []
        joiner.until(worker, lambda commit: commits.append(commit) or "w1" in commit.contributors)
        run.start(joiner, worker)
    assert all(commit.used for commit in commits)
    assert weights["w1"] <= len(commits) and weights["w0"] == pytest.approx(40, abs=17)
    assert_equal_states(founder, joiner)


def test_building_the_adapter_touches_no_memory_of_the_models_size():
    with torch.device("meta"):
        model = nn.Sequential(*(nn.Linear(4096, 4096, dtype=torch.bfloat16) for _ in range(32)))
    optimizer = torch.optim.AdamW(model.parameters())
    before = psutil.Process().memory_info().rss
    replica = StreamingDiLoCo(model, optimizer)
    assert psutil.Process().memory_info().rss - before < 100 << 20
    values = sum(param.numel() for param in model.parameters())
    assert replica.state.capture().describe().nbytes == 4 * values


def test_a_founder_built_on_meta_is_refused(configs):
    with torch.device("meta"):
        model = nn.Linear(3, 3)
    with pytest.raises(swarmfill.ConfigError, match="meta device"):
        Trainer(model).replica.found(configs[0])


def test_a_standby_holds_the_synced_weights_and_counts_once_promoted(configs):
    founder, spare = Trainer(), Trainer(Net(1))
    with founder.replica.found(configs[0]) as first, ThreadPoolExecutor(1) as pool:
        founder.run(first, 5)
        with spare.replica.standby(configs[1]) as standby:
            waiting = pool.submit(standby.wait)
            founder.run(first, 30)
            wait_for(lambda: spare.replica._synced.syncs == founder.replica._synced.syncs == 30)
            standby.promote()
            worker = waiting.result()
            live = spare.model.state_dict()
            assert all(torch.equal(live[n], each) for n, each in founder.replica.synced().items())
            assert worker.step == 30
            spare.until(worker, counts("w1"))


def test_the_others_go_on_without_a_hung_trainer_which_then_comes_back(configs):
    trainers, passed, back = [Trainer() for _ in range(2)], threading.Event(), threading.Event()

    def loop(index, worker):
        trainer = trainers[index]
        trainer.run(worker, 10)
        if index:
            assert passed.wait(PATIENCE_S)
            assert trainer.step(worker).step > 30
            commit = trainer.until(worker, counts("w1"))
            back.set()
            return commit.reloaded, worker.statistics().reloads
        commits = trainer.run(worker, 40)
        size = worker.size
        passed.set()
        trainer.until(worker, lambda _: back.is_set())
        return [c.contributors for c in commits if c.contributors][-1], size

    sound, hung = together(configs, [trainer.replica for trainer in trainers], loop)
    assert sound == (("w0",), 2) and hung == (False, 0)


def test_a_trainer_that_stays_hung_gives_up_its_place_until_it_wakes(configs, monkeypatch):
    monkeypatch.setattr("swarmfill.torch.schemes.local.sync_thread.HUNG_S", 1.5)
    founder, other, hung = Trainer(), Trainer(), Trainer()
    with Run() as run:
        first = run.start(founder, founder.replica.found(configs[0]))
        run.start(other, run.join(other, configs[1]))
        with run.join(hung, configs[2]) as worker:
            hung.until(worker, counts("w2"))
            wait_for(lambda: first.size == 3)
            wait_for(lambda: first.size == 2)
            hung.step(worker)
            hung.until(worker, lambda commit: "w2" in commit.contributors and first.size == 3)


def test_syncs_wait_while_every_trainer_pauses(configs):
    trainer = Trainer()
    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 4)
        steps = worker.core.step + 4
        wait_for(lambda: worker.core.step >= steps)
        assert trainer.step(worker).step == 5


def test_a_long_first_step_does_not_let_a_slow_worker_hold_up_a_distant_sync(configs):
    trainers = [Trainer(inner_steps=200, parts=1) for _ in range(2)]

    def loop(index, worker):
        commits = []
        while worker.step < 400:
            time.sleep(0.15 if index else 0.01 if worker.step else 0.9)
            commits.append(trainers[index].step(worker))
        return commits

    fast, slow = together(configs, [trainer.replica for trainer in trainers], loop)
    assert len(fast) > 2 * len(slow)
    assert any(set(commit.contributors) == {"w0", "w1"} for commit in fast)
    assert_equal_states(*trainers)


def test_a_batch_that_is_not_finite_is_skipped(configs):
    trainer = Trainer(overlap=0)
    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 7)
        moments = bits(state["exp_avg"] for state in trainer.optimizer.state.values())
        assert not trainer.step(worker, math.nan).used
        assert bits(state["exp_avg"] for state in trainer.optimizer.state.values()) == moments
        assert all(commit.used for commit in trainer.run(worker, 60))
    assert trainer.synced_loss() < 1


@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30])
def test_spoiled_live_weights_never_reach_the_group(configs, caplog, value):
    trainers = [Trainer() for _ in range(2)]

    def loop(index, worker):
        trainer = trainers[index]
        trainer.run(worker, 10)
        if index:
            trainer.model.hidden.weight.data.fill_(value)
            trainer.model.unused.weight.data.fill_(value)
        return trainer.run(worker, 90)[-1].used

    assert all(together(configs, [trainer.replica for trainer in trainers], loop))
    assert_equal_states(*trainers)
    assert all(each.abs().max() < 100 for each in trainers[0].replica.state.tensors.values())
    assert loss_of(trainers[1].model, 0, 0) < 1
    assert "not finite" in caplog.text


def test_the_whole_model_is_read_for_nan_only_after_an_offer_has_had_some(configs, monkeypatch):
    trainer, checked = Trainer(overlap=0), []
    unused = trainer.model.unused.weight
    monkeypatch.setattr(
        inner, "all_finite", lambda values: checked.extend(map(id, values)) or all_finite(values)
    )
    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 12)
        assert checked and id(unused) not in checked
        unused.data.fill_(math.nan)  # No gradient shows it.
        trainer.run(worker, 24)
    assert id(unused) in checked and unused.isfinite().all()


def test_a_worker_with_a_flipped_bit_reloads_and_goes_on(configs):
    founder, other, faulty = Trainer(), Trainer(), Trainer()
    with Run() as run:
        run.start(founder, founder.replica.found(configs[0]))
        run.start(other, run.join(other, configs[1]))
        worker = run.join(faulty, configs[2])
        faulty.run(worker, worker.step + 30)
        faulty.model.frozen.bias.data.view(torch.int32)[0] ^= 1
        commit = faulty.until(worker, lambda commit: commit.reloaded)
        assert not commit.used and not faulty.optimizer.state
        faulty.until(worker, counts("w2"))
        run.start(faulty, worker)
    assert_equal_states(founder, other, faulty)


def train_until_killed(config):
    torch.set_num_threads(1)
    trainer = Trainer()
    trainer.run(trainer.replica.join(config), math.inf)


def test_a_killed_worker_is_replaced_under_its_name(configs):
    founder, other, replacement = Trainer(), Trainer(), Trainer(Net(1))
    victim = multiprocessing.get_context("spawn").Process(
        target=train_until_killed, args=(configs[2],), daemon=True
    )
    with Run() as run:
        run.start(founder, founder.replica.found(configs[0]))
        worker = run.join(other, configs[1])
        victim.start()
        other.until(worker, counts("w2"))
        victim.kill()
        other.until(worker, lambda _: worker.size == 2)
        run.start(other, worker)
        worker = run.join(replacement, configs[2])
        replacement.until(worker, counts("w2"))
        run.start(replacement, worker)
    assert_equal_states(founder, other, replacement)


def test_a_worker_leaves_a_group_that_has_stopped(configs, monkeypatch):
    monkeypatch.setattr(sync_thread, "FLUSH_S", 0.1)
    founder, other = Trainer(), Trainer()
    with Run() as run:
        first = run.start(founder, founder.replica.found(configs[0]))
        worker = run.join(other, configs[1])
        other.until(worker, counts("w1"))
        sidecar = psutil.Process(first.core._engine.sidecar._process.result().pid)
        sidecar.suspend()
        try:
            worker.close()
        finally:
            sidecar.resume()
        with pytest.raises(swarmfill.WorkerClosed):
            other.step(worker)


def test_a_failure_of_the_sync_thread_is_raised_by_commit(configs, monkeypatch):
    trainer = Trainer()
    monkeypatch.setattr(Passes, "step", lambda *_, **__: 1 / 0)
    with trainer.replica.found(configs[0]) as worker, pytest.raises(ZeroDivisionError):
        trainer.run(worker, 12)


@pytest.mark.parametrize("precision", [torch.bfloat16, torch.float32])
def test_a_run_goes_on_from_a_checkpoint(configs, tmp_path, precision):
    first, path = Trainer(Rotary(0).bfloat16(), overlap=0, precision=precision), tmp_path / "saved"
    with first.replica.found(configs[0]) as worker:
        first.run(worker, 20)
        checkpoint.pull(configs[1], path)
    with torch.device("meta"):
        model = Rotary(1).bfloat16()
    again = Trainer(model, precision=precision)
    step = swarmfill.restore(again.replica.state, path)
    assert all(torch.equal(model.state_dict()[n], v) for n, v in first.replica.synced().items())
    with again.replica.found(configs[0], step=step) as worker:
        assert worker.step == again.scheduler.last_epoch == 20
        assert bits(again.replica.state.tensors.values()) == bits(
            first.replica.state.tensors.values()
        )
        assert any(commit.contributors for commit in again.run(worker, 30))
    swarmfill.restore(
        Trainer(Rotary(1).bfloat16(), precision=precision, bits=2).replica.state, path
    )
    with pytest.raises(swarmfill.LayoutMismatch, match="precision"):
        (other,) = {torch.float32, torch.bfloat16} - {precision}
        swarmfill.restore(
            Trainer(Rotary(1).bfloat16(), precision=other, parts=2).replica.state, path
        )


@pytest.mark.parametrize(
    ("make", "name"),
    [
        (lambda: Trainer(Net(0, width=12)), "embed.weight"),
        (lambda: Trainer(bits=2), "bits"),
        (lambda: Trainer(parts=3), "parts"),
        (lambda: Trainer(outer_rate=0.5), "outer_rate"),
    ],
)
def test_a_joiner_that_differs_is_told_where(make, name):
    with pytest.raises(swarmfill.LayoutMismatch, match=name):
        make().replica.state.load(Trainer().replica.state.capture().describe())


@pytest.mark.parametrize(
    ("options", "match"),
    [
        ({"sampler": range(10)}, "sampler must be"),
        ({"inner_steps": 0}, "inner_steps"),
        ({"parts": 7}, "parts"),
        ({"overlap": 6}, "overlap"),
        ({"bits": 8}, "2 or 4"),
        ({"precision": torch.float16}, "precision"),
        ({"outer_rate": math.nan}, "outer_rate"),
        ({"outer_momentum": 1}, "outer_momentum"),
    ],
)
def test_wrong_settings_are_refused_when_built(options, match):
    with pytest.raises(swarmfill.ConfigError, match=match):
        Trainer(**options)


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo, Replica])
def test_updates_that_memory_cannot_hold_are_refused_before_any_training(
    configs, monkeypatch, scheme
):
    monkeypatch.setattr("swarmfill.headroom.free_memory_bytes", lambda: 20 << 20)
    with torch.device("meta"):
        model = nn.Linear(4096, 4096)
    options = {} if scheme is Replica else {"inner_steps": 1}
    replica = scheme(model, torch.optim.SGD(model.parameters()), **options)
    with pytest.raises(swarmfill.ConfigError, match="Nothing was trained"):
        replica.join(configs[1])
    for param in model.parameters():
        nn.init.ones_(param)
    with pytest.raises(swarmfill.ConfigError, match="Nothing was trained"):
        replica.found(configs[0])


def test_a_founder_that_hangs_at_once_does_not_keep_the_others_offers_out(configs):
    founder, other = Trainer(), Trainer()
    with founder.replica.found(configs[0]), other.replica.join(configs[1]) as worker:
        other.until(worker, counts("w1"))


def test_an_update_does_not_grow_with_the_group(configs):
    trainers, sizes = [Trainer() for _ in range(3)], {}
    apply = trainers[0].replica.apply

    def spy(update):
        sizes[len(update.contributors)] = len(update.payload)
        apply(update)

    def loop(index, worker):
        trainers[index].until(worker, lambda _: 3 in sizes)

    trainers[0].replica.apply = spy
    together(configs, [trainer.replica for trainer in trainers], loop)
    assert sizes[3] == trainers[0].replica.update_bytes() == 34 + 3 * 34  # And three statistics.


def test_a_joiner_with_another_overlap_computes_the_groups_leases(configs):
    options = [{"overlap": overlap, "sampler": swarmfill.Sampler(10**6)} for overlap in (1, 5)]
    trainers = [Trainer(**each) for each in options]

    def loop(index, worker):
        trainers[index].run(worker, 30)
        return worker.statistics().reloads

    assert together(configs, [trainer.replica for trainer in trainers], loop) == [0, 0]


def test_a_worker_that_left_without_the_syncs_that_were_due_says_so(configs, monkeypatch):
    monkeypatch.setattr(sync_thread, "FLUSH_S", 0.1)
    trainer = Trainer(overlap=3)
    with trainer.replica.found(configs[0]) as worker:
        monkeypatch.setattr(sync_thread.StreamingSyncThread, "_send_at", lambda *_: math.inf)
        trainer.run(worker, 2)
    with pytest.raises(swarmfill.WorkerClosed, match="differ from the other workers'"):
        trainer.replica.synced()
    assert trainer.replica.synced(stale=True)


def test_a_joins_report_covers_the_adapters_own_work(configs, monkeypatch):
    founder, joiner = (Trainer(sampler=swarmfill.Sampler(100)) for _ in range(2))
    waits_s, collect = [], Outbox.collect

    def slowly(self):
        waits_s.append(joiner.replica._core.report.join_s + 0.2)
        time.sleep(0.2)
        return collect(self)

    with founder.replica.found(configs[0]):
        monkeypatch.setattr(Outbox, "collect", slowly)
        with joiner.replica.join(configs[1]) as worker:
            assert worker.report.join_s >= waits_s[0]


def test_a_loaders_process_keeps_no_copy_of_the_synced_weights(configs):
    def child_has_them():
        if not (pid := os.fork()):
            os._exit(int(bool(replica._synced.weights(0)[:64].any())))
        return bool(os.waitpid(pid, 0)[1])

    model = nn.Linear(1024, 1024)
    replica = StreamingDiLoCo(model, torch.optim.SGD(model.parameters()), parts=1)
    with replica.found(configs[0]):
        assert not child_has_them()
    assert child_has_them()


def trainer_of(scheme):
    trainer = Trainer()
    trainer.replica = scheme(trainer.model, trainer.optimizer, inner_steps=6)
    return trainer


def status_of(address, asker):
    keys = Credentials.load(asker.credentials)
    return asyncio.run(wire.ask(address, keys, wire.AskStatus(), wire.Status))


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo])
def test_status_calls_a_hung_trainer_lagging_until_it_is_back(configs, scheme):
    founder, hung = trainer_of(scheme), trainer_of(scheme)

    def lagging():
        seen = status_of(configs[0].listen, configs[2])
        return [each.name for each in seen.group.members if each.lagging]

    with Run() as run:
        run.start(founder, founder.replica.found(configs[0]))
        with run.join(hung, configs[1]) as worker:
            hung.until(worker, counts("w1"))
            wait_for(lambda: all(lagging() == ["w1"] for _ in range(20)))
            hung.until(worker, lambda _: not lagging())


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo])
def test_a_standbys_metric_counts_a_hung_trainer_as_lagging(configs, scheme):
    hung, spare = trainer_of(scheme), trainer_of(scheme)

    def lagging():
        seen = status_of(standby.core.address, configs[2])
        (family,) = (each for each in metrics.families(seen) if each.name.endswith("_lagging"))
        return family.samples[0].value

    with (
        hung.replica.found(configs[0]) as worker,
        spare.replica.standby(configs[1]) as standby,
        ThreadPoolExecutor(1) as thread,
    ):
        thread.submit(standby.wait)
        try:
            hung.run(worker, 8)
            wait_for(lambda: all(lagging() == 1 for _ in range(20)))
            hung.until(worker, lambda _: not lagging())
        finally:
            standby.core.interrupt()


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo])
def test_status_says_that_training_has_stopped_while_every_trainer_hangs(
    configs, monkeypatch, caplog, scheme
):
    monkeypatch.setattr(progress, "overdue_s", lambda _: 0.0)
    trainer = Trainer()
    trainer.replica = scheme(trainer.model, trainer.optimizer, inner_steps=6)

    def status():
        keys = Credentials.load(configs[2].credentials)
        return asyncio.run(wire.ask(configs[0].listen, keys, wire.AskStatus(), wire.Status))

    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 8)
        wait_for(lambda: status().group.stall_cause == "waiting")
        before = status()
        wait_for(lambda: status().group.step > before.group.step + 1)
        assert status().trainer["step"] == before.trainer["step"] > 0
        assert "every trainer hangs" in status().group.stalled
        assert caplog.text.count("Training has stopped") == 1
        trainer.until(worker, lambda _: status().trainer["step"] > before.trainer["step"])
        assert not status().group.stalled


def test_a_standby_says_so_too(configs, monkeypatch):
    monkeypatch.setattr(progress, "overdue_s", lambda _: 0.0)
    trainer, spare, keys = Trainer(), Trainer(), Credentials.load(configs[2].credentials)

    def stalled(address):
        return asyncio.run(wire.ask(address, keys, wire.AskStatus(), wire.Status)).group.stalled

    with ThreadPoolExecutor(1) as pool, trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 8)
        with spare.replica.standby(configs[1]) as standby:
            promoted = pool.submit(standby.wait)
            wait_for(lambda: "every trainer hangs" in stalled(standby.core.address))
            standby.promote()
            promoted.result()


@pytest.mark.parametrize(("parts", "rows"), [(1, 3), (2, 3), (4, 3), (4, slice(None))])
def test_a_rare_sample_in_a_part_that_hardly_moves_counts_in_full(configs, parts, rows):
    models = [nn.Linear(64, 4, bias=False) for _ in range(3)]
    options = {"inner_steps": 4, "outer_momentum": 0, "precision": torch.float32}
    replicas = [
        StreamingDiLoCo(
            each, torch.optim.SGD(each.parameters(), 1.0), parts=parts, sampler=sampler, **options
        )
        for each in models
        for sampler in [swarmfill.Sampler(400, shuffle=False)]
    ]
    before = models[0].weight[rows, 5].detach().clone()

    def loop(index, worker):
        for sample in worker.batches(range(400)):
            models[index].weight.grad = torch.full((4, 64), 1e-5)
            models[index].weight.grad[rows, 5] = sample.item() == 200
            worker.commit()

    together(configs, replicas, loop)
    assert (before - replicas[0].synced()["weight"][rows, 5]).min() > 0.25


def test_a_trainer_that_stalls_as_it_merges_counts_as_hung(configs):
    trainer, seen = Trainer(overlap=0), []
    with trainer.replica.found(configs[0]) as worker:
        pace = trainer.replica._sync_thread._pace
        trainer.replica._live.add = lambda *_: seen.append(pace.hangs(time.monotonic() + 1000))
        trainer.run(worker, 3)
    assert seen == [True] * 3


def test_a_reload_does_not_take_the_step_back(configs):
    trainer = Trainer(overlap=3)
    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 8)
        with mock.patch.object(Outbox, "collect", return_value=News(syncs=5, reloaded=True)):
            trainer.replica._books.merge()
        assert trainer.replica._books.step == 8


def step_of(step, headers, rows=b""):
    names, ranks = tuple(headers), tuple(range(len(headers)))
    notes = {
        rank: each if isinstance(each, bytes) else msgspec.msgpack.encode(each)
        for rank, each in enumerate(headers.values())
    }
    if rows:
        return swarmfill.Update(step, names, 1.0, rows, ranks=ranks, size=len(names), notes=notes)
    terms = {"nonfinite": names, "nonfinite_ranks": ranks, "declared": names, "notes": notes}
    return swarmfill.Update(step, (), 0.0, b"", size=len(names), **terms)


def test_a_last_word_in_a_step_with_a_newcomer_does_not_end_that_one():
    replica = Trainer(sampler=swarmfill.Sampler(100)).replica
    replica._apply_any(step_of(1, {"a": last_word.note(7), "b": Header(lead=2)}))
    assert replica._lender.holders == ["b"]


def work_on_the_device(config):
    """In order: what each of the two threads has asked of the device, and where it has waited."""
    from tests.device.stand_in import PLACE, StandIn

    model, seen = nn.Linear(8, 8), []
    optimizer = torch.optim.SGD(model.parameters())
    replica = StreamingDiLoCo(model, optimizer, inner_steps=2, overlap=0, outer_device=PLACE)

    def watch(owner, name):
        def spy(*arguments, real=getattr(owner, name)):  # noqa: B008
            seen.append((threading.current_thread().name == "swarmfill-sync", name))
            return real(*arguments)

        setattr(owner, name, spy)

    for each in [(StandIn, "aside"), (StandIn, "mark"), (StandIn, "meet"), (Rule, "offer")]:
        watch(*each)
    for each in [
        (Rule, "apply"),
        (replica._live, "read"),
        (Outbox, "stage"),
    ]:
        watch(*each)
    watch(sync_thread.StreamingSyncThread, "applied")
    with replica.found(config) as worker:
        model.bias.sum().backward()
        worker.commit()
    return [[name for syncs, name in seen if syncs == own] for own in (False, True)]


def test_the_thread_that_syncs_does_not_queue_behind_the_training(lab):
    ((trainer, thread),) = lab.run(1, work_on_the_device, lab.config("a"))
    assert thread[0] == "aside" and "offer" in thread and "meet" not in thread
    assert "mark" in trainer[trainer.index("read") : trainer.index("stage")]
    stepped = thread[thread.index("apply") :]
    assert "mark" in stepped[: stepped.index("applied")]
