import contextlib
import random
import resource
from pathlib import Path

import numpy as np
import pytest
from safetensors import safe_open

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint.draft import Draft
from swarmfill.state import parts
from tests.checkpoint.donors import contents, noise, sample
from tests.checkpoint.donors import donor as donor

VERSION_1 = Path(__file__).parents[1] / "stored/core/version-1.safetensors"
VERSION_2, VERSION_3 = VERSION_1.with_stem("version-2"), VERSION_1.with_stem("version-3")


def test_the_library_opens_it_and_restore_brings_back_everything(donor):
    state, seeded = sample(3)
    pulled, _ = donor.pull(41, state, seeded)
    with safe_open(donor.path, "numpy") as file:
        assert file.metadata()["swarmfill.step"] == "41"
        assert file.metadata()["swarmfill.root"] == pulled.root.hex()
        np.testing.assert_array_equal(file.get_tensor("layers.0"), state["layers"][0], strict=True)
        assert file.get_tensor("scalar") == 21
        assert file.get_tensor("swapped").tobytes() == state["swapped"].tobytes()
    blank, blank_seeded = sample(0)
    assert swarmfill.restore(blank, donor.path, blank_seeded) == 41
    assert contents(blank, blank_seeded) == contents(state, seeded)


@pytest.mark.parametrize("path", [VERSION_1, VERSION_2, VERSION_3])
def test_every_version_stays_readable(path):
    state, seeded = sample(0)
    assert swarmfill.restore(state, path, seeded) == 41
    assert contents(state, seeded) == contents(*sample(3))


@pytest.mark.parametrize("path", [VERSION_1, VERSION_2, VERSION_3])
def test_any_damage_is_refused_before_anything_is_loaded(tmp_path, path):
    good, draw = path.read_bytes(), random.Random(0)
    places = [*range(130), *range(len(good) - 90, len(good)), *draw.sample(range(len(good)), 200)]
    damaged = [good + b"\0"]
    for at in places:
        damaged += (
            good[:at],
            good[:at] + bytes([good[at] ^ 1 << draw.randrange(8)]) + good[at + 1 :],
        )
    state, seeded = sample(0)
    for data in damaged:
        (tmp_path / "bad").write_bytes(data)
        with pytest.raises(swarmfill.ConfigError, match="Nothing was loaded"):
            swarmfill.restore(state, tmp_path / "bad", seeded)
    assert contents(state, seeded) == contents(*sample(0))


def test_a_newer_format_and_another_layout_are_named(tmp_path):
    newer = VERSION_1.read_bytes().replace(b'version":"1"', b'version":"9"')
    (tmp_path / "newer").write_bytes(newer)
    with pytest.raises(swarmfill.ConfigError, match="version '9'"):
        swarmfill.restore({}, tmp_path / "newer")
    state, seeded = sample(0)
    with pytest.raises(swarmfill.LayoutMismatch, match="scalar"):
        swarmfill.restore(state | {"scalar": np.zeros(2)}, VERSION_1, seeded)


def test_resume_fetches_only_what_differs_even_when_the_header_grows(donor):
    state = noise(16)
    donor.pull(1, state)
    state["w"][12345] = 0
    state["log"] = "x" * 50_000
    assert donor.pull(2, state, resume=True)[0].wire_bytes <= 2 << 20
    donor.assert_holds(2, state)
    for step, other in enumerate([noise(3), noise(5)], 3):
        donor.pull(step, other, resume=True)
        donor.assert_holds(step, other)


def test_values_too_large_for_a_header_are_saved_and_resumed(donor):
    state, blob = noise(16), random.Random(0).randbytes(80_000_000)
    for step, size in enumerate([len(blob), 20_000_000, 5], 1):
        pulled, _ = donor.pull(step, state | {"blob": blob[:size]}, resume=True)
        donor.assert_holds(step, state | {"blob": blob[:size]})
        assert step != 2 or pulled.wire_bytes < 2 << 20
        with safe_open(donor.path, "numpy") as file:
            assert file.metadata()["swarmfill.version"] == ("3" if size > 5 else "2")
            np.testing.assert_array_equal(file.get_tensor("w"), state["w"])


def test_an_interrupted_pull_keeps_the_last_file_and_is_resumed(donor):
    donor.pull(1, noise(1))
    before, state = donor.path.read_bytes(), noise(16)

    def interrupt(progress):
        if progress.verified_bytes > 8 << 20:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        donor.pull(2, state, on_progress=interrupt)
    assert donor.path.read_bytes() == before
    with pytest.raises(swarmfill.ConfigError, match="not a checkpoint"):
        swarmfill.restore(state, f"{donor.path}.partial")
    assert donor.pull(2, state, resume=True)[0].wire_bytes < 10 << 20
    donor.assert_holds(2, state)


@pytest.mark.parametrize("resume", [False, True])
def test_no_room_leaves_the_last_file_whole(donor, resume):
    donor.pull(1, noise(2))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        with pytest.raises(swarmfill.SwarmfillError, match=r"Cannot set aside .* is unchanged"):
            checkpoint.pull(donor.config, donor.path, resume=resume)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    donor.assert_holds(1, noise(2))


def test_two_pulls_cannot_share_a_file(donor):
    with (
        contextlib.closing(Draft(donor.path, resume=False)),
        pytest.raises(swarmfill.ConfigError, match="Another pull"),
    ):
        donor.pull(1, noise(1))
    assert not list(donor.path.parent.iterdir())


def test_a_large_array_that_changes_as_it_is_restored_is_named(donor, monkeypatch):
    def finish_and_flip(*given):
        finish(*given)
        state["w"][-1] ^= 1

    donor.pull(1, state := {"small": np.ones(2), **noise(17)})
    finish = parts.finish
    monkeypatch.setattr(parts, "finish", finish_and_flip)
    with pytest.raises(swarmfill.NotReproducible, match="'w' has other bytes"):
        swarmfill.restore(state, donor.path)
