"""`checkpoint.mend` takes each tensor from a file in which it is sound, or refuses."""

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from swarmfill.worker.saving.saver import Saver

FLIPPED = 99


def state_of(x, y, note=""):
    """The file has the wider type first, so its order is not the state's."""
    return {"x": np.full(3, x, np.int8), "y": np.full(5, y, np.float64), "note": note}


@pytest.fixture
def write(tmp_path):
    credentials = Credentials.read(throwaway_run(tmp_path / "keys", "a")["a"])

    def write(name, step, state, *marks, run=b"run"):
        """Each of `marks` is what one look for damage finds, and the last holds from then on."""
        looks, saver = iter(marks), Saver(credentials, "step", lambda: run)
        capture = Tree(state).capture()
        return saver.save_damaged(tmp_path / name, step, capture, lambda: next(looks, marks[-1]))

    return write


def mended(files, **options):
    path = checkpoint.mend(files, files[0].with_name("mended"), **options)
    step = swarmfill.restore(state := state_of(0, 0), path)
    assert checkpoint.read(path, "test")[0].root == root_of(Tree(state).capture())
    return step, state["x"][0], state["y"][0]


@pytest.mark.parametrize("note", ["", "n" * (17 << 20)], ids=["short", "with a tail"])
def test_each_tensor_comes_from_its_sound_copy(write, note):
    first = write("a", 7, state_of(FLIPPED, 2, note), {"x": 7})
    second = write("b", 7, state_of(1, FLIPPED, note), {"y": 6})
    assert mended([first, second]) == (7, 1, 2)


def test_an_earlier_step_serves_only_a_tensor_that_nothing_has_written_since(write):
    latest = write("a", 7, state_of(FLIPPED, 2), {"x": 5})
    with pytest.raises(swarmfill.ConfigError, match="no file has a sound 'x' of step 5 or later"):
        mended([latest, write("b", 4, state_of(0, 0), {})])
    assert mended([write("c", 5, state_of(1, 0), {}), latest]) == (7, 1, 2)


def test_a_flip_during_the_write_is_marked_too(write):
    file = write("a", 7, state_of(FLIPPED, FLIPPED), {"x": 7}, {"x": 7, "y": 7})
    assert mended([file, write("b", 7, state_of(1, 2), {})]) == (7, 1, 2)


def test_damage_is_kept_only_on_request(write):
    file = write("a", 7, state_of(FLIPPED, 2), {"x": 7})
    with pytest.raises(swarmfill.ConfigError, match="keep_damage"):
        mended([file])
    assert mended([file], keep_damage=True) == (7, FLIPPED, 2)


@pytest.mark.parametrize(
    ("state", "run", "reason"),
    [
        (state_of(1, 3), b"run", "'y' differs"),
        (state_of(1, 2, "other"), b"run", "plain values"),
        (state_of(1, 2), b"other", "different runs"),
        ({"x": np.zeros(3, np.int8)}, b"run", "layouts"),
    ],
)
def test_files_that_disagree_are_refused(write, tmp_path, state, run, reason):
    files = [write("a", 7, state_of(FLIPPED, 2), {"x": 7}), write("b", 7, state, {}, run=run)]
    with pytest.raises(swarmfill.ConfigError, match=reason):
        mended(files)
    assert not list(tmp_path.glob("mended*"))


def test_an_altered_file_is_refused(write):
    file = write("a", 7, state_of(FLIPPED, 2), {"x": 7})
    file.write_bytes(file.read_bytes()[:-1] + b"\1")
    with pytest.raises(swarmfill.ConfigError, match="checksum"):
        mended([file], keep_damage=True)
