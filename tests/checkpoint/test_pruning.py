"""A writer deletes from a bucket only what it has just seen to be unneeded."""

import itertools
import random
import subprocess
import threading

import pytest

import swarmfill
from swarmfill.checkpoint import history, ranking
from swarmfill.checkpoint.bucket import catalog, draft, origin, pruning
from swarmfill.checkpoint.bucket.client import Bucket, ListedObject
from swarmfill.checkpoint.bucket.draft import BucketDraft
from swarmfill.checkpoint.locations import Url
from swarmfill.net import forks
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.checkpoint.buckets import save
from tests.cli.site import eventually

DAY_S = 86400


@pytest.fixture
def a_day_later(monkeypatch):
    prune = pruning.prune
    monkeypatch.setattr(pruning, "prune", lambda *given: prune(*given[:3], given[3] + DAY_S + 2))


def copy(bucket, key, to):
    bucket.objects.put(to, bucket.objects.get(key, 1 << 20))


def test_a_manifest_that_is_copied_just_before_its_deletion_keeps_its_data(bucket, monkeypatch):
    def delete_after_a_copy(self, keys):
        if doomed in (keys := [*keys]):
            copy(bucket, doomed, "best.json")
        delete(self, keys)

    bucket.save("x", 1)
    (doomed,), delete = bucket.manifests(), Bucket.delete
    monkeypatch.setattr(Bucket, "delete", delete_after_a_copy)
    bucket.save("x", 2, keep=0)
    assert bucket.steps() == [2] and bucket.restored(f"{bucket.url}/best.json") == 1


def test_data_that_is_moved_a_day_ahead_of_its_manifest_stays(bucket, a_day_later, caplog):
    bucket.save("x", 1)
    ((identity, keys),), (manifest,) = bucket.data().items(), bucket.manifests()
    for key in keys:
        copy(bucket, key, f"new/{key}")
    save(f"{bucket.url}/new", "x", 2)
    copy(bucket, manifest, f"new/{manifest}")
    assert bucket.restored(f"{bucket.url}/new/{manifest}") == 1
    assert identity in caplog.text


@pytest.fixture(params=["__init__", "write"])
def moved(bucket, request, monkeypatch):
    """The data was copied before step 2's save, or during it, and the manifests afterwards."""

    def after_the_copy(*arguments):
        for key in itertools.chain(*bucket.data().values()):
            copy(bucket, key, f"new/{key}")
        return call(*arguments)

    bucket.save("x", 1)
    call = getattr(BucketDraft, request.param)
    with monkeypatch.context() as patch:
        patch.setattr(BucketDraft, request.param, after_the_copy)
        bucket.save("x", 2)
    for key in bucket.manifests():
        copy(bucket, key, f"new/{key}")
    return f"{bucket.url}/new"


def test_a_folder_that_was_moved_beside_its_writer_restores_and_is_saved_on(bucket, moved, caplog):
    assert bucket.restored(moved) == 1
    assert "To go on from step 2, copy data/ again" in caplog.text
    assert save(moved, "y", 3).path == moved and bucket.restored(moved) == 3


@pytest.mark.parametrize("step", [1, 2])
def test_a_folder_whose_data_is_still_coming_is_refused(bucket, moved, step):
    def is_copied_later():
        copy(bucket, key, f"new/{key}")
        data = bucket.objects.list(f"new/data/{identity}").objects.values()
        manifests = bucket.objects.list("new").objects.values()
        return max(x.written_at_s for x in data) > max(x.written_at_s for x in manifests)

    identity = bucket.manifests()[step - 1].removesuffix(".json")[-32:]
    key = origin.key_of(identity)
    eventually(is_copied_later)
    with pytest.raises(swarmfill.ConfigError, match="is missing"):
        bucket.restored(moved)


def test_a_folder_that_has_lost_all_of_its_last_checkpoints_data_is_refused(bucket):
    for step in 1, 2:
        bucket.save("x", step)
    bucket.objects.delete(bucket.data()[bucket.manifests()[-1].removesuffix(".json")[-32:]])
    with pytest.raises(swarmfill.ConfigError, match="is missing"):
        bucket.restored()


def test_the_data_of_a_manifest_that_the_user_has_deleted_goes(bucket, a_day_later):
    bucket.save("x", 1)
    bucket.objects.delete(bucket.manifests())
    bucket.save("x", 2)
    assert len(bucket.data()) == 1


class Noted:
    url = "s3://runs/model"

    def put(self, key, text):
        self.text = text

    def get(self, key, most_bytes):
        return self.text

    def is_here(self, listed_at_s):
        return origin.is_here(self, "id", {origin.key_of("id"): ListedObject(1, listed_at_s)})


def test_data_that_comes_back_to_its_own_url_or_has_a_damaged_note_counts_as_a_copy():
    origin.note(noted := Noted(), "id", 1000.0)
    assert noted.is_here(1001.0) and not noted.is_here(1000.0 + DAY_S)
    sound, chance = noted.text, random.Random(0)
    for size in range(len(sound) - 1):
        noted.text = sound[:size] + chance.randbytes(3)
        assert not noted.is_here(1001.0)


def test_a_checkpoint_that_has_been_moved_keeps_its_age(bucket, monkeypatch):
    def three_hours_ago(*given):
        found = catalog.data_of(*given).items()
        return {key: each._replace(written_at_s=each.written_at_s - 10800) for key, each in found}

    with monkeypatch.context() as patch:
        patch.setattr(draft, "data_of", three_hours_ago)
        bucket.save("x", 1)
    copy(bucket, *2 * bucket.manifests())
    ages_s = []
    monkeypatch.setattr(history, "by_worth", lambda given: ages_s.extend(given) or [])
    bucket.save("x", 2)
    assert len(ages_s) == 1 and ages_s[0] >= 10800


@pytest.mark.parametrize("keep", [0, 6])
def test_the_url_of_a_late_save_holds_for_a_time(bucket, keep, monkeypatch):
    bucket.save("x", 11)
    named = [bucket.save("x", 10, witnesses=(name,), keep=keep).path for name in "ab"]
    assert [*map(bucket.restored, named)] == [10, 10]
    assert bucket.steps() == [10, 11] and len(bucket.data()) == 2
    monkeypatch.setattr(ranking, "NAMED_S", -60.0)
    bucket.save("x", 12, keep=0)
    assert bucket.steps() == [12]


def test_late_saves_of_one_step_at_once_each_keep_their_url(bucket, monkeypatch):
    def commit_after_the_other(self, new):
        monkeypatch.setattr(draft.BucketDraft, "_commit", commit)
        named.append(bucket.save("x", 10).path)
        commit(self, new)

    bucket.save("x", 11)
    named, commit = [], draft.BucketDraft._commit
    monkeypatch.setattr(draft.BucketDraft, "_commit", commit_after_the_other)
    named.append(bucket.save("x", 10).path)
    assert [*map(bucket.restored, named)] == [10, 10]


@pytest.mark.parametrize("later", [11, 13], ids=["late too", "the newest"])
def test_a_later_step_that_is_saved_first_does_not_end_a_late_saves_url(bucket, later):
    def overtake(method, path):
        if method == "PUT" and path.endswith(".json"):
            bucket.proxy.meddle = lambda *_: None
            bucket.save("x", later, keep=0)

    bucket.save("x", 12)
    bucket.proxy.meddle = overtake
    named = bucket.save("x", 10, keep=0).path
    assert later in bucket.steps() and bucket.restored(named) == 10
    bucket.save("x", 9, keep=0)
    assert bucket.restored(named) == 10


def test_late_saves_that_follow_each_other_do_not_pile_up(bucket):
    for step in 20, 1, 2, 3:
        bucket.save("x", step, keep=0)
    assert bucket.steps() == [3, 20]


def test_a_checkpoint_that_was_just_replaced_lets_no_unrelated_run_in(bucket):
    def replace_first(method, path):
        if identity in path and "list-type" in path:
            bucket.proxy.meddle = lambda *_: None
            bucket.save("x", 2, keep=0)

    bucket.save("x", 1)
    (identity,), bucket.proxy.meddle = bucket.data(), replace_first
    assert bucket.save("Y", 8).disputed and bucket.save("Y", 9).disputed
    assert bucket.restored() == 2


def test_a_provider_with_no_bulk_delete_is_pruned(bucket):
    bucket.proxy.meddle = lambda method, path: 404 * (method == "POST")
    for step in 1, 2:
        bucket.save("x", step, keep=0)
    assert bucket.steps() == [2] and len(bucket.data()) == 1


def test_an_upload_outlasts_more_than_ten_errors_in_a_row(bucket):
    tries = itertools.count()
    bucket.proxy.meddle = lambda _, path: 503 * (path.endswith("000002") and next(tries) < 12)
    bucket.save("x", 1)
    assert bucket.restored() == 1


def test_no_other_thread_can_fork_while_the_buckets_process_is_started(bucket, monkeypatch):
    """`Popen` would wait for as long as the fork holds its pipe."""

    def try_to_fork():
        if is_open := forks.gate.acquire(blocking=False):
            forks.gate.release()
        could_fork.append(is_open)

    def watched(*given, **options):
        (other := threading.Thread(target=try_to_fork)).start()
        other.join()
        return start(*given, **options)

    could_fork, start = [], subprocess.Popen
    monkeypatch.setattr(subprocess, "Popen", watched)
    Bucket(Url(bucket.url)).close()
    assert could_fork == [False]
