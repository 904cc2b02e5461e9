"""The copy that a repair keeps of the state that it overwrites."""

import contextlib
import os
import random
import re
import resource
from pathlib import Path

import numpy as np
import pytest

import swarmfill
from swarmfill import headroom
from swarmfill.state.tree import Tree
from swarmfill.worker import effects
from swarmfill.worker.saving import backup
from swarmfill.worker.saving.backup import Backup
from tests.checkpoint.donors import contents, sample
from tests.worker.rolling import Trainer, group  # noqa: F401


@pytest.fixture
def chunks_in_memory(monkeypatch, tmp_path):
    """Says how many small chunks fit. The rest go to `tmp_path`."""
    monkeypatch.setattr(backup, "CHUNK_BYTES", 1000)
    monkeypatch.setattr(backup, "_PIECE_BYTES", 300)
    monkeypatch.setattr(backup, "_FOLDERS", ())
    monkeypatch.setattr(backup, "SPARE_BYTES", 0)
    monkeypatch.setattr(headroom, "is_in_memory", lambda _: False)
    monkeypatch.setenv("TMPDIR", str(tmp_path))

    def allow(count):
        free = iter([1 << 40] * count)
        monkeypatch.setattr(headroom, "free_memory_bytes", lambda: next(free, 0))

    return allow


def nameless_files(folder):
    found = []
    for each in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # Another thread may close it at any time.
            found += [each] if each.readlink().parent == folder else []
    return found


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("chunks", [0, 2, 100])
def test_every_byte_and_value_comes_back(chunks_in_memory, tmp_path, chunks, seed):
    chunks_in_memory(chunks)
    draw, (state, seeded) = random.Random(seed), sample(3)
    sizes = [4000, *(draw.choice([0, 1, 300, 999, 1000, 1001]) for _ in range(9))]
    state["more"] = [np.frombuffer(draw.randbytes(size), np.uint8).copy() for size in sizes]
    (tree := Tree(state, seeded)).prepare()
    before, made = contents(state, seeded), Backup(tree)
    assert len(nameless_files(tmp_path)) == (chunks < 100)
    assert not list(tmp_path.iterdir())
    for array in (*state["more"], *state["layers"], seeded["running"]):
        array[...] = 0
    state["schedule"], state["grown"] = "other", np.ones(3)
    assert made.put_back(tree)
    assert contents(state, seeded) == before
    made.close()
    assert not nameless_files(tmp_path)


@pytest.mark.parametrize("chunks", [0, 2, 100])
@pytest.mark.parametrize("steps", [0, 2])
def test_a_pytorch_state_comes_back_and_trains_alike(chunks_in_memory, chunks, steps):
    pytest.importorskip("torch")
    from swarmfill.transfer import root_of
    from tests.torch.support import adamw, train

    chunks_in_memory(chunks)
    ours, twin, ahead = members = [adamw(0) for _ in range(3)]
    train(members, range(steps))
    train([ahead], range(steps, 5))
    made = Backup(state := ours[-1].state)
    capture = ahead[-1].state.capture()
    load = state.load(capture.describe())
    for target, source in zip(load.buffers(), capture.buffers(), strict=True):
        target[:] = source
    load.finish(capture.describe())
    assert made.put_back(state)
    assert root_of(state.capture()) == root_of(twin[-1].state.capture())
    train([ours], range(steps, 4)), train([twin], range(steps, 4))
    assert root_of(state.capture()) == root_of(twin[-1].state.capture())


@pytest.mark.parametrize("lack", ["It is in memory", "No space left"])
def test_where_it_fits_nowhere_nothing_is_overwritten(chunks_in_memory, monkeypatch, lack):
    chunks_in_memory(1)
    if lack == "It is in memory":
        monkeypatch.setattr(headroom, "is_in_memory", lambda _: True)
    else:
        monkeypatch.setattr(backup, "SPARE_BYTES", 1 << 60)
    with pytest.raises(swarmfill.JoinRefused, match=f"{lack}.*Nothing was loaded"):
        Backup(Tree([np.ones(1000)]))


def test_with_no_disk_any_memory_that_holds_it_will_do(monkeypatch):
    monkeypatch.setattr(headroom, "is_in_memory", lambda _: True)
    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: 10 << 20)
    made = Backup(tree := Tree(state := [np.ones(1 << 20)]))
    state[0][:] = 0
    assert made.put_back(tree) and state[0].all()


def test_a_copy_that_could_not_be_put_back_stays_for_another_try(monkeypatch):
    def no_memory(_):
        raise MemoryError

    made = Backup(tree := Tree(state := [np.ones(1000)]))
    state[0][:] = 0
    with monkeypatch.context() as patch:
        patch.setattr(tree, "load", no_memory)
        assert not made.put_back(tree)
    assert made.put_back(tree) and state[0].all()


def test_a_copy_that_the_disk_has_damaged_is_not_taken_for_the_state(chunks_in_memory, tmp_path):
    chunks_in_memory(0)
    made = Backup(tree := Tree([np.ones(1000)]))
    os.pwrite(int(nameless_files(tmp_path)[0].name), b"!", 77)
    assert not made.put_back(tree)


@pytest.mark.parametrize("ending", ["revert", "error"])
@pytest.mark.parametrize("parted", [True, False])
def test_the_engine_undoes_a_pull(group, parted, ending):  # noqa: F811
    group.budget_bytes = group.budget_bytes if parted else None
    group.start("a")
    trainer = Trainer(seed=9)
    parts = trainer.parts if parted else None
    with group.enter("x", trainer, swarmfill.standby, parts=parts) as standby:
        engine, before = standby._engine, contents(trainer.state)
        group.pass_steps(3)

        def repair():
            yield effects.Keep()
            yield effects.Pull(engine.life.run, (), 0)
            assert contents(trainer.state) != before
            if ending == "error":
                raise InterruptedError
            return (yield effects.Revert())

        if ending == "error":
            with pytest.raises(InterruptedError) as raised:
                engine.run(repair())
            assert not hasattr(raised.value, "__notes__")
        else:
            assert engine.run(repair())
        assert contents(trainer.state) == before


def test_updates_between_a_keep_and_its_pull_are_undone_too(group):  # noqa: F811
    """A repair that finds its run recovered replays before it has pulled, and may pull later."""
    group.budget_bytes = None
    group.start("a")
    with group.enter("x", trainer := Trainer(seed=9), swarmfill.standby, parts=None) as standby:
        life, before = standby._engine.life, contents(trainer.state)
        group.pass_steps(3)

        def repair(step=life.step):
            yield effects.Keep()
            yield from life._following.reach(step + 1)
            yield effects.Pull(life.run, (), 0)
            return (yield effects.Revert())

        assert standby._engine.run(repair()) and contents(trainer.state) == before


@pytest.mark.parametrize(
    ("error", "verified", "outvoted"),
    [
        (swarmfill.WorkerClosed, True, True),
        (KeyboardInterrupt, True, True),
        (swarmfill.NotReproducible, True, True),
        (swarmfill.WorkerClosed, False, True),
        (swarmfill.WorkerClosed, False, False),
    ],
)
def test_a_worker_that_ends_around_a_repair_holds_its_step(
    group,  # noqa: F811
    caplog,
    error,
    verified,
    outvoted,
):
    group.budget_bytes = None
    group.start("a")
    trainer = Trainer(seed=9)
    with group.enter("x", trainer, swarmfill.standby, parts=None) as standby:
        life = standby._engine.life
        life.verification.strikes = int(outvoted)
        held = {"old": (standby.step, contents(trainer.state))}
        group.pass_steps(3)

        def repair():
            yield effects.Keep()
            life.step = (yield effects.Pull(life.run, (), 0)).step
            held["new"] = (life.step, contents(trainer.state))
            if verified:
                yield effects.Publish(life.step)
            raise error("It ends here.")

        with pytest.raises(error) as raised:
            standby._engine.run(repair())
        stands = verified and error is not swarmfill.NotReproducible
        assert held["old"] != held["new"]
        assert (standby.step, contents(trainer.state)) == held["new" if stands else "old"]
        assert hasattr(raised.value, "__notes__") == (outvoted and not verified)
        rescued = re.findall(r"the right one, so its state is saved in (\S+)\. ", caplog.text)
        assert len(rescued) == (error is swarmfill.NotReproducible)
        for path in rescued:
            assert swarmfill.restore((other := Trainer(seed=3)).state, path) == held["old"][0]
            assert contents(other.state) == held["old"][1]


MEBI = 1 << 20
CGROUPS = {
    "none": ("0::/\n", {}, 900),
    "a parent's": (
        "0::/job/task\n",
        {"job/task/memory.max": "max", "job/memory.max": 500 * MEBI, "job/memory.current": MEBI},
        499,
    ),
    "soft, with a cache": (
        "0::/\n",
        {
            "memory.high": 9 * MEBI,
            "memory.current": 8 * MEBI,
            "memory.stat": f"inactive_file {MEBI}",
        },
        2,
    ),
    "full of a cache that was read twice, and is partly unwritten": (
        "0::/\n",
        {
            "memory.max": 64 * MEBI,
            "memory.current": 64 * MEBI,
            "memory.stat": f"inactive_file {MEBI}\nactive_file {60 * MEBI}\n"
            f"file_dirty {2 * MEBI}\nfile_writeback {4 * MEBI}",
        },
        55,
    ),
    "version 1, full of that cache": (
        "4:memory:/\n",
        {
            "memory/memory.limit_in_bytes": 64 * MEBI,
            "memory/memory.usage_in_bytes": 64 * MEBI,
            "memory/memory.stat": f"active_file 0\ntotal_active_file {60 * MEBI}\n"
            f"total_dirty {2 * MEBI}\ntotal_writeback {4 * MEBI}",
        },
        54,
    ),
    "version 1 in a container": (
        "5:cpu:/other\n4:memory:/docker/abc\n0::/\n",
        {"memory/memory.limit_in_bytes": 64 * MEBI, "memory/memory.usage_in_bytes": 4 * MEBI},
        60,
    ),
}


@pytest.mark.parametrize("kind", CGROUPS)
def test_free_memory_is_the_least_that_anything_allows(tmp_path, monkeypatch, kind):
    own, files, megabytes = CGROUPS[kind]
    files = {
        "meminfo": "MemTotal: 9999999 kB\nMemAvailable: 921600 kB",
        "self/cgroup": own,
        **files,
    }
    for name, text in (files | {"self/status": "VmSize:\t1024 kB"}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(headroom, "PROC", tmp_path)
    monkeypatch.setattr(headroom, "CGROUPS", tmp_path)
    assert headroom.free_memory_bytes() == megabytes * MEBI
    monkeypatch.setattr(resource, "getrlimit", lambda _: (2 * MEBI, -1))
    assert headroom.free_memory_bytes() == MEBI


def test_a_tmpfs_is_known_for_memory():
    assert headroom.is_in_memory(Path("/dev/shm"))
    assert not headroom.is_in_memory(Path("/proc"))
