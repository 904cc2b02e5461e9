"""A small state changes outside `apply` in a real worker. Each trainer is a thread."""

import functools
import math
import re
import threading
import time

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run
from tests.worker.flipping import Run, run  # noqa: F401
from tests.worker.rescue_files import accepted, is_marked, rescue_files
from tests.worker.rescue_files import folder as folder

pytestmark = pytest.mark.timeout(120)


def rescued(folder):
    """How many values are not one half, in each file."""
    counts = []
    for path in rescue_files(folder):
        swarmfill.restore(state := {"w": np.zeros(1000, np.float32)}, path)
        counts.append(int((state["w"] != 0.5).sum()))
    return sorted(counts)


def take_steps(run, name, count):  # noqa: F811
    goal = run.peers[name].step + count
    run.wait(lambda: run.peers[name].step >= goal)


@pytest.mark.parametrize("name", ["a", "b"])
def test_one_of_a_pair_is_repaired_from_the_other(run, name):  # noqa: F811
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.wait(lambda: len(run.commits["b"]) > 10)
    run.flips.add(name)
    run.wait(lambda: any(each.reloaded for each in run.commits[name]))
    run.wait(lambda: len(run.commits[name][-1].contributors) == 2)
    assert all((state["w"] == 0.5).all() for state in run.states.values())


def test_a_sole_trainer_stops_with_its_change_and_its_standby_goes_on(run, folder):  # noqa: F811
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.standby)
    take_steps(run, "b", 10)
    trainer = run.jobs.pop(0)
    run.flips.add("a")
    with pytest.raises(swarmfill.NotReproducible, match="changed outside `apply` at step"):
        trainer.result()
    run.wait(lambda: len(run.commits["b"]) > 3)
    (marked,) = (each for each in rescue_files(folder) if is_marked(each))
    swarmfill.restore(state := {"w": np.zeros(1000, np.float32)}, accepted(marked))
    assert (run.states["b"]["w"] == 0.5).all() and (state["w"] != 0.5).sum() == 1


def test_a_lone_worker_puts_one_bit_back_and_stops_with_a_sound_file(run, folder):  # noqa: F811
    run.start("a", swarmfill.found)
    take_steps(run, "a", 5)
    run.flips.add("a")
    with pytest.raises(swarmfill.NotReproducible, match=r"One bit .* in 'w'.* put back"):
        run.jobs.pop().result()
    assert (run.states["a"]["w"] == 0.5).all() and rescued(folder) == [0]


def test_a_pair_whose_applies_differ_stops_and_both_copies_are_kept(run, folder):  # noqa: F811
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.wait(lambda: len(run.commits["b"]) > 10)
    engine, once = run.peers["b"]._engine, threading.Event()
    apply = engine._arrays._apply

    def faulty(update):
        apply(update)
        run.states["b"]["w"][7] += not once.is_set()
        once.set()

    engine._arrays._apply = faulty
    for job in run.jobs:
        with pytest.raises(swarmfill.NotReproducible, match="none has a majority"):
            job.result()
    assert rescued(folder) == [0, 1]


@pytest.mark.parametrize("members", ["a", "ab"])
def test_a_misbuilt_newcomer_keeps_only_its_first_and_its_latest_file(run, folder, members):  # noqa: F811
    for name in members:
        run.start(name, swarmfill.found if name == "a" else swarmfill.join)
        take_steps(run, name, 10)
    neighbors = [run.peers["a"].address]
    config = swarmfill.Config(credentials=run.keys["c"], listen="127.0.0.1:0", neighbors=neighbors)
    state = {"w": np.zeros(1000, np.float32)}
    for start in range(1, 5):

        def misbuilt(update, wrong=start):
            state["w"][:wrong] += 1

        with run.resting():  # One that has to replay during its pull never has a state to keep.
            spare = swarmfill.standby(state, misbuilt, config)
        with pytest.raises(swarmfill.NotReproducible):
            spare.wait()
    assert rescued(folder) == [1, 4]


def test_a_last_standby_that_has_flipped_keeps_a_marked_copy(run, folder, monkeypatch):  # noqa: F811
    run.start("a", swarmfill.found)
    monkeypatch.setattr(swarmfill, "Config", functools.partial(swarmfill.Config, stable=True))
    run.start("b", swarmfill.standby)
    run.wait(lambda: run.peers["b"]._engine.life.member)
    take_steps(run, "b", 10)
    trainer, standby = run.peers["a"], run.jobs.pop()

    def flip_and_leave(_):
        run.wait(lambda: run.peers["b"]._engine.life.last_report.step == trainer.step)
        run.states["b"]["w"][5] = 3
        raise SystemExit

    run.gradient = flip_and_leave
    with pytest.raises(swarmfill.NotReproducible, match="with no update"):
        standby.result()
    (file,) = rescue_files(folder)
    with pytest.raises(swarmfill.ConfigError, match="a bit had flipped"):
        swarmfill.restore(state := {"w": np.zeros(1000, np.float32)}, file)
    swarmfill.restore(state, checkpoint.mend([file], folder / "kept", keep_damage=True))
    assert (state["w"] == run.states["b"]["w"]).all()


def test_seniors_save_their_states_before_the_juniors_gradients_reach_them(tmp_path, caplog):
    """Both hang inside the `apply` at which the juniors begin to differ, and are dropped."""
    keys, workers = throwaway_run(tmp_path / "keys", [*"abxyz"]), {}
    states = {name: {"w": np.full(1000, 0.5, np.float32)} for name in keys}
    dropped, errors, whole, roles = threading.Event(), {}, set(), {}

    def apply(name, update):
        """A pause may cost any worker its seniority, so the two are read from the group."""
        elders = [each._engine.life.elders for each in workers.copy().values()]
        if len(update.contributors) == len(elders) == 5 and None not in elders:
            whole.add(update.step)
            if len(whole) > 10:
                roles.setdefault("parting", (update.step + 1, max(elders, key=len)[:2]))
        step, seniors = roles.get("parting", (math.inf, ()))
        if name in seniors and update.step == step:
            dropped.wait()
        if name not in seniors and update.step >= step:
            states[name]["w"][:7] += 1
        if update.step > step and update.size == len(update.contributors) == 3:
            dropped.set()
        states[name]["w"] -= update.mean

    def train(name):
        with pytest.raises(swarmfill.NotReproducible) as end, workers[name] as worker:
            while True:
                time.sleep(0.02)
                worker.commit((states[name]["w"] - 0.5) / 8)
        errors[name] = str(end.value)

    threads = [threading.Thread(target=train, args=[name], daemon=True) for name in "abxyz"]
    for name, thread in zip("abxyz", threads, strict=True):
        near = [each.address for each in workers.values()]
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=near)
        enter = swarmfill.join if near else swarmfill.found
        workers[name] = enter(states[name], functools.partial(apply, name), config)
        thread.start()
    for thread in threads:
        thread.join()
    paths = re.findall(r"taken without this .* saved in (\S+)\. ", caplog.text)
    step, seniors = roles["parting"]
    assert len(paths) >= 2
    for path in paths[:2]:
        assert swarmfill.restore(state := {"w": np.zeros(1000, np.float32)}, path) == step
        assert (state["w"] == 0.5).all()
    assert all("another program" in errors[name] for name in keys if name not in seniors)
    assert f"{seniors[0]} held another state at step" in caplog.text
