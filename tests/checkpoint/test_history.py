"""Earlier checkpoints are kept, and neither they nor another user's files stop the next one."""

import contextlib
import fcntl
import io
import math
import os
import random
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill.checkpoint import history
from swarmfill.cli import main
from swarmfill.state.tree import Tree
from tests.checkpoint.donors import Donor, noise
from tests.checkpoint.folders import Shelf, limit, refuse, steps_in

HOUR_S = 3600


@pytest.fixture
def shelf(tmp_path):
    return Shelf(tmp_path, history.KEEP)


@pytest.fixture
def donor(tmp_path):
    donor = Donor(tmp_path)
    with donor.server:
        yield donor


def wait(folder, seconds):
    for path in folder.iterdir():
        os.utime(path, (then := path.stat().st_mtime - seconds, then))


@pytest.mark.parametrize("ruin", [math.nan, 1e38])
@pytest.mark.parametrize("recoveries", [0, 9])
def test_a_night_of_ruined_saves_leaves_a_good_one(shelf, ruin, recoveries):
    for step in range(20 + 48):
        run = "abcdefghij"[max(0, step - 20) * recoveries // 48]
        shelf.save(run, step, 1.0 if step < 20 else ruin)
        wait(shelf.folder, HOUR_S / 4)
        assert len(shelf.holds) <= history.KEEP + recoveries + 2
    good = [step for _, step, value, _ in map(shelf.read, shelf.folder.iterdir()) if value == "1.0"]
    assert good
    if math.isnan(ruin):  # It is seen for what it is, so it takes no place in the history.
        assert len(good) == history.KEEP + 1


@pytest.mark.parametrize("seed", range(6))
def test_however_late_a_ruin_is_noticed_a_file_is_older(seed):
    draw = random.Random(seed)
    keep, ages_s, first_s = [1, 2, history.KEEP][seed % 3], [], 0.0
    for _ in range(2000):
        gap_s = draw.choice([1, 900, 900, 900, draw.uniform(0, 5 * HOUR_S)])
        ages_s, first_s = [age + gap_s for age in [*ages_s, 0]], first_s + gap_s
        ages_s = [ages_s[index] for index in history.by_worth(ages_s)[-keep:]]
        assert max(ages_s) >= min(first_s, history.REACH_S)


def test_a_timers_files_stay_spread_out():
    ages_s = []
    for tick in range(96 * 30):
        ages_s = [age + 900 for age in [*ages_s, 0]]
        ages_s = [ages_s[index] for index in history.by_worth(ages_s)[-history.KEEP :]]
        for late_s in (900, HOUR_S, 12 * HOUR_S, 64 * HOUR_S):
            assert tick * 900 < late_s or any(late_s <= age <= 5 * late_s for age in ages_s)


def test_a_stopped_groups_step_is_kept_once(shelf):
    for step in (1, 2, 2, 2):
        shelf.save("x", step)
    assert shelf.holds == [("x", 2), ("x", 1)]


def test_an_earlier_file_that_was_renamed_is_never_deleted(shelf):
    shelf.save("x", 1)
    kept = shelf.save("x", 2).kept
    mine = kept.rename(kept.with_name(kept.name.replace("-earlier", "-mine-earlier")))
    shelf.keep = 0
    shelf.save("x", 3)
    assert set(shelf.folder.iterdir()) == {shelf.file, mine}


@pytest.mark.parametrize("quota", [False, True])
@pytest.mark.parametrize(("megabytes", "steps"), [(2.5, [4, 5]), (3.5, [1, 4, 5])])
def test_a_full_disk_costs_history_and_not_the_save(
    donor, monkeypatch, caplog, quota, megabytes, steps
):
    limit(monkeypatch, donor.path.parent, megabytes, quota)
    for step in range(1, 6):
        donor.pull(step, noise(1), resume=bool(step % 2))
    assert steps_in(donor.path.parent) == steps
    assert ("only good one" in caplog.text) == (len(steps) == 2)


@pytest.mark.parametrize("damaged", [False, True])
def test_history_is_not_given_up_in_vain_or_for_a_damaged_file(donor, monkeypatch, damaged):
    for step in range(3):
        donor.pull(step, noise(1))
    if damaged:
        donor.path.write_bytes(donor.path.read_bytes()[:-1] + b"!")
    before = set(donor.path.parent.iterdir())
    limit(monkeypatch, donor.path.parent, 3.5)
    with pytest.raises(swarmfill.SwarmfillError, match="Cannot set aside"):
        donor.pull(3, noise(1 if damaged else 3))
    assert set(donor.path.parent.iterdir()) == before


@pytest.mark.parametrize("copies", [True, False])
def test_a_file_that_cannot_be_linked_is_kept_all_the_same(shelf, monkeypatch, copies):
    monkeypatch.setattr(Path, "hardlink_to", refuse)
    if copies:
        monkeypatch.setattr(Path, "rename", lambda *_: pytest.fail("The name went missing."))
    else:
        monkeypatch.setattr(shutil, "copyfile", refuse)
    for run, step in [("x", 1), ("y", 2), ("y", 3)]:
        shelf.save(run, step)
    assert shelf.holds == [("y", 3), ("x", 1), ("y", 2)]


def test_a_file_that_cannot_be_replaced_has_the_new_one_beside_it(shelf, monkeypatch):
    shelf.save("x", 1)
    replace = Path.replace
    monkeypatch.setattr(
        Path, "replace", lambda a, b: (refuse if b == shelf.file else replace)(a, b)
    )
    for step in (2, 3):
        with pytest.raises(swarmfill.SwarmfillError, match=f"step {step} was saved as"):
            shelf.save("y", step)
    assert shelf.holds == [("x", 1), ("y", 2), ("y", 3)]


def test_a_file_that_cannot_be_deleted_stops_nothing(shelf, monkeypatch):
    shelf.save("x", 1)
    stuck, unlink, shelf.keep = shelf.save("x", 2).kept, Path.unlink, 0
    monkeypatch.setattr(Path, "unlink", lambda p, **o: (refuse if p == stuck else unlink)(p, **o))
    shelf.save("x", 3)
    assert shelf.holds == [("x", 3), ("x", 1)]


def test_a_file_that_this_user_may_not_read_keeps_its_name(donor, monkeypatch):
    """It may be a later step, or the last with no NaN."""
    donor.pull(9, noise(1))
    donor.server.publish(1, Tree(noise(1)))
    before, real = donor.path.read_bytes(), io.open

    def guarded(name, *rest, **options):
        return (refuse if name == donor.path else real)(name, *rest, **options)

    words = ["pull", str(donor.path), donor.server.address, "--resume"]
    with monkeypatch.context() as patch:
        for name in ("builtins.open", "io.open"):
            patch.setattr(name, guarded)
        patch.setattr(os, "access", lambda name, *_, **__: name != str(donor.path))
        patch.setattr(Path, "hardlink_to", refuse)
        result = CliRunner().invoke(main, [*words, f"--credentials={donor.config.credentials}"])
    assert result.exit_code == 1 and "Give the file to this user" in result.output
    assert (donor.path.read_bytes(), steps_in(donor.path.parent)) == (before, [1, 9])


def foreign(monkeypatch, path, readable):
    """Until it is deleted, as if it belonged to another user. Root may open anything."""
    path.write_bytes(b"foreign")
    real = os.open

    def guarded(name, flags, *rest, **options):
        theirs = name == path and path.exists() and path.read_bytes() == b"foreign"
        refused = theirs and (flags & os.O_RDWR or not readable)
        return (refuse if refused else real)(name, flags, *rest, **options)

    monkeypatch.setattr(os, "open", guarded)


@pytest.mark.parametrize("readable", [True, False])
def test_another_users_draft_stops_a_pull_only_while_it_is_in_use(donor, monkeypatch, readable):
    foreign(monkeypatch, partial := Path(f"{donor.path}.partial"), readable)
    with partial.open("r+b") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        refused = pytest.raises(swarmfill.ConfigError, match="Another pull")
        with refused if readable else contextlib.nullcontext():
            donor.pull(1, noise(1))
        assert partial.read_bytes() == b"foreign"
    donor.pull(2, noise(1), resume=True)
    assert swarmfill.restore(noise(1), donor.path) == 2
    assert partial.exists() != readable
