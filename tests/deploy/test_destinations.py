"""What `train.py` makes of its checkpoint's place as it starts."""

import runpy
from pathlib import Path

import pytest

import swarmfill
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.cli.site import eventually


@pytest.fixture
def start(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    how = runpy.run_path(str(Path(__file__).parents[2] / "deploy/train.py"))["how_to_start"]
    return lambda place: how(swarmfill.Config(credentials=tmp_path), Path(place))


def test_a_manifests_url_is_refused_before_anything_is_trained(start, bucket):
    bucket.save("x", 1)
    Path("found").touch()
    with pytest.raises(swarmfill.ConfigError, match="Name the folder"):
        start(f"{bucket.url}/{bucket.manifests()[0]}")


@pytest.mark.parametrize("kind", ["bucket", "volume"])
def test_a_worker_joins_while_its_storage_is_away(start, bucket, caplog, kind):
    bucket.proxy.meddle = lambda *_: 403
    assert start(bucket.url if kind == "bucket" else "volume/checkpoint") == "join"
    eventually(lambda: "No checkpoint can be saved for now" in caplog.text)
