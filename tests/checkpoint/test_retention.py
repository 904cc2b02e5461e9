"""A pull never destroys a better copy."""

import errno
import math
import os
import random
import shutil
from pathlib import Path

import numpy as np
import pytest

import swarmfill
from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint import retention
from swarmfill.checkpoint.copies import Copy
from swarmfill.checkpoint.finite import Worst, seeded_state, worst, worst_values
from swarmfill.errors import SwarmfillError
from tests.checkpoint.folders import ALONE, THREE, Shelf, run_id


@pytest.fixture
def shelf(tmp_path):
    return Shelf(tmp_path)


def test_without_history_a_run_that_goes_on_needs_one_file(shelf):
    for step in (0, 5, 5, 9):
        placed = shelf.save("x", step)
        assert (placed.path, placed.reason, placed.kept) == (shelf.file, "", None)
    assert shelf.holds == [("x", 9)]


def test_a_recovered_run_takes_the_name_and_the_old_one_is_kept(shelf):
    shelf.save("x", 570)
    assert shelf.read(shelf.save("y", 600).kept)[:2] == ("x", 570)
    shelf.save("y", 700)
    assert shelf.holds == [("y", 700), ("x", 570)]


def test_a_run_that_starts_further_back_waits_beside_until_it_has_caught_up(shelf):
    shelf.save("x", 570)
    for step in (0, 300):
        assert "later step, 570, of another run" in shelf.save("y", step).reason
        assert shelf.holds == [("x", 570), ("y", step)]
    shelf.save("y", 600)
    assert shelf.holds == [("y", 600), ("x", 570)]


def test_a_stale_survivor_does_not_turn_the_file_back(shelf):
    shelf.save("x", 570)
    assert "later step, 570, of this run" in shelf.save("x", 20, witnesses=ALONE).reason
    shelf.save("x", 571)
    assert shelf.holds == [("x", 571), ("x", 20)]
    shelf.save("x", 572, witnesses=ALONE), shelf.save("x", 573)
    assert shelf.holds[0] == ("x", 573) and ("x", 20) not in shelf.holds


@pytest.mark.parametrize("bad", [math.nan, math.inf, -math.inf])
@pytest.mark.parametrize("run", "xy")
def test_a_state_that_has_gone_bad_never_takes_the_name(shelf, run, bad):
    shelf.save("x", 10)
    for step in (20, 30):
        assert "'w' has gained NaN or infinity" in shelf.save(run, step, bad).reason
        assert shelf.holds == [("x", 10), (run, step)]


@pytest.mark.parametrize("bad", [math.nan, math.inf])
@pytest.mark.parametrize(
    "wrap", [float, np.float16, np.complex64, lambda x: {"rates": [1, (x,)]}, lambda x: {x}]
)
def test_a_plain_value_that_has_gone_bad_is_noticed_too(shelf, wrap, bad):
    shelf.save("x", 10, scale=wrap(1.0), best=math.inf)
    assert not shelf.save("x", 15, scale=wrap(2.0), best=math.inf).reason
    assert "'scale" in shelf.save("x", 20, scale=wrap(bad), best=3.0).reason
    assert shelf.holds == [("x", 15), ("x", 20)]


def test_the_pytorch_adapters_numbers_are_scanned():
    tensors = pytest.importorskip("swarmfill.torch.state.tensors")
    bad = {"a": math.nan, "b": np.float16("nan"), "c": np.array([1, np.inf], ">f4"), "d": 1.0}
    found = worst_values(tensors.Flat().of(bad).values)
    assert found == {"a": Worst.NAN, "b": Worst.NAN, "c": Worst.INFINITE, "d": Worst.FINITE}


def test_a_new_tensor_may_be_a_mask_but_not_nan(shelf):
    shelf.save("x", 10)
    assert shelf.save("x", 20, moment=np.array([np.nan])).reason
    assert not shelf.save("x", 30, second_mask=np.array([-np.inf])).reason
    assert "'mask'" in shelf.save("x", 40, mask=np.array([0, np.nan])).reason


@pytest.mark.parametrize("dtype", ["f2", "f4", "c8"])
@pytest.mark.parametrize("name", ["moment", "mask"])
def test_an_overflow_is_no_mask(shelf, name, dtype):
    shelf.save("x", 10)
    assert name in shelf.save("x", 20, **{name: np.array([-np.inf, np.inf], dtype)}).reason
    assert not shelf.save("x", 30, **{name: np.array([-np.inf, 1], dtype)}).reason


def test_the_pytorch_adapters_seeded_state_is_scanned():
    torch, tensors = map(pytest.importorskip, ["torch", "swarmfill.torch.state.tensors"])
    _, found = seeded_state(tensors.pack({"buffers": {"mean": torch.tensor([math.nan])}}))
    assert [worst(dtype, memoryview(data)) for dtype, data in found.values()] == [Worst.NAN]


def test_a_copy_that_has_changed_at_one_step_takes_the_name_only_with_more_witnesses(shelf):
    shelf.save("x", 10, 1.0, ALONE)
    assert "other bytes for the same step" in shelf.save("x", 10, 2.0, ALONE).reason
    assert shelf.read(shelf.file)[2] == "1.0"
    assert not shelf.save("x", 10, 3.0).reason


def test_a_file_full_of_nan_gives_way_to_an_earlier_step(shelf):
    shelf.save("x", 570, math.nan)
    shelf.save("y", 100)
    assert shelf.holds == [("y", 100), ("x", 570)]


def test_a_confirmed_copy_outlives_those_that_one_worker_vouched_for(shelf):
    shelf.save("x", 10)
    assert "more workers vouched" in shelf.save("x", 10, 2.0, ALONE).reason
    shelf.save("x", 20, witnesses=ALONE)
    shelf.save("x", 30, witnesses=ALONE)
    assert shelf.holds == [("x", 30), ("x", 10)]
    shelf.save("x", 40)
    assert shelf.holds == [("x", 40)]


@pytest.mark.parametrize(
    "spoil",
    [
        lambda data: data[:-1] + b"!",
        lambda data: data[:-1],
        lambda data: data.replace(b'version":"2"', b'version":"3"'),
        lambda data: b"somebody's notes",
    ],
)
def test_a_file_that_cannot_be_restored_gives_way_and_is_kept(shelf, spoil):
    shelf.save("x", 570)
    shelf.file.write_bytes(data := spoil(shelf.file.read_bytes()))
    assert shelf.save("x", 3).kept.read_bytes() == data
    assert shelf.read(shelf.file)[:2] == ("x", 3)


def test_a_version_1_file_is_defended_too(shelf, monkeypatch):
    shutil.copy(old := Path(__file__).parents[1] / "stored/core/version-1.safetensors", shelf.file)
    monkeypatch.setattr(
        "tests.checkpoint.folders.run_id", lambda _: b"x" * 8 + Copy(old).contents.run[8:]
    )
    assert "later step, 41" in shelf.save("x", 40).reason
    assert shelf.save("x", 42).kept.read_bytes() == old.read_bytes()


def test_an_operators_own_copy_is_never_deleted(shelf):
    shelf.save("x", 1)
    own = shutil.copy(shelf.file, shelf.file.with_stem("check[point].78787878-1-mine"))
    shelf.save("x", 2)
    assert own.exists()


def test_the_name_is_never_missing_and_an_interrupted_swap_is_finished(shelf, monkeypatch):
    shelf.save("x", 5)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(Path, "replace", lambda *_: 1 / 0)
        shelf.save("y", 6)
    assert swarmfill.restore({"w": np.zeros(3, np.float32), "mask": np.zeros(2)}, shelf.file) == 5
    shelf.save("y", 7)
    assert shelf.holds == [("y", 7), ("x", 5)]


@pytest.mark.parametrize("seed", range(20))
def test_whatever_is_pulled_a_copy_as_good_remains(shelf, seed):
    draw, saved = random.Random(seed), []
    for _ in range(25):
        value = draw.choice([1.0, 1.0, 2.0, math.nan])
        placed = shelf.save(
            draw.choice("xyz"), draw.randrange(9), value, draw.choice([THREE, ALONE])
        )
        saved.append(shelf.read(placed.path))
        held = [shelf.read(each) for each in shelf.folder.iterdir()]
        for run, step, value, witnesses in saved:
            assert any(
                ((r, s, v) == (run, step, value) and w >= witnesses)
                or (r == run and s > step and w >= witnesses and (v != "nan" or value == "nan"))
                for r, s, v, w in held
            )
        if finite := [step for _, step, value, _ in saved if value != "nan"]:
            _, step, value, _ = shelf.read(shelf.file)
            assert (step, value != "nan") == (max(finite), True)


def kind(value):
    return Worst.NAN if value != value else Worst.INFINITE if math.isinf(value) else Worst.FINITE


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "g", "c8", "c16", ">f2", ">f4", ">c8"])
@pytest.mark.parametrize("value", [-65504.0, math.inf, -math.inf, math.nan])
def test_numpys_floats_are_scanned_to_their_end(dtype, value):
    array = np.zeros(600_001, dtype)
    array[-1] = value
    assert worst(str(array.dtype), array.view(np.uint8).data) is kind(value)
    assert worst("int16", array.view(np.uint8).data) is Worst.FINITE


def test_every_narrow_float_is_read_as_pytorch_reads_it():
    torch = pytest.importorskip("torch")
    for name in ["bfloat16", "float16", *(name for name in dir(torch) if name[:7] == "float8_")]:
        dtype = getattr(torch, name)
        tops = np.arange(1 << 16, dtype=np.uint16)[np.arange(1 << 16) & 0x7800 == 0x7800]
        words = np.arange(256, dtype=np.uint8) if dtype.itemsize == 1 else tops
        values = torch.from_numpy(words).view(dtype).float().tolist()
        found = [worst(name, memoryview(word.tobytes())) for word in words]
        assert found == list(map(kind, values)), name


def test_an_unrelated_run_never_takes_the_name_or_the_history(tmp_path):
    shelf = Shelf(tmp_path, keep=2)
    for step in range(1, 4):
        shelf.save("x", step, witnesses=ALONE)
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for step in range(2, 9):
        placed = shelf.save("Y", step)
        assert placed.disputed and "does not continue" in placed.reason
    assert {path: path.read_bytes() for path in before} == before
    assert [run for run, _ in shelf.holds] == [*"xYYYxx"] and ("Y", 8) in shelf.holds
    shelf.file.rename(tmp_path / "given up")
    assert shelf.save("Y", 9).path == shelf.file


@pytest.mark.parametrize("answering", ["", "w"])
def test_room_is_never_made_from_the_newest_file_of_a_run_that_may_go_on(tmp_path, answering):
    shelf = Shelf(tmp_path, keep=6)
    for at, (run, step) in enumerate([("w", 1), ("Y", 2), ("Y", 3), ("x", 4), ("x", 5)], 1):
        os.utime(shelf.save(run, step).path, (at, at))
    found = retention.expendable(shelf.file, [*map(run_id, answering)])
    steps = [{Copy(path).contents.step for path in group} for group in found]
    assert steps == [{2}, {4}, set() if answering else {1}]


@pytest.mark.parametrize(
    ("trouble", "steps"), [("", {2, 3}), ("a later file", {2, 3, 4}), ("damage", {2, 4})]
)
def test_earlier_files_make_room_beside_a_file_that_this_user_may_not_read(
    tmp_path, monkeypatch, trouble, steps
):
    """The newest whole file that can be read stays, and so does the former run's last."""

    def guarded(path, real=form.Stored):
        if path == shelf.file:
            raise PermissionError(errno.EACCES, "Permission denied")
        return real(path)

    shelf = Shelf(tmp_path, keep=6)
    for step, run in enumerate("wxxxx", 1):
        os.utime(shelf.save(run, step, step).path, (step, step))
    monkeypatch.setattr(form, "Stored", guarded)
    if trouble == "a later file":
        with pytest.raises(SwarmfillError, match="Give the file to this user"):
            shelf.save("x", 6, 6)
    elif trouble == "damage":
        [newest] = tmp_path.glob("*-4-*")
        newest.write_bytes(newest.read_bytes()[:-1] + b"!")
    found = retention.expendable(shelf.file)
    assert {Copy(path).contents.step for group in found for path in group} == steps
