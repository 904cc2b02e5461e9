"""Checkpoints in a real S3 server."""

import contextlib
import itertools
import json
import math
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill import checkpoint, headroom
from swarmfill.checkpoint import history
from swarmfill.checkpoint.bucket import draft, pruning, upload
from swarmfill.checkpoint.file_format import BadCheckpoint
from swarmfill.cli import main
from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.net.authority import throwaway_run
from tests.checkpoint import s3_server
from tests.checkpoint.buckets import CUT, DROP, save, state_of
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.checkpoint.donors import contents, noise, sample
from tests.checkpoint.donors import donor as donor
from tests.checkpoint.folders import ALONE, THREE
from tests.worker.groups import Trainer
from tests.worker.groups import group as group


def is_commit(method, path):
    return method == "PUT" and path.endswith(".json")


def together(bucket, *saves):
    """No writer sees another's manifest before it has ranked its own."""
    barrier = threading.Barrier(len(saves))

    def meddle(method, path):
        if is_commit(method, path):
            barrier.wait(120)

    bucket.proxy.meddle = meddle
    with ThreadPoolExecutor(len(saves)) as pool:
        placed = list(pool.map(lambda each: bucket.save(*each, keep=0), saves))
    bucket.proxy.meddle = lambda *_: None
    return placed


@pytest.mark.parametrize("resume", [False, True])
def test_a_pulled_state_comes_back_whole(bucket, donor, resume, monkeypatch):
    monkeypatch.setattr(upload, "OBJECT_BYTES", 5 << 16)
    donor.path = f"{bucket.url}/a b/ü%41#?"
    (state, seeded), (blank, blank_seeded) = sample(3), sample(0)
    state, blank = state | noise(9), blank | {"w": noise(9)["w"] * 0}
    for step in 4, 5:
        assert donor.pull(step, state, seeded, resume=resume)[1].path == donor.path
    assert swarmfill.restore(blank, donor.path, blank_seeded) == 5
    assert contents(blank, blank_seeded) == contents(state, seeded)


def test_a_state_with_no_arrays_and_large_values_comes_back(bucket):
    bucket.save("x", 1, state=(state := {"text": random.Random(1).randbytes(17 << 20)}))
    assert swarmfill.restore(blank := {"text": b""}, bucket.url) == 1
    assert blank == state


def test_a_worker_saves_to_a_url_even_if_it_was_made_a_path(bucket, group):
    trainer = Trainer()
    with swarmfill.found(trainer.state, trainer.apply, group.config("a")) as worker:
        worker.commit(np.ones(4))
        assert worker.save(Path(bucket.url)) == bucket.url
        assert swarmfill.restore((other := Trainer()).state, bucket.url) == worker.step
    assert contents(other.state) == contents(trainer.state)


def test_the_command_names_a_checkpoint_that_is_not_current(bucket, donor):
    donor.path = bucket.url
    donor.pull(9, state_of(9))
    donor.pull(3, state_of(3))
    words = ["pull", bucket.url, donor.server.address, "--json"]
    result = CliRunner().invoke(main, [*words, "--credentials", str(donor.config.credentials)])
    assert result.exit_code == 4 and "later step, 9" in result.stderr
    assert (bucket.restored(), bucket.restored(json.loads(result.stdout)["path"])) == (9, 3)


@pytest.mark.parametrize("seed", range(3))
def test_a_bucket_and_a_folder_restore_the_same(bucket, tmp_path, seed):
    chance, file = random.Random(seed), tmp_path / "run.safetensors"
    for number in range(14):
        run, step = chance.choice("xxxyyZ"), number + chance.randrange(5)
        value = chance.choice([*[step] * 5, 0.5, math.nan, math.inf])
        given = run, step, value, chance.choice([THREE, ALONE])
        ours, theirs = bucket.save(*given, keep=seed), save(file, *given)
        assert (ours.reason, ours.disputed) == (theirs.reason, theirs.disputed)
        found = (checkpoint.read(each, "read")[0] for each in (bucket.url, file))
        assert len({(each.run, each.step, each.root) for each in found}) == 1
    assert any("continuation-token" in path for _, path in bucket.proxy.requests)
    written = [path for method, path in bucket.proxy.requests if method == "PUT"]
    assert len(written) == len(set(written))


def test_history_is_thinned_to_the_number_that_was_last_given(bucket):
    for step in range(10):
        bucket.save("x", step, keep=None if step else 7)
    assert len(bucket.steps()) == len(bucket.data()) == 8
    assert bucket.restored(f"{bucket.url}/{bucket.manifests()[0]}") == 0
    bucket.save("y", 10, keep=0)
    for step in 11, 12:
        bucket.save("y", step, witnesses=ALONE, keep=0)
    assert bucket.steps() == [9, 10, 12]


def test_deleting_the_later_manifests_goes_back(bucket):
    for step in 1, 2, 3:
        bucket.save("x", step)
    bucket.objects.delete(bucket.manifests()[1:])
    assert bucket.restored() == 1


def test_a_manifest_with_a_name_of_the_users_own_keeps_its_data(bucket, monkeypatch):
    bucket.save("x", 1)
    bucket.objects.put("best.json", bucket.objects.get(bucket.manifests()[0], 1 << 20))
    for key in (foreign := ["notes.json", "data/set/000001", f"data/{'a' * 32}/readme"]):
        bucket.objects.put(key, b"{}")
    age_by_a_day(monkeypatch)
    bucket.save("x", 2, keep=0)
    assert bucket.steps() == [2] and bucket.restored() == 2
    assert bucket.restored(f"{bucket.url}/best.json") == 1
    assert [bucket.objects.get(key, 2) for key in foreign] == [b"{}"] * 3


def test_of_writers_at_once_the_best_is_left(bucket):
    bucket.save("x", 1)
    together(bucket, ("x", 5), ("x", 6), ("x", 6), ("x", 6), ("x", 4), ("x", 7, math.nan))
    assert bucket.restored() == 6
    assert bucket.steps() == [6, 7] and len(bucket.data()) == 2


def test_unrelated_runs_that_began_at_once_are_left_to_a_person(bucket):
    assert any(each.disputed for each in together(bucket, ("X", 1), ("Y", 2)))
    with pytest.raises(BadCheckpoint, match=rf"no current checkpoint.*{bucket.manifests()[0]}"):
        bucket.restored()


def test_a_writer_that_is_cut_off_at_any_request_leaves_only_whole_checkpoints(bucket):
    bucket.save("x", last := 0)
    for allowed in itertools.count():
        changes = itertools.count()

        def meddle(method, path, allowed=allowed, changes=changes):
            return 403 if method != "GET" and next(changes) >= allowed else None

        bucket.proxy.meddle = meddle
        try:
            bucket.save("x", last + 1, keep=0)
            last += 1
        except SwarmfillError as error:
            assert "403" in str(error) and "No earlier checkpoint was lost" in str(error)
        bucket.proxy.meddle = lambda *_: None
        assert bucket.restored() == last
        for key, step in zip(bucket.manifests(), bucket.steps()[:-1], strict=False):
            assert bucket.restored(f"{bucket.url}/{key}") == step
        if next(changes) <= allowed:
            break
        bucket.save("x", last, keep=0)
    assert allowed > 6 and bucket.steps() == [last]


def age_by_a_day(monkeypatch):
    prune = pruning.prune
    monkeypatch.setattr(pruning, "prune", lambda *given: prune(*given[:-1], given[-1] + 86402))


def test_a_draft_is_deleted_only_when_long_abandoned(bucket, monkeypatch):
    bucket.proxy.meddle = lambda *request: 403 * is_commit(*request)
    with pytest.raises(SwarmfillError):
        bucket.save("x", 1)
    bucket.proxy.meddle = lambda *_: None
    bucket.save("x", 2)
    assert len(bucket.data()) == 2
    age_by_a_day(monkeypatch)
    bucket.save("x", 3)
    assert len(bucket.data()) == 2 and bucket.steps() == [2, 3]


def test_a_writer_whose_draft_was_deleted_publishes_nothing(bucket, monkeypatch):
    def finish_and_lose(self):
        parts = finish(self)
        (identity,) = bucket.data().keys() - before.keys()
        bucket.objects.delete(bucket.data()[identity][-1:])
        return parts

    bucket.save("x", 1)
    before, finish = bucket.data(), upload.Upload.finish
    monkeypatch.setattr(upload.Upload, "finish", finish_and_lose)
    with pytest.raises(SwarmfillError, match="were deleted"):
        bucket.save("x", 2, keep=0)
    assert bucket.restored() == 1


def test_a_writer_that_was_paused_until_its_draft_looked_abandoned_withdraws(bucket, monkeypatch):
    bucket.save("x", 1)
    monkeypatch.setattr(pruning, "ABANDONED_S", -10)
    with pytest.raises(SwarmfillError, match="paused"):
        bucket.save("x", 2, keep=0)
    assert bucket.restored() == 1


@pytest.mark.parametrize("failure", [500, 503, DROP])
def test_a_request_that_fails_once_is_repeated(bucket, failure):
    bucket.proxy.meddle = lambda *request: failure * (bucket.proxy.requests.count(request) == 1)
    for step in 1, 2:
        bucket.save("x", step)
    assert bucket.restored() == 2


def test_a_download_that_is_cut_short_goes_on(bucket):
    def meddle(*request):
        return CUT * ("?" not in request[1] and bucket.proxy.requests.count(request) == 1)

    bucket.save("x", 1)
    bucket.proxy.requests.clear()
    bucket.proxy.meddle = meddle
    assert bucket.restored() == 1


def test_a_pull_whose_bucket_fails_midway_says_so(bucket, donor):
    donor.path = bucket.url
    donor.pull(1, state_of(1))
    bucket.proxy.meddle = lambda method, path: 403 * path.endswith("000002")
    with pytest.raises(SwarmfillError, match=r"Cannot save in s3://.*403"):
        donor.pull(2, noise(9))
    assert bucket.steps() == [1]


@pytest.mark.parametrize("request_for", ["list-type=2", "/000001"])
def test_a_reader_whose_checkpoint_is_replaced_takes_the_new_one(bucket, request_for):
    def replace_first(method, path):
        if identity in path and request_for in path:
            bucket.proxy.meddle = lambda *_: None
            bucket.save("x", 2, keep=0)

    bucket.save("x", 1)
    (identity,) = bucket.data()
    bucket.proxy.meddle = replace_first
    assert bucket.restored() == 2


def test_a_folder_that_is_emptied_midway_does_not_pass_for_one_with_no_checkpoint(bucket):
    """A program may start afresh after a `ConfigError`, which says that nothing was loaded."""

    def vanish(_, path):
        if path.endswith("/000001"):
            bucket.objects.delete(manifests)
            return 404
        return None

    bucket.save("x", 1)
    manifests, bucket.proxy.meddle = bucket.manifests(), vanish
    with pytest.raises(SwarmfillError, match=r"no .*checkpoint.*do not train on it") as raised:
        swarmfill.restore(state_of(0), bucket.url)
    assert not isinstance(raised.value, ConfigError)


def fail_at_the_last_object(bucket, fault):
    for step in 1, 2:
        bucket.save("x", step)
    key = bucket.data()[bucket.manifests()[1][-37:-5]][-1]
    data = bytearray(bucket.objects.get(key, 1 << 20))
    data[len(data) // 2] ^= 1
    bucket.objects.put(key, data)
    bucket.proxy.meddle = lambda _, path: 403 * (fault == "403" and path.endswith(key))


@pytest.fixture
def config(tmp_path):
    return swarmfill.Config(credentials=throwaway_run(tmp_path, ["a"])["a"], listen="localhost:0")


@pytest.mark.parametrize("fault", ["altered", "403"])
def test_a_state_that_has_been_in_a_run_is_untouched_by_a_failed_restore(bucket, config, fault):
    def refused():
        kind = BadCheckpoint if fault == "altered" else SwarmfillError
        with pytest.raises(kind, match=f"{fault}.*Nothing was loaded"):
            swarmfill.restore({**state}, bucket.url)
        assert contents(state) == contents(state_of(7))

    fail_at_the_last_object(bucket, fault)
    with swarmfill.found(state := state_of(7), id, config):
        refused()
    refused()
    swarmfill.found(state, id, config).close()
    bucket.save("x", 2)
    assert swarmfill.restore(state, bucket.url) == 2 and (state["w"] == 2).all()


def test_a_join_makes_a_partly_restored_state_whole(bucket, tmp_path):
    fail_at_the_last_object(bucket, "altered")
    with pytest.raises(SwarmfillError, match="do not train on it"):
        swarmfill.restore(state := state_of(0), bucket.url)
    keys = throwaway_run(tmp_path, ["a", "b"])
    a, b = ({"credentials": keys[name], "listen": "localhost:0"} for name in "ab")
    with swarmfill.found(state_of(5), id, swarmfill.Config(**a)) as donor:
        swarmfill.standby(state, id, swarmfill.Config(**b, neighbors=[donor.address])).close()
    swarmfill.found(state, id, swarmfill.Config(**b)).close()
    assert (state["w"] == 5).all()


@pytest.mark.parametrize("fault", ["altered", "403"])
def test_a_restore_that_fails_midway_loads_no_bad_byte_and_founds_no_run(bucket, config, fault):
    fail_at_the_last_object(bucket, fault)
    hint = bucket.manifests()[0] if fault == "altered" else ""
    with pytest.raises(SwarmfillError, match=f"{fault}.*do not train on it.*{hint}") as raised:
        swarmfill.restore(state := state_of(0), bucket.url)
    assert not isinstance(raised.value, ConfigError) and {*state["w"].tolist()} <= {0, 2}
    with pytest.raises(ConfigError, match="partly loaded"):
        swarmfill.found({**state}, id, config).close()
    swarmfill.found(state_of(0), id, config).close()
    bucket.save("x", 2)
    assert swarmfill.restore(state, bucket.url) == 2 and (state["w"] == 2).all()
    swarmfill.found(state, id, config, step=2).close()


def test_a_foreign_object_with_a_hash_in_its_name_is_no_manifest(bucket):
    bucket.save("x", 1)
    bucket.objects.put(f"metrics-{'a' * 32}.json", b"{}")
    assert bucket.restored() == 1


def test_one_writers_wrong_clock_does_not_crowd_the_history(bucket, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(draft, "time", SimpleNamespace(time=lambda: time.time() + 1e7))
        bucket.save("x", 0)
    ages_s = []
    monkeypatch.setattr(history, "by_worth", lambda given: ages_s.extend(given) or [])
    for step in 1, 2:
        bucket.save("x", step)
    assert len(ages_s) == 3 and min(ages_s) >= 0


@pytest.mark.parametrize("damage", ["shorter", "longer", "missing", "manifest"])
def test_damage_is_refused_with_nothing_loaded_and_a_new_save_mends_it(bucket, damage):
    for step in 1, 2:
        bucket.save("x", step)
    earlier, latest = bucket.manifests()
    key = latest if damage == "manifest" else bucket.data()[latest[-37:-5]][-1]
    data = bytearray(bucket.objects.get(key, 1 << 20))
    data[len(data) // 2] ^= damage == "manifest"
    bucket.objects.put(key, {"shorter": data[:-1], "longer": data + b"0"}.get(damage, data))
    bucket.objects.delete([key] * (damage == "missing"))
    with pytest.raises(BadCheckpoint, match=rf"(altered|missing).*Nothing was loaded.*{earlier}"):
        swarmfill.restore(state := state_of(0), bucket.url)
    assert not state["w"].any()
    bucket.save("x", 2)
    assert bucket.restored() == 2


def test_an_outage_does_not_look_like_an_empty_folder(bucket):
    with pytest.raises(BadCheckpoint, match="holds no checkpoint"):
        bucket.restored()
    bucket.proxy.meddle = lambda *_: 403
    with pytest.raises(SwarmfillError, match="403") as raised:
        bucket.restored()
    assert not isinstance(raised.value, ConfigError)


@pytest.mark.parametrize(
    ("name", "value", "words"),
    [
        ("AWS_ACCESS_KEY_ID", s3_server.READER, "AccessDenied"),
        ("AWS_SECRET_ACCESS_KEY", "dummy-wrong", "SignatureDoesNotMatch"),
        ("AWS_ALLOW_HTTP", "false", "AWS_ALLOW_HTTP"),
        ("AWS_TIMEOUT", "soon", "soon"),
    ],
)
def test_wrong_settings_are_named_before_anything_is_pulled(
    bucket, donor, monkeypatch, name, value, words
):
    monkeypatch.setenv(name, value)
    with pytest.raises(SwarmfillError, match=rf"Cannot save in s3://.*{words}"):
        checkpoint.pull(donor.config, bucket.url)


def test_a_restore_needs_room_for_no_copy(bucket, monkeypatch):
    bucket.save("x", 1, state=(state := noise(3)))
    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: upload.OBJECT_BYTES)
    monkeypatch.setattr(headroom, "is_in_memory", lambda _: True)
    swarmfill.restore(blank := {"w": state["w"] * 0}, bucket.url)
    assert contents(blank) == contents(state)


def test_a_state_with_a_restore_of_its_own_gets_the_bytes(bucket):
    bucket.save("x", 1)
    checkpoint.restore(SimpleNamespace(restore=(given := []).append), bucket.url)
    assert state_of(1)["w"].tobytes() in given[0].contents


def test_a_copy_for_which_memory_is_short_goes_to_a_disk_or_is_refused(bucket, monkeypatch):
    bucket.save("x", 1)
    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: 100_000)
    monkeypatch.setattr(headroom, "is_in_memory", lambda _: False)
    assert state_of(1)["w"].tobytes() in checkpoint.read(bucket.url, "export")[1]
    monkeypatch.setattr(headroom, "is_in_memory", lambda _: True)
    with pytest.raises(SwarmfillError, match="fit neither in memory nor"):
        checkpoint.read(bucket.url, "export")


def helper_of(bucket):
    """The process that talks to the bucket through the proxy."""
    children = (each for each in psutil.Process().children() if each.status() != "zombie")
    own = (each for each in children if bucket.url in each.cmdline())
    port = str(bucket.proxy.server_port)
    return next(each for each in own if each.environ()["AWS_ENDPOINT_URL"].endswith(port))


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_save_outlasts_a_notice_to_every_process_but_reports_a_kill(bucket, number):
    def meddle(method, path):
        if method == "PUT" and path.endswith("000001"):
            helper_of(bucket).send_signal(number)

    bucket.save("x", 1)
    bucket.proxy.meddle, killed = meddle, number == signal.SIGKILL
    with pytest.raises(SwarmfillError, match="has ended") if killed else contextlib.nullcontext():
        bucket.save("x", 2)
    assert bucket.restored() == 2 - killed
    assert "obstore" not in sys.modules  # It would not survive a data loader's fork.


def test_a_recorded_checkpoint_of_version_1_restores_whole(bucket):
    folder = Path(__file__).parents[1] / "stored/bucket-1"
    for each in filter(Path.is_file, folder.rglob("*")):
        bucket.objects.put(str(each.relative_to(folder)), each.read_bytes())
    state, seeded = sample(0)
    assert swarmfill.restore(state, bucket.url, seeded) == 7
    assert contents(state, seeded) == contents(*sample(3))


def test_an_object_as_large_as_an_exported_model_goes_in_parts(bucket):
    data = noise(35)["w"].tobytes()
    bucket.objects.put("model", data[:5], data[5:])
    assert bucket.objects.get("model", len(data)) == data
