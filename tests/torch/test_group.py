"""The adapter on a real group: sidecars, sockets and all, with one thread for each trainer."""

import contextlib
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch

import swarmfill
from swarmfill.errors import LayoutMismatch, NotReproducible, WorkerClosed
from swarmfill.torch import DiLoCo, Quantized, Replica
from swarmfill.torch.member import Worker
from tests.torch.support import Net, adamw, bits, loss_of, optimizer_bits, replicated

pytestmark = pytest.mark.usefixtures("unhurried")
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def step(model, worker):
    loss = loss_of(model, worker.step, worker.rank)
    loss.backward()
    return worker.commit(loss)


@pytest.mark.parametrize("compressed", [False, True])
def test_a_fresh_worker_joins_a_running_group_and_is_bit_equal_100_steps_later(configs, compressed):
    members = [
        adamw(
            0, Net(seed).to(DEVICE), clip_norm=1.0, compression=Quantized() if compressed else None
        )
        for seed in range(3)
    ]
    under_way, last_step, deadline = threading.Event(), [sys.maxsize], time.monotonic() + 200

    def run(index):
        model, _, replica = members[index]
        assert index < 2 or under_way.wait(120)
        with replica.join(configs[index]) if index else replica.found(configs[0], size=2) as worker:
            if index == 2:
                last_step[0] = worker.step + 150
            used = 0
            while worker.step < last_step[0] and time.monotonic() < deadline:
                used += step(model, worker).used
                if worker.step > 5:
                    under_way.set()
            return used, worker.step, worker.loss, worker.statistics().reloads

    with ThreadPoolExecutor(3) as pool:
        used, steps, losses, reloads = zip(*pool.map(run, range(3)), strict=True)
    assert used[2] >= 100 and set(steps) == set(last_step) and max(losses) < 0.5
    assert reloads == (0, 0, 0)
    for model, optimizer, _ in members[1:]:
        assert bits(model.parameters()) == bits(members[0][0].parameters())
        assert optimizer_bits(optimizer) == optimizer_bits(members[0][1])


def test_a_joiner_that_gets_ready_has_its_first_gradient_counted(configs):
    founder, joiner, counted = adamw(0), adamw(1), threading.Event()

    def train(worker):
        while not counted.wait(0.05):
            step(founder[0], worker)

    with founder[2].found(configs[0]) as first, ThreadPoolExecutor(1) as pool:
        first.ready()
        assert first.step == 0 and step(founder[0], first).used
        with joiner[2].join(configs[1]) as second:
            training = pool.submit(train, first)
            try:
                second.ready()
                assert (second.rank, second.size) == (1, 2)
                assert step(joiner[0], second).contributors == ("w0", "w1")
            finally:
                counted.set()
        training.result()


def test_the_manuals_first_example_joins_a_run(configs, monkeypatch):
    page = (Path(__file__).parents[2] / "docs/pytorch.md").read_text()
    code = re.findall(r"```python\n(.*?)```", page, re.DOTALL)[0]
    model, total, joined = torch.nn.Linear(3, 1), 12, threading.Event()
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, total)
    names = {"build_model": lambda: torch.nn.Linear(3, 1), "total": total}
    names["batch"] = lambda step, rank: torch.full((3,), step + rank / 2)
    ready = Worker.ready
    monkeypatch.setattr(Worker, "ready", lambda self: (joined.set(), ready(self)))
    monkeypatch.setattr(swarmfill, "Config", lambda **_: configs[1])
    with ThreadPoolExecutor(1) as pool:
        with Replica(model, optimizer, scheduler, clip_norm=1.0).found(configs[0]) as worker:
            joining = pool.submit(exec, code, names)
            assert joined.wait(120)
            while worker.step < total:
                time.sleep(0.5 * (worker.size == 1))
                model(names["batch"](worker.step, worker.rank)).backward()
                worker.commit()
        joining.result()
    assert bits(names["model"].parameters()) == bits(model.parameters())


def diloco(seed, dtype=torch.float32):
    model = Net(seed).to(DEVICE, dtype)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.02)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 60)
    return model, optimizer, DiLoCo(model, optimizer, scheduler, inner_steps=5, clip_norm=1.0)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_diloco_worker_joins_in_the_middle_of_a_round(configs, dtype):
    founder, joiner = diloco(0, dtype), diloco(1, dtype)

    def finish(model, worker):
        with worker:
            results = []
            while worker.step < 40:
                results.append(step(model, worker))
            return results[-1]

    with founder[2].found(configs[0]) as first:
        for _ in range(10):
            step(founder[0], first)
        at_the_rounds_start, early_loss = bits(founder[0].parameters()), first.loss
        step(founder[0], first)
        with joiner[2].join(configs[1]) as second:  # The round cannot end while this call runs.
            assert (first.step, second.step) == (11, 10)
            assert bits(joiner[0].parameters()) == at_the_rounds_start
            assert bits(founder[0].parameters()) != at_the_rounds_start
            with ThreadPoolExecutor(2) as pool:
                lasts = list(pool.map(finish, (founder[0], joiner[0]), (first, second)))
    assert [set(last.contributors) for last in lasts] == [{"w0", "w1"}] * 2
    assert bits(joiner[0].parameters()) == bits(founder[0].parameters())
    assert replicated(joiner[2].state) == replicated(founder[2].state)
    assert joiner[1].param_groups[0]["lr"] == founder[1].param_groups[0]["lr"] < 0.01
    assert first.loss < early_loss


def test_a_round_is_the_outer_optimizers_step_on_the_distance_moved(configs):
    model, _, training = diloco(0)
    alone, optimizer, _ = diloco(0)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 60)
    with training.found(configs[0]) as worker:
        for index in range(5):
            step(model, worker)
            loss_of(alone, index, 0).backward()
            torch.nn.utils.clip_grad_norm_(alone.parameters(), 1.0)
            optimizer.step(), scheduler.step(), optimizer.zero_grad()
    start, moved = Net(0).to(DEVICE).hidden.weight, alone.hidden.weight
    torch.testing.assert_close(model.hidden.weight, start - 0.7 * 1.5 * (start - moved))


def test_a_diloco_worker_that_misses_a_round_drops_it_and_starts_the_next(configs):
    members = [diloco(seed) for seed in range(3)]

    def enter(index):
        training = members[index][2]
        return training.join(configs[index]) if index else training.found(configs[0], size=3)

    def finish_round(index):
        return [step(members[index][0], workers[index]) for _ in range(5)][-1]

    with ThreadPoolExecutor(3) as pool, contextlib.ExitStack() as stack:
        workers = [stack.enter_context(worker) for worker in pool.map(enter, range(3))]
        list(pool.map(finish_round, range(3)))
        assert all("w2" not in end.contributors for end in pool.map(finish_round, range(2)))
        while (late := step(members[2][0], workers[2])).step < 10:
            time.sleep(0.5)
        assert (late.step, late.used) == (10, False)
        assert bits(members[2][0].parameters()) == bits(members[0][0].parameters())


@pytest.mark.parametrize("make", [adamw, lambda seed: diloco(seed, torch.bfloat16)])
def test_a_run_is_founded_again_from_a_pulled_checkpoint(configs, tmp_path, make):
    first, second, path = make(0), make(1), tmp_path / "checkpoint.safetensors"
    with first[2].found(configs[0]) as worker:
        for _ in range(10):
            step(first[0], worker)
        pull = ["pull", "--credentials", configs[1].credentials, path, worker.address]
        subprocess.run([sys.executable, "-m", "swarmfill", *pull], check=True)
    with second[2].found(configs[0], step=swarmfill.restore(second[2].state, path)) as worker:
        assert worker.step == 10
        assert replicated(second[2].state) == replicated(first[2].state)
        assert bits(second[0].parameters()) == bits(first[0].parameters())
        assert step(second[0], worker).used


def test_a_standby_is_promoted_and_weights_are_unfrozen_on_the_way(configs):
    def make(seed):
        model = Net(seed)
        return adamw(seed, model, after_step=lambda step: model.frozen.requires_grad_(step >= 6))

    founder, spare = make(0), make(1)

    def is_last(commit):
        return commit.step >= 12 and "w1" in commit.contributors

    def follow(standby):
        with standby.wait() as worker:
            while not is_last(step(spare[0], worker)):
                pass

    with founder[2].found(configs[0]) as worker:
        for _ in range(3):
            step(founder[0], worker)
        with spare[2].standby(configs[1]) as standby, ThreadPoolExecutor(1) as pool:
            following = pool.submit(follow, standby)
            while not (is_last(commit := step(founder[0], worker)) or following.done()):
                if commit.step == 8:
                    standby.promote()
            following.result()
    assert spare[1].state[spare[0].frozen.weight]["step"] == commit.step - 6
    assert replicated(spare[2].state) == replicated(founder[2].state)


def test_a_different_model_or_machine_is_refused_with_nothing_loaded(configs):
    wider, drifting = adamw(1, Net(1, width=12)), adamw(1)
    drifting[2].state._probe.record["digests"] = {"optimizer": b"as another machine would get"}
    cases = [(wider, LayoutMismatch, "model.embed.weight"), (drifting, NotReproducible, "AdamW")]
    with adamw(0)[2].found(configs[0]):
        for config, ((model, _, replica), error, match) in zip(configs[1:], cases, strict=True):
            before = bits(model.parameters())
            with pytest.raises(error, match=match):
                replica.join(config)
            assert bits(model.parameters()) == before


def test_what_an_ordinary_loop_leaves_in_is_refused_and_named(configs):
    slips = {
        "optimizer.param_groups.0.lr": lambda m, o, s: o.param_groups[0].update(lr=0.5),
        "'scheduler'": lambda m, o, s: s.step(),
        "model.hidden.bias": lambda m, o, s: m.hidden.bias.detach().clamp_(0, 1),
    }
    for name, slip in slips.items():
        model, optimizer, _ = adamw(0)
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 100)
        with Replica(model, optimizer, scheduler).found(configs[0]) as worker:
            step(model, worker)
            with pytest.raises(NotReproducible, match=r"optimizer\.step\(\) out of the loop"):
                optimizer.step()
            assert step(model, worker).used
            slip(model, optimizer, scheduler)
            with pytest.raises(NotReproducible, match=name):
                step(model, worker)
            with pytest.raises(WorkerClosed):
                step(model, worker)
        optimizer.step()


def test_the_demo_survives_a_kill_and_ends_bit_equal():
    demo = Path(__file__).parents[2] / "examples" / "torch_demo.py"
    run = subprocess.run([sys.executable, demo, "--steps", "160"], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    assert "w3 joined" in run.stdout and "bit-equal" in run.stdout
