"""A holder's live copy, and its last checkpoint, when its storage is slow or away."""

import contextlib
import dataclasses
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import swarmfill
from swarmfill.checkpoint import captures
from swarmfill.checkpoint.bucket import upload
from swarmfill.cli import hold
from swarmfill.outer.holder import Holder
from swarmfill.start import notes
from swarmfill.worker.saving import backup
from swarmfill.worker.sidecar import launcher
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.cli.site import eventually
from tests.outer.holding import Model, Run, build
from tests.torch.conftest import one_thread as one_thread


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


@pytest.mark.parametrize(("has_room", "is_late"), [(True, False), (False, False), (True, True)])
def test_a_holder_keeps_up_while_its_bucket_takes_no_data(
    run, bucket, monkeypatch, has_room, is_late
):
    """If the holder's thread `is_late`, a save that does not wait for it comes first."""
    if not has_room:
        monkeypatch.setattr(backup, "SPARE_BYTES", 1 << 62)
    monkeypatch.setattr(upload, "REQUESTS", 2)  # The state is then larger than a writer's buffers.
    monkeypatch.setattr(captures, "_BUFFER_BYTES", 1 << 16)
    founder, stalled, back = run.trainer("w0"), threading.Event(), threading.Event()

    def stall(method, path):
        if method == "PUT" and path[-6:].isdigit() and int(path[-6:]):
            stalled.set()
            back.wait()

    bucket.proxy.meddle, follow = stall, Holder._follow
    if is_late:
        monkeypatch.setattr(Holder, "_follow", lambda holder: (stalled.wait(5), follow(holder)))
    with Holder(run.config("h0", "w0")) as holder, ThreadPoolExecutor() as pool:
        saved = pool.submit(holder.save, bucket.url)
        try:
            assert stalled.wait(60)
            step = holder.step
            monkeypatch.setattr(launcher, "_NEARLY", 0.0)  # All 256 MiB would take minutes.
            founder.train()
            eventually(lambda: holder.step > step + 4)
        finally:
            back.set()
        if has_room:
            assert swarmfill.restore(build(Model()).state, saved.result()) <= step
        else:
            assert "too slow" in str(saved.exception())


def test_a_holder_that_is_stopped_first_applies_all_that_it_has_received(run, monkeypatch):
    founder, file = run.trainer("w0"), run.folder / "run.safetensors"

    def fall_behind(capture):
        founder.train(30)
        founder.leave()
        eventually(lambda: run.status("h0")["group"]["step"] >= founder.worker.core.step)
        signal.raise_signal(signal.SIGTERM)

    def first_wait(holder, seconds):
        monkeypatch.undo()
        holder.read(fall_behind)

    monkeypatch.setattr(Holder, "wait", first_wait)
    handlers = {each: signal.getsignal(each) for each in (signal.SIGTERM, signal.SIGINT)}
    try:
        hold.hold.callback.__wrapped__(run.config("h0", "w0"), file, None)
    finally:
        for each in handlers.items():
            signal.signal(*each)
    assert swarmfill.restore(build(Model()).state, file) >= founder.worker.core.step


def test_a_holder_holds_before_its_volume_is_mounted_and_saves_afterwards(run):
    run.trainer("w0")
    file = run.folder / "volume/run.safetensors"
    holder = run.holder("h0", "w0", "--checkpoint", file)
    file.parent.mkdir()
    assert holder.stdout.readline() == f"Saved {file}.\n"


@pytest.mark.parametrize("has_folder", [True, False])
def test_a_holder_writes_its_checkpoint_at_a_handover(run, has_folder):
    file, folder = run.folder / "run.safetensors", run.folder / "kept"
    founder = run.trainer("w0", handover_folder=folder)
    settings = {"handover_folder": folder} if has_folder else {}
    holder = run.holder("h0", "w0", "--checkpoint", file, **settings)
    assert holder.stdout.readline() == f"Saved {file}.\n"
    founder.train()
    assert not run.command("handover", "w0", "--yes").exit_code
    assert holder.wait() and holder.stdout.read() == f"Saved {file}.\n"
    founder.leave()
    assert swarmfill.restore(build(Model()).state, file) == founder.worker.core.step
    own = notes.folder_of(dataclasses.replace(run.config("h0"), handover_folder=folder), "h0")
    if has_folder:  # Its copy is still the newest, and not one that a checkpoint has followed.
        assert not notes.has_saved(own, notes.read_final(own))
