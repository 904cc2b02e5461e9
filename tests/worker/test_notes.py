"""What an update says of each worker besides its gradient, and what `poll` says of its place."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from tests.worker.world import member, standing


def test_notes_and_departures_reach_every_apply(tmp_path):
    keys = throwaway_run(tmp_path / "run", ["a", "b", "c"])
    seen = {name: [] for name in keys}

    def enter(name, *neighbors):
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)
        return (swarmfill.join if neighbors else swarmfill.found)({}, seen[name].append, config)

    def train(name, worker):
        with worker:
            while not any(len(update.notes) == 3 for update in seen[name]):
                worker.commit(None if name == "b" else [1.0], note=name.encode())
            while name != "c" and not any("c" in update.departed for update in seen[name]):
                worker.commit([1.0])

    founder = enter("a")
    with pytest.raises(ValueError, match="note has at most"):
        founder.commit([1.0], note=bytes(5000))
    with ThreadPoolExecutor(3) as pool:
        jobs = [pool.submit(lambda n=n: train(n, enter(n, founder.address))) for n in "bc"]
        train("a", founder)
        for each in jobs:
            each.result()
    for name in "ab":
        whole = next(update for update in seen[name] if len(update.notes) == 3)
        assert whole.declared == ("b",) and whole.notes[whole.nonfinite_ranks[0]] == b"b"
        assert (whole.absent, whole.departed) == ({}, ())
        last = next(update for update in seen[name] if "c" in update.departed)
        assert whole.notes[last.absent["c"]] == b"c"


def test_poll_tells_of_a_rank_that_changes_without_a_step():
    world, life = member()
    assert world.run(life.poll()) is None
    world.news.append(standing(life.step, rank=0))
    assert world.run(life.poll()).used is False


def test_a_gradient_from_before_a_poll_that_moved_the_worker_on_is_left_out(tmp_path, monkeypatch):
    sampler, earlier = swarmfill.Sampler(40, 4), swarmfill.Sampler(1)
    state = {"data": sampler.state, "of an earlier stage": earlier.state}
    assert earlier.batch(0, 1)
    keys = throwaway_run(tmp_path / "run", ["a"])["a"]
    config = swarmfill.Config(credentials=keys, listen="127.0.0.1:0")
    with swarmfill.found(state, sampler.advance, config) as worker:
        moved = swarmfill.Commit(0, False, (), False)
        monkeypatch.setattr(worker._engine.life, "poll", lambda: returning(moved))
        first = sampler.batch(0, 1)
        assert worker.poll() and not worker.commit([1.0]).used
        assert worker.poll() and sampler.batch(0, 1) == first and worker.commit([1.0]).used


def returning(result):
    yield from ()
    return result


def test_a_late_note_reaches_nobody_and_its_sender_can_tell_and_give_it_again(tmp_path):
    """The step is decided before the note exists, and there may be no later step to carry it."""
    keys = throwaway_run(tmp_path / "run", ["a", "b", "c"])
    seen = {name: [] for name in keys}

    def steps_with_note(name):
        return [each.step for each in seen[name] if b"important" in each.notes.values()]

    def train(name, worker):
        with worker:
            while not steps_with_note(name):
                time.sleep(0.01)
                worker.commit([1.0])

    def be_late(worker):
        with worker:
            while len((result := worker.commit([1.0])).contributors) < 3 or result.step < 10:
                pass
            late = worker.step
            while seen["a"][-1].step <= late:
                time.sleep(0.01)
            while not steps_with_note("c"):
                worker.commit([1.0], note=b"important")
            return late + 1

    def enter(name, *neighbors):
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)
        return (swarmfill.join if neighbors else swarmfill.found)({}, seen[name].append, config)

    founder = enter("a")
    with ThreadPoolExecutor(3) as pool:
        other = pool.submit(lambda: train("b", enter("b", founder.address)))
        sender = pool.submit(lambda: be_late(enter("c", founder.address)))
        train("a", founder)
        other.result()
        missed = sender.result()
    assert "c" in next(each for each in seen["c"] if each.step == missed).absent
    (step,) = steps_with_note("c")
    assert step > missed and steps_with_note("a") == steps_with_note("b") == [step]
