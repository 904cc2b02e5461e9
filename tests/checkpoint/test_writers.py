"""A save ends in a checkpoint whoever else writes there, and deletes only what it may."""

import contextlib
import dataclasses
import errno
import fcntl
import multiprocessing
import os
import resource
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import captures, ranking, retention, saving, writers
from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.draft import Draft
from swarmfill.cli import main
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state import restoring
from swarmfill.state.tree import Tree
from swarmfill.worker.saving.reading import Reading
from swarmfill.worker.saving.saver import Saver
from tests.checkpoint.donors import contents, donor, noise, sample  # noqa: F401
from tests.checkpoint.folders import limit, refuse, run_id, steps_in
from tests.ports import free_address


@pytest.fixture
def site(donor):  # noqa: F811
    def save(step, run=b"x", state=None):
        own = Saver(
            Credentials.load(donor.config.credentials), "step", lambda: run_id(run.decode())
        )
        own.publish(step, Tree(state or noise(1)).capture())
        return own.save(donor.path)

    donor.save, donor.folder = save, donor.path.parent
    return donor


def test_many_save_at_once_and_beside_a_pull(site):
    with contextlib.closing(Draft(site.path, resume=False)), ThreadPoolExecutor(4) as pool:
        assert set(pool.map(site.save, [7] * 4)) == {site.path}
    site.assert_holds(7, noise(1))


def test_a_lock_on_the_folder_holds_nobody_up(site):
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(site.folder, os.O_RDONLY))
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        site.pull(1, noise(1))
        assert site.save(2) == site.path


@pytest.mark.parametrize("code", [errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP])
def test_a_file_system_with_no_locks_takes_checkpoints(site, monkeypatch, code):
    def unsupported(*_):
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(fcntl, "flock", unsupported)
    (dead := Path(f"{site.path}.partial.{'a' * 12}")).write_bytes(b"a killed writer's")
    os.utime(dead, (1, 1))
    with contextlib.closing(Draft(site.path, resume=False)) as other:
        other.load(Tree(noise(1)).capture().describe())
        site.pull(1, noise(1), resume=True)
        site.save(2)
        assert other._path.exists()
    site.pull(3, noise(1), resume=True)
    assert steps_in(site.folder) == [1, 2, 3]


@pytest.fixture
def no_locks(monkeypatch):
    def unsupported(*_):
        raise OSError(errno.ENOSYS, "Function not implemented")

    monkeypatch.setattr(fcntl, "flock", unsupported)


@pytest.mark.parametrize("kind", ["", ".renaming"])
def test_with_no_locks_writers_still_take_turns(site, monkeypatch, no_locks, kind):
    def wait_for_the_other(_):
        seen.append(swarmfill.restore(noise(1), site.path))
        other.close()

    site.save(1)
    seen, clock = [], SimpleNamespace(monotonic=float, time=time.time, sleep=wait_for_the_other)
    with contextlib.ExitStack() as other:
        other.enter_context(writers.turn(site.path, kind))
        monkeypatch.setattr(writers, "time", clock)
        assert site.save(2) == site.path
    assert seen == [1]


def test_with_no_locks_a_dead_writers_turn_costs_one_wait(site, monkeypatch, no_locks):
    site.path.with_name(f".{site.path.name}.held").mkdir()
    with monkeypatch.context() as patch:
        patch.setattr(writers, "TURN_S", 0.1)
        assert site.save(1) == site.path
    assert steps_in(site.folder) == [1]


def test_a_writer_that_ignores_the_turn_does_not_cost_the_old_file(site, monkeypatch):
    def overtaken(*given):
        monkeypatch.setattr(ranking, "objection", objection)
        site.save(2)
        return objection(*given)

    site.save(1)
    objection = ranking.objection
    monkeypatch.setattr(writers, "turn", lambda *_: contextlib.nullcontext(True))
    monkeypatch.setattr(ranking, "objection", overtaken)
    assert site.save(3) == site.path
    assert steps_in(site.folder) == [1, 2, 3]


def test_a_writer_that_hangs_in_its_turn_costs_only_time(site, monkeypatch):
    with writers.turn(site.path):
        monkeypatch.setattr(writers, "TURN_S", 0.1)
        saved = site.save(3)
    assert (swarmfill.restore(noise(1), saved), saved) == (3, site.path)


def test_a_save_waits_for_the_room_that_another_draft_gives_back(site, monkeypatch):
    for step in (1, 2):
        site.save(step)
    limit(monkeypatch, site.folder, 3.5)
    other = Draft(site.path, resume=False, own=True).load(Tree(noise(1)).capture().describe())
    monkeypatch.setattr(writers.time, "sleep", lambda _: other.close())
    site.save(3)
    assert steps_in(site.folder) == [1, 2, 3]


@pytest.mark.parametrize("steps", [[9] * 5, [9, 8, 9, 8, 9]])
def test_slow_saves_at_once_cost_no_more_history_than_in_turn(site, monkeypatch, steps):
    for step in range(1, 8):
        site.save(step)
    limit(monkeypatch, site.folder, 8.3)
    allocate, alone, write = os.posix_fallocate, threading.Lock(), form.write

    def atomic(*arguments):
        with alone:
            allocate(*arguments)

    monkeypatch.setattr(os, "posix_fallocate", atomic)
    monkeypatch.setattr(writers, "TURN_S", 1.0)
    monkeypatch.setattr(form, "write", lambda *arguments: (time.sleep(1.5), write(*arguments)))
    with ThreadPoolExecutor(5) as pool:
        list(pool.map(site.save, steps))
    assert swarmfill.restore(noise(1), site.path) == 9
    assert len(steps_in(site.folder)) >= 7


def test_a_save_is_waited_for_as_long_as_it_lives_and_no_longer(site, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(writers, "time", SimpleNamespace(monotonic=lambda: clock.now))
    with contextlib.closing(Draft(site.path, resume=False, own=True)) as other:
        other.load(Tree(noise(1)).capture().describe())
        others = writers.Others(site.path)
        for clock.now in (0, 100, 200):
            os.utime(other._path, (clock.now + 1,) * 2)
            assert others.are_busy(None)
        clock.now = 300
        assert not others.are_busy(None)


def test_a_save_does_not_touch_its_file_once_that_has_the_name(site, monkeypatch):
    """`restore` would take it for one that is being overwritten."""

    def slowly(_):
        os.utime(site.path, (1, 1))
        time.sleep(0.3)
        return True

    site.save(1)
    monkeypatch.setattr(writers, "TURN_S", 0.5)
    monkeypatch.setattr(retention, "_readable", slowly)
    assert site.save(2).stat().st_mtime == 1


@pytest.mark.parametrize("old", ["confirmed", "unconfirmed", "another run's"])
def test_a_save_takes_the_name_before_it_reads_the_old_file_through(site, monkeypatch, old):
    """The kill that follows a notice may come at any moment."""
    if old == "confirmed":
        shutil.copy(Path(__file__).parents[1] / "stored/core/version-1.safetensors", site.path)
    else:
        site.save(1, b"x" if old == "unconfirmed" else b"y")
    intact, named = form.intact, []

    def noting(file):
        named.append(form.read(form.Stored(site.path)).step)
        return intact(file)

    monkeypatch.setattr(form, "intact", noting)
    site.save(50)
    assert named == [50]


def test_a_damaged_file_does_not_replace_its_whole_copy_beside_it(site):
    site.save(1, b"x")
    site.save(1, b"y")
    (whole,) = site.folder.glob("*7878*")
    site.path.write_bytes(whole.read_bytes()[:-1] + b"!")
    site.save(2, b"z")
    assert swarmfill.restore(noise(1), whole) == 1


def test_a_dead_writers_draft_goes_first_unless_it_is_whole(site, monkeypatch):
    for step in (1, 2):
        site.save(step)
    shutil.copy(site.save(0, b"y"), f"{site.path}.partial.{'a' * 12}")
    next(site.folder.glob("*7979*")).rename(junk := Path(f"{site.path}.partial.{'b' * 12}"))
    junk.write_bytes(junk.read_bytes()[:-1] + b"!")
    limit(monkeypatch, site.folder, 5.0)
    site.save(3)
    assert steps_in(site.folder) == [0, 1, 2, 3]


def test_a_draft_that_avoided_another_users_is_tidied_too(site):
    (dead := Path(f"{site.path}.partial-{os.geteuid()}")).write_bytes(b"a killed pull's")
    os.utime(dead, (1, 1))
    site.pull(1, noise(1))
    assert not dead.exists()


def test_a_save_that_outlasts_its_notice_leaves_the_earlier_file_whole(site, monkeypatch):
    """The machine goes when its disk has taken the first 64 kB."""

    def cut_short(*given):
        yield next(tensors(*given))
        raise SystemExit

    site.save(1)
    tensors = Reading.pieces
    monkeypatch.setattr(captures, "_BUFFER_BYTES", 1 << 16)
    monkeypatch.setattr(Reading, "pieces", cut_short)
    with contextlib.suppress(SystemExit):
        site.save(2)
    site.assert_holds(1, noise(1))


def test_restarts_do_not_fill_the_disk(site, monkeypatch):
    limit(monkeypatch, site.folder, 3.5)
    for step in range(1, 7):
        assert site.save(step, bytes([step])) == site.path
    assert steps_in(site.folder)[-2:] == [5, 6]


def test_a_run_that_has_yet_to_catch_up_keeps_its_only_file(site, monkeypatch):
    site.save(9, b"x")
    os.utime(site.path, (1, 1))
    site.save(2, b"y")
    limit(monkeypatch, site.folder, 2.5)
    with pytest.raises(swarmfill.SwarmfillError, match="Cannot set aside"):
        site.save(3, b"y")
    assert steps_in(site.folder) == [2, 9]


def test_the_last_file_that_several_vouched_for_is_not_given_up(site, monkeypatch):
    shutil.copy(Path(__file__).parents[1] / "stored/core/version-1.safetensors", site.path)
    site.save(50, state=(small := {"w": np.ones(4)}))
    limit(monkeypatch, site.folder, 0.0195)
    with pytest.raises(swarmfill.SwarmfillError, match="Cannot set aside"):
        site.save(51, state=small)
    assert steps_in(site.folder) == [41, 50]


def vouched_by_two(monkeypatch):
    fetch = saving._Saver._fetch
    monkeypatch.setattr(
        saving._Saver,
        "_fetch",
        lambda *given: dataclasses.replace(fetch(*given), witnesses=("one", "two")),
    )


def test_the_last_confirmed_file_stays_if_deleting_it_would_free_nothing(site, monkeypatch):
    """As when a backup has it open, or the file system has snapshots."""

    def full(*_):
        raise OSError(errno.ENOSPC, "No space")

    state = {"w": np.ones(1 << 17)}
    vouched_by_two(monkeypatch)
    site.pull(1, state)
    site.save(2, state=state)
    limit(monkeypatch, site.folder, 2.5)
    monkeypatch.setattr(os, "posix_fallocate", full)
    site.server.publish(3, Tree(state))
    given = [str(site.path), *site.config.neighbors, "--credentials", str(site.config.credentials)]
    assert "No space" in CliRunner().invoke(main, ["pull", *given]).output
    assert steps_in(site.folder) == [1, 2]


@pytest.mark.parametrize("killed", [False, True])
def test_saves_that_lie_beside_the_file_make_way_before_its_history(site, monkeypatch, killed):
    """They came late, or their writers were killed before they could take the name."""
    for step in (10, 11, 12):
        site.save(step)
    limit(monkeypatch, site.folder, 5.5)
    for step in range(13, 20) if killed else range(1, 8):
        with monkeypatch.context() as patch:
            if killed:
                patch.setattr(retention, "place", refuse)
            with (
                contextlib.suppress(swarmfill.SwarmfillError)
                if killed
                else contextlib.nullcontext()
            ):
                site.save(step)
    site.save(20)
    assert {10, 11, 12, 20} <= {*steps_in(site.folder)}


def test_a_pull_after_a_save_on_a_disk_with_room_for_two_deletes_nothing(site, monkeypatch):
    """The newest file and the last confirmed one both stay until a third is whole."""
    with monkeypatch.context() as patch:
        vouched_by_two(patch)
        site.pull(1, noise(1))
    site.save(50)
    before = {path: path.read_bytes() for path in site.folder.iterdir()}
    limit(monkeypatch, site.folder, 2.5)
    with pytest.raises(swarmfill.SwarmfillError, match=r"Cannot set aside .* is unchanged"):
        site.pull(51, noise(1))
    assert {path: path.read_bytes() for path in site.folder.iterdir()} == before
    assert steps_in(site.folder) == [1, 50]


def test_a_full_disk_names_a_file_that_this_user_may_not_read(site, monkeypatch):
    site.save(1)
    limit(monkeypatch, site.folder, 1.5)
    monkeypatch.setattr(os, "access", lambda path, _: path != site.path)
    with pytest.raises(swarmfill.SwarmfillError, match=r"No space.* may not read it"):
        site.save(2)


@pytest.mark.parametrize(("keep", "kept"), [(1, 6), (9, 9)])
def test_a_writer_that_is_not_told_keeps_what_the_last_one_was_told(site, keep, kept):
    for step in range(4):
        site.pull(step, noise(1), keep=keep)
    for step in range(4, 14):
        site.pull(step, noise(1))
    site.save(20)
    assert len(list(site.folder.glob("*-earlier.*"))) == kept


@pytest.mark.parametrize(("keep", "files"), [(0, 5), (7, 10)])
def test_a_file_that_was_pulled_elsewhere_does_not_thin_the_history(site, keep, files):
    for step in range(files):
        site.pull(step, noise(1), keep=12)
    path, site.path = site.path, site.folder / "one-off.safetensors"
    site.pull(20, noise(1), keep=keep)
    site.path = site.path.rename(path)
    site.pull(21, noise(1))
    assert len(steps_in(site.folder)) >= files


@pytest.mark.parametrize(("step", "left"), [(5, [1, 2, 5]), (1, [1, 2])])
def test_a_whole_draft_of_a_pull_gets_a_name_unless_it_is_a_copy(site, step, left):
    """A pull that cannot rename its draft tells the operator to, who may come an hour later."""
    site.save(step).rename(aside := site.folder / "aside")
    site.save(1)
    os.utime(draft := aside.rename(f"{site.path}.partial"), (1, 1))
    site.save(2)
    assert (steps_in(site.folder), draft.exists()) == (left, False)


def test_a_quota_that_is_far_exceeded_costs_a_pull_nothing_and_a_save_one_file(site, monkeypatch):
    for step in range(5):
        site.pull(step, noise(1))
    limit(monkeypatch, site.folder, 0, quota=True)
    with pytest.raises(swarmfill.SwarmfillError, match="Cannot set aside"):
        site.pull(5, noise(1))
    assert len(steps_in(site.folder)) == 5
    with pytest.raises(swarmfill.SwarmfillError, match="Cannot set aside"):
        site.save(5)
    assert len(steps_in(site.folder)) == 4


def test_a_pull_that_reaches_nobody_deletes_nothing(site, monkeypatch):
    for step in (1, 2):
        site.pull(step, noise(1))
    for megabytes in (2.5, 9):
        limit(monkeypatch, site.folder, megabytes)
        Draft(site.path, resume=True).close()
        assert steps_in(site.folder) == [1, 2]


def test_a_file_system_that_reports_no_size_is_not_taken_for_full(site, monkeypatch):
    sizes = SimpleNamespace(f_blocks=0, f_bfree=0, f_bavail=0, f_frsize=4096)
    monkeypatch.setattr(os, "statvfs", lambda _: sizes)
    for step in range(6):
        site.save(step)
    assert steps_in(site.folder) == [*range(6)]


def test_a_limit_on_the_number_of_files_costs_history_and_not_the_save(site, monkeypatch):
    real = os.open

    def limited(name, flags, *rest, **options):
        if (
            flags & os.O_CREAT
            and Path(name).parent == site.folder
            and len(os.listdir(site.folder)) > 2
        ):
            raise OSError(errno.ENOSPC, "No space")
        return real(name, flags, *rest, **options)

    monkeypatch.setattr(os, "open", limited)
    for step in range(6):
        site.pull(step, noise(1))
    assert steps_in(site.folder)[-2:] == [4, 5]


def test_a_link_never_costs_a_file_with_a_name_of_the_users_own(site):
    site.save(1)
    site.path.symlink_to(release := site.path.rename(site.folder / "release.safetensors"))
    site.save(2)
    kept = site.pull(3, noise(1))[1].kept
    (site.folder / "good").symlink_to(earlier := site.pull(4, noise(1))[1].kept)
    site.pull(5, noise(1), keep=0)
    assert [swarmfill.restore(noise(1), each) for each in (release, kept, earlier)] == [1, 2, 3]


@pytest.mark.parametrize("name", ["step.safetensors", "other.safetensors"])
def test_a_link_to_a_volume_is_followed(site, tmp_path, name):
    (volume := tmp_path / "volume").mkdir()
    site.path.symlink_to(volume / name)
    for step in (1, 2, 3):
        site.save(step)
    assert (steps_in(volume), site.path.is_symlink()) == ([1, 2, 3], True)


@pytest.mark.parametrize("first_through_the_link", [True, False])
def test_a_link_outlasts_saves_straight_to_its_volume(site, tmp_path, first_through_the_link):
    (volume := tmp_path / "volume").mkdir()
    (link := site.path).symlink_to(real := volume / "run7.safetensors")
    for step, site.path in enumerate([link if first_through_the_link else real, real, link]):
        site.pull(step, noise(1), keep=0 if first_through_the_link else 6)
    assert (swarmfill.restore(noise(1), real), link.is_symlink()) == (2, True)


def test_a_link_to_a_kept_file_on_another_disk_is_neither_followed_nor_replaced(site):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as volume:
        if os.stat(volume).st_dev == site.folder.stat().st_dev:
            pytest.skip("There is no second file system.")
        site.path.symlink_to(shutil.move(site.save(1), f"{volume}/release.safetensors"))
        with pytest.raises(swarmfill.SwarmfillError, match="step 2 was saved as"):
            site.save(2)
        assert (site.path.is_symlink(), steps_in(site.folder)) == (True, [1, 2])


@pytest.mark.parametrize("code", [errno.EIO, errno.ENOMEM])
def test_a_file_that_cannot_be_read_just_now_keeps_its_name(site, monkeypatch, code):
    site.save(1)
    real, inode = os.pread, site.path.stat().st_ino

    def failing(descriptor, *rest):
        if os.fstat(descriptor).st_ino == inode:
            raise OSError(code, os.strerror(code))
        return real(descriptor, *rest)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", failing)
        with pytest.raises(swarmfill.SwarmfillError, match="step 2 was saved as"):
            site.save(2)
        with pytest.raises(swarmfill.ConfigError, match="Nothing was loaded"):
            swarmfill.restore(noise(1), site.path)
    assert (swarmfill.restore(noise(1), site.path), steps_in(site.folder)) == (1, [1, 2])


def test_a_draft_that_could_not_be_written_is_never_resumed(site, monkeypatch):
    def refuse(_):
        raise OSError(errno.EIO, "Input/output error")

    site.pull(1, noise(1))
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", refuse)
        with pytest.raises(swarmfill.SwarmfillError, match=r"Cannot write .* is unchanged"):
            site.pull(2, noise(1))
        site.assert_holds(1, noise(1))
        (left := Path(f"{site.path}.partial")).write_bytes(b"only in the cache")
        with contextlib.closing(Draft(site.path, resume=True)):
            assert left.read_bytes() == site.path.read_bytes()


def test_a_lasting_infinity_has_a_history_of_its_own(site):
    for step in range(12):
        site.pull(step, {"mask": np.array([0, -np.inf if step > 3 else 1])}, keep=3)
    assert steps_in(site.folder)[:4] == [0, 1, 2, 3]
    assert len(list(site.folder.glob("*-suspect.*"))) == 3


def test_a_disk_that_fills_during_a_save_is_an_error_and_no_signal(site, monkeypatch):
    site.save(1)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    monkeypatch.setattr(os, "posix_fallocate", lambda *_: None)  # As with copy on write.
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 19, limits[1]))
    try:
        with pytest.raises(swarmfill.SwarmfillError, match=r"Cannot write .* is unchanged"):
            site.save(2)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    site.assert_holds(1, noise(1))


@pytest.mark.parametrize("call", ["pwrite", "preadv"])
def test_a_disk_that_fails_during_a_pull_is_an_error_and_no_signal(site, monkeypatch, call):
    usual = getattr(os, call)

    def failing(descriptor, data, at):
        if at >= 4096:  # As with copy on write, whose reservation holds nothing.
            raise OSError(errno.ENOSPC, "No space")
        return usual(descriptor, data, at)

    site.pull(1, noise(1))
    monkeypatch.setattr(os, call, failing)
    with pytest.raises(swarmfill.SwarmfillError, match=r"No space.* is unchanged"):
        site.pull(2, noise(2), resume=True)
    site.assert_holds(1, noise(1))


def fill_with_no_blocks_behind(config, path):
    """A page past the file's end gives the same signal as one that a full disk cannot back."""
    load = Draft.load
    Draft.load = lambda *given: (load(*given), os.truncate(f"{path}.partial", 8))[0]
    checkpoint.pull(config, path)


def test_a_disk_that_does_not_honor_a_reservation_does_not_kill_a_pull(site):
    site.server.publish(1, Tree(noise(1)))
    spawn = multiprocessing.get_context("spawn")
    pull = spawn.Process(target=fill_with_no_blocks_behind, args=[site.config, site.path])
    pull.start()
    pull.join()
    assert pull.exitcode == 0
    site.assert_holds(1, noise(1))


def test_a_save_holds_every_type_and_large_values(site, monkeypatch):
    monkeypatch.setattr(captures, "_BUFFER_BYTES", 1 << 16)
    state = sample(3)[0] | noise(1) | {"blob": bytes(17 << 20)}
    blank = sample(0)[0] | {"w": np.zeros_like(state["w"])}
    swarmfill.restore(blank, site.save(1, state=state))
    assert contents(blank) == contents(state)


def test_more_tensors_than_the_library_opens_are_saved(site, caplog):
    state = {f"{at}{'n' * 900}": np.full(1, at) for at in range(56_000)}
    blank = {name: np.zeros_like(each) for name, each in state.items()}
    assert swarmfill.restore(blank, site.save(4, state=state)) == 4
    assert blank == state and "library cannot open" in caplog.text


def test_the_name_is_never_missing_though_the_old_file_cannot_be_linked_or_copied(
    site, monkeypatch
):
    site.save(1)
    monkeypatch.setattr(Path, "hardlink_to", refuse)
    monkeypatch.setattr(shutil, "copyfile", refuse)
    monkeypatch.setattr(Path, "rename", lambda *_: pytest.fail("The name went missing."))
    assert swarmfill.restore(noise(1), site.save(2)) == 2
    assert steps_in(site.folder) == [1, 2]


def test_a_file_that_is_overwritten_during_a_restore_is_refused(site, monkeypatch):
    os.utime(site.save(1), (1, 1))
    real = restoring.restore

    def overwritten(*arguments):
        with site.path.open("r+b") as file:
            file.seek(-8, os.SEEK_END)
            file.write(b"the next")
        real(*arguments)

    monkeypatch.setattr(restoring, "restore", overwritten)
    with pytest.raises(swarmfill.SwarmfillError, match="written to while it was restored"):
        swarmfill.restore(noise(1), site.path)


@pytest.mark.parametrize("damaged", [False, True])
def test_a_copy_in_doubt_takes_no_name_that_is_free_or_a_damaged_files(site, damaged):
    draft = site.save(2).rename(site.folder / "draft")
    if damaged:
        site.path.write_bytes(site.save(1).read_bytes()[:-1] + b"!")
    placed = retention.place(draft, site.path, doubt="it is tied")
    assert (placed.reason, placed.path == site.path) == ("it is tied", False)


def test_a_damaged_file_does_not_become_an_earlier_one(site):
    site.pull(1, noise(1))
    site.path.write_bytes(site.path.read_bytes()[:-1] + b"!")
    assert "unknown" in site.pull(2, noise(1))[1].kept.name
    assert not list(site.folder.glob("*-earlier.*"))


def test_a_former_runs_later_step_does_not_take_the_name(site):
    leftover = Saver(Credentials.load(site.config.credentials), "step", lambda: b"x" * 16)
    leftover.publish(900, Tree(noise(1)).capture())
    leftover.entered_at_s = time.time() - 60
    site.save(20, b"y")
    assert leftover.save(site.path) != site.path
    leftover.publish(901, Tree(noise(1)).capture())  # As one that has thawed does.
    assert leftover.save(site.path) != site.path
    leftover.contributed_at_s = time.time()
    assert leftover.save(site.path, stalled=True) != site.path
    assert swarmfill.restore(noise(1), site.path) == 20


@pytest.mark.parametrize("seeded", [{"mean": np.array([np.nan])}, {"mean": np.inf}])
def test_seeded_state_that_has_gone_bad_does_not_take_the_name(site, seeded):
    site.pull(1, noise(1), {"mean": np.ones_like(seeded["mean"])[()]})
    assert "seeded:mean" in site.pull(2, noise(1), seeded)[1].reason


def test_odd_names_get_a_plain_answer(site):
    def pull(name):
        words = [str(site.folder / name), site.server.address, "--json"]
        given = ["pull", *words, f"--credentials={site.config.credentials}"]
        return CliRunner().invoke(main, given, catch_exceptions=False).exit_code

    site.pull(1, noise(1))
    (site.folder / "loop").symlink_to("loop")
    assert [*map(pull, ["loop", "n" * 230, os.fsdecode(b"caf\xe9")])] == [2, 2, 0]


def test_another_runs_credentials_are_named_though_one_address_is_dead(site, tmp_path):
    stranger = throwaway_run(tmp_path / "other", ["operator"])["operator"]
    config = swarmfill.Config(credentials=stranger, neighbors=[site.server.address, free_address()])
    with pytest.raises(swarmfill.CredentialsError):
        checkpoint.pull(config, site.path)


def test_a_folder_of_028297a_opens_whole_and_is_saved_on(site):
    shutil.copytree(
        Path(__file__).parents[1] / "stored/core/028297a/folder", site.folder, dirs_exist_ok=True
    )
    site.path = site.folder / "checkpoint.safetensors"
    for path in site.folder.iterdir():
        sampler = swarmfill.Sampler(40, 4, epochs=2, seed=5)
        step = swarmfill.restore(
            state := {"w": np.zeros(40, np.float32), "data": sampler.state}, path
        )
        assert state["w"].sum() == sampler.state["next"] == 4 * step
        assert not state["w"][list(sampler.batch(0, 1))].any()
        assert [each.name for each in checkpoint.read(path, "read")[0].revocations] == ["thief"]
    before = {path: path.read_bytes() for path in site.folder.iterdir()}
    assert site.save(5, b"Y") != site.path
    assert {path: path.read_bytes() for path in before} == before
    config = swarmfill.Config(credentials=site.config.credentials, listen="127.0.0.1:0")
    with swarmfill.found(state, id, config, step=swarmfill.restore(state, site.path)) as worker:
        worker.commit(np.ones(1))
        worker.commit(np.ones(1))
        assert worker.save(site.path) == site.path
    assert steps_in(site.folder) == [1, 2, 3, 4, 5, 6]


def test_a_save_outlasts_a_writer_that_briefly_takes_the_room_it_has_freed(site, monkeypatch):
    def taken_once(*given):
        if not taken and len([*site.folder.glob("*-earlier.*")]) < 3:
            taken.append(given)
            raise OSError(errno.ENOSPC, "No space")
        allocate(*given)

    for step in range(4):
        site.save(step)
    limit(monkeypatch, site.folder, 4.5)
    taken, allocate = [], os.posix_fallocate
    monkeypatch.setattr(os, "posix_fallocate", taken_once)
    assert site.save(4) == site.path
