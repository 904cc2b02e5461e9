"""Saves rank runs by their recorded descent, whatever the clocks say."""

import gc
import random
import shutil
import time
import weakref
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint import ranking, salvage
from swarmfill.checkpoint.locations import locate
from swarmfill.descent import UNKNOWN, Descent, Origin, choosing, continuing, is_later
from swarmfill.net.credentials import Credentials
from swarmfill.ops.wire import Saved
from swarmfill.state import condition
from swarmfill.state.tree import Tree
from swarmfill.worker.saving import saver
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.checkpoint.folders import run_id
from tests.ops.runs import run as run

FIRST = Saved(run_id("a"), 900, 50)
NEXT, BACK = continuing(FIRST), choosing(Origin(FIRST.run), 500)


@pytest.mark.parametrize(
    ("step", "time_ms", "descent", "winner"),
    [
        (900, 1, NEXT, "new"),
        (800, 99, NEXT, ""),
        (510, 99, BACK, "new"),
        (510, 1, choosing(FIRST, 500), "new"),
        (510, 1, BACK, ""),
        (950, 99, Descent(), "new"),
        (950, 1, Descent(), ""),
        (510, 1, Descent(), "first"),
    ],
)
def test_which_of_two_states_is_the_later(step, time_ms, descent, winner):
    new = Saved(run_id("b"), step, time_ms, descent)
    assert "new" * is_later(new, FIRST) + "first" * is_later(FIRST, new) == winner


def step_of(place):
    return checkpoint.read(place, "read")[0].step


def restored(run, name, path, *neighbors):
    return swarmfill.found({}, id, run.config(name, *neighbors), step=swarmfill.restore({}, path))


def train(worker, steps):
    for _ in range(steps):
        worker.commit(np.ones(1))
    return worker


def test_a_run_that_has_gone_back_takes_the_file_with_its_first_save(run, tmp_path):
    with run.found("a") as bad:
        shutil.copy(train(bad, 1).save(run.file), good := tmp_path / "good")
        train(bad, 9).save(run.file)
    with restored(run, "a", good) as worker:
        assert train(worker, 1).save(run.file) == run.file
    assert {*map(step_of, tmp_path.glob("step.*"))} == {1, 2, 10}


@pytest.mark.parametrize("is_in_reach", [True, False])
def test_a_stray_restore_does_not_keep_the_file_from_the_real_run(run, tmp_path, is_in_reach):
    with run.found("a") as real:
        shutil.copy(train(real, 1).save(run.file), old := tmp_path / "old")
        train(real, 9).save(run.file)
        with restored(run, "b", old, *[real] * is_in_reach) as stray:
            train(stray, 1).save(run.file)
        assert train(real, 5).save(run.file) == run.file


def test_a_teacher_of_the_same_step_does_not_become_the_ancestor(run, tmp_path):
    for path in run.file, tmp_path / "teacher":
        with swarmfill.found({"w": np.zeros(1)}, id, run.config("a"), step=7) as worker:
            worker.save(path)
    step = swarmfill.restore(student := {"w": np.zeros(1)}, run.file)
    swarmfill.restore({"w": np.zeros(1)}, tmp_path / "teacher")
    with swarmfill.found(student, id, run.config("a"), step=step) as worker:
        assert train(worker, 1).save(run.file) == run.file


def model(value=0.0):
    return {"w": np.full(1, value)}


@pytest.fixture(autouse=True)
def no_other_worker(monkeypatch):
    """An earlier test may have left one open."""
    monkeypatch.setattr(condition, "_in_use", weakref.WeakValueDictionary())


def saved_at(run, step):
    with swarmfill.found(model(), id, run.config("a"), step=step) as worker:
        worker.save(run.file)


@pytest.mark.parametrize("step", [0, 7])
@pytest.mark.parametrize("teacher_is", ["kept", "dropped", "a closed worker's"])
def test_a_fresh_model_does_not_continue_another_state_of_its_step(run, step, teacher_is):
    saved_at(run, step)
    swarmfill.restore(teacher := model(), run.file)
    if teacher_is == "a closed worker's":
        swarmfill.found(teacher, id, run.config("a"), step=step).close()
    if teacher_is == "dropped":
        del teacher
    with swarmfill.found(model(9), id, run.config("a"), step=step) as worker:
        assert train(worker, 1).save(run.file) != run.file


@pytest.mark.parametrize("change", ["new arrays", "a new dict"])
@pytest.mark.parametrize("comes_from", ["a file", "a closed worker"])
def test_a_state_that_the_program_has_changed_still_continues_its_run(run, change, comes_from):
    saved_at(run, 7)
    step = swarmfill.restore(state := model(), run.file)
    if comes_from == "a closed worker":
        with swarmfill.found(state, id, run.config("a"), step=step) as worker:
            step = train(worker, 1).step
    if change == "new arrays":
        state["w"] = state["w"] + 3
    else:
        state = {**state, "new": np.zeros(2)}
    swarmfill.restore(model(), run.file)
    with swarmfill.found(state, id, run.config("a"), step=step) as worker:
        assert train(worker, 1).save(run.file) == run.file


def test_restored_states_that_the_program_has_dropped_do_not_pile_up(run):
    def restore():
        swarmfill.restore(state := model(), run.file)
        return weakref.ref(state["w"])

    saved_at(run, 7)
    arrays = [restore() for _ in range(4)]
    gc.collect()
    swarmfill.found(model(), id, run.config("a")).close()
    assert all(each() is None for each in arrays)


def test_a_restore_beside_a_worker_keeps_nothing_alive(run):
    def restore():
        swarmfill.restore(state := model(), run.file)
        return weakref.ref(state["w"])

    saved_at(run, 7)
    with swarmfill.found(model(), id, run.config("a")):
        array = restore()
        gc.collect()
        assert array() is None


class Slotted:
    """A program's own `State`, which takes no weak reference."""

    __slots__ = ("_tree",)

    def __init__(self):
        self._tree = Tree(model())

    def capture(self):
        return self._tree.capture()

    def load(self, description):
        return self._tree.load(description)


@pytest.mark.parametrize("kind", ["gains its first array", "loses its last", "has slots"])
def test_the_same_state_continues_its_run_whatever_its_memory(run, kind):
    build = {"gains its first array": dict, "loses its last": model, "has slots": Slotted}[kind]
    with swarmfill.found(build(), id, run.config("a"), step=7) as worker:
        worker.save(run.file)
    step = swarmfill.restore(state := build(), run.file)
    if kind == "gains its first array":
        state |= model()
    elif kind == "loses its last":
        state.clear()
    with swarmfill.found(state, id, run.config("a"), step=step) as worker:
        assert train(worker, 1).save(run.file) == run.file


def test_a_founder_is_told_that_a_copy_of_a_restored_state_begins_another_run(run, caplog):
    saved_at(run, 7)
    for is_copy in False, True:
        step = swarmfill.restore(state := model(), run.file)
        state = {"w": state["w"].copy()} if is_copy else state
        swarmfill.found(state, id, run.config("a"), step=step).close()
        assert ("begins an unrelated run" in caplog.text) == is_copy


def writer(run, letter, descent=None):
    """Like a holder, it never contributes."""
    credentials = Credentials.load(run.keys["a"])
    own = saver.Saver(
        credentials, "step", lambda: run_id(letter), descent_of=lambda _: descent or Descent()
    )

    def save(step, place=run.file, value=1.0):
        own.publish(step, Tree({"w": np.full(99, value)}).capture())
        return own.save(locate(place))

    return save


def test_a_holder_with_a_slow_clock_takes_the_file_once_its_run_has_caught_up(run, monkeypatch):
    writer(run, "a")(900)
    monkeypatch.setattr(saver, "time", SimpleNamespace(time=lambda: time.time() - 3600))
    save = writer(run, "b", NEXT)
    assert [save(899) == run.file, save(901) == run.file] == [False, True]


def test_a_bucket_goes_back_to_the_furthest_manifest_that_is_left(run, bucket):
    save = writer(run, "a")
    for step in 24, 130, 128:
        save(step, bucket.url)
    (later,) = (key for key in bucket.manifests() if "-130-" in key)
    bucket.objects.delete([later])
    assert step_of(bucket.url) == 128


@pytest.mark.parametrize("at", [9, -9], ids=["header", "data"])
def test_nan_does_not_take_over_from_a_damaged_checkpoint(run, at):
    save = writer(run, "a")
    save(1), save(2)
    data = bytearray(run.file.read_bytes())
    data[at] ^= 1
    run.file.write_bytes(data)
    assert save(3, value=np.nan) != run.file
    assert save(4) == run.file


def test_an_altered_descent_is_refused_or_can_be_compared(run):
    contents = checkpoint.read(writer(run, "b", BACK)(7), "read")[0]
    assert contents.descent == BACK
    dice, metadata = random.Random(1), form.metadata_of(contents)
    for _ in range(3000):
        text = [*metadata.descent]
        for _ in range(dice.randint(1, 3)):
            text[dice.randrange(len(text))] = dice.choice([*'"[]{},:-09e.', "", "9" * 30, "null"])
        try:
            altered = form.contents_of(msgspec.structs.replace(metadata, descent="".join(text)))
        except msgspec.DecodeError:
            continue
        assert not (is_later(altered, FIRST) and is_later(FIRST, altered))
        msgspec.msgpack.encode(continuing(altered))


INVENTED = Descent(given_up=(BACK.line,))
"""What release 0.6.0 wrote for a straggler of the line `BACK`."""


@pytest.mark.parametrize("descent", [Descent(), INVENTED, UNKNOWN])
@pytest.mark.parametrize("times_ms", [(1, 2), (2, 1)])
def test_within_a_run_the_later_step_wins_whatever_descent_a_file_claims(descent, times_ms):
    for descents in (descent, BACK), (BACK, descent):
        early, late = map(Saved, [run_id("b")] * 2, (31, 141), times_ms, descents)
        assert is_later(late, early) and not is_later(early, late)
    parent = Saved(run_id("b"), 31, 1, descent)
    assert continuing(parent, [Saved(run_id("b"), 9, 1, BACK)]) == continuing(Origin(b"", BACK))


def test_a_state_that_a_person_chose_still_beats_the_later_steps_of_its_run():
    chosen = Saved(FIRST.run, 500, 40, choosing(FIRST, 500))
    assert is_later(chosen, FIRST) and not is_later(FIRST, chosen)


@pytest.mark.parametrize("descent", [Descent(), UNKNOWN])
def test_a_writer_that_lacks_the_descent_takes_it_from_the_checkpoint(run, descent):
    writer(run, "b", BACK)(141)
    beside = writer(run, "b", descent)(31)
    assert (step_of(run.file), checkpoint.read(beside, "read")[0].descent) == (141, BACK)


def test_a_state_of_unknown_descent_goes_beside_another_runs_checkpoint(run):
    writer(run, "b", BACK)(510)
    assert writer(run, "c", UNKNOWN)(900) != run.file


def test_a_bucket_prefers_the_step_that_an_invented_descent_has_displaced(run, bucket, monkeypatch):
    writer(run, "b", BACK)(141, bucket.url)
    with monkeypatch.context() as older_release:
        older_release.setattr(saver, "outliving", lambda *_: INVENTED)
        older_release.setattr(ranking, "outranked", lambda *_: "")
        assert writer(run, "b")(31, bucket.url) == bucket.url
    assert step_of(bucket.url) == 141


def test_a_pull_gets_the_descent_with_the_state_and_makes_up_no_time(run, tmp_path, monkeypatch):
    async def names_no_run(*_):
        return {}

    with run.found("a") as first:
        train(first, 1).save(run.file)
    with restored(run, "a", run.file) as worker:
        own = checkpoint.read(train(worker, 1).save(run.file), "read")[0]
        monkeypatch.setattr(salvage, "glance", names_no_run)
        _, placed = checkpoint.pull(run.config("b", worker), tmp_path / "pulled")
    pulled = checkpoint.read(placed.path, "read")[0]
    assert (pulled.descent, pulled.time_ms) == (own.descent, 0) and own.descent.line


def test_a_file_that_has_displaced_a_later_step_is_refused_and_then_put_right(run, monkeypatch):
    writer(run, "b", BACK)(141)
    with monkeypatch.context() as older_release:
        older_release.setattr(saver, "outliving", lambda *_: INVENTED)
        older_release.setattr(ranking, "outranked", lambda *_: "")
        assert writer(run, "b")(31) == run.file
    with pytest.raises(swarmfill.ConfigError, match="in the place of a later step"):
        step_of(run.file)
    assert writer(run, "b", BACK)(32) != run.file and step_of(run.file) == 141
