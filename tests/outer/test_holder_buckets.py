"""A streaming run's checkpoints in a real S3 server, through the commands."""

import contextlib
import re
import shlex
import signal
import threading

import pytest
import safetensors.torch
import torch

import swarmfill
from swarmfill.checkpoint.file_format import BadCheckpoint
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.cli.site import eventually
from tests.outer.holding import Model, Run, build
from tests.pages import section
from tests.torch.conftest import one_thread as one_thread
from tests.torch.support import replicated

PAGE = section("checkpoints.md", "Use a bucket")


@pytest.fixture
def run(bucket, tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


def assert_same(found, wanted):
    torch.testing.assert_close(found, wanted, rtol=0, atol=0)


def test_the_manuals_example_runs_while_the_group_trains(run, bucket):
    def example(language):
        text = re.search(rf"```{language}\n(.*?)```", PAGE, re.DOTALL)[1]
        return text.replace("s3://runs/model", bucket.url).replace("$MEMBER", "w0")

    run.trainer("w0").train()
    for line in example("sh").splitlines():
        result = run.command(*shlex.split(line)[1:])
        assert result.exit_code == 0, result.output
    exec(example("python"), names := {"swarmfill": swarmfill, "replica": build(Model())})
    exported = safetensors.torch.load(bucket.objects.get("exported/model.safetensors", 1 << 30))
    synced = names["replica"].synced()
    assert names["step"] and synced
    assert_same({name: exported[name].to(each.dtype) for name, each in synced.items()}, synced)
    assert run.command("export", bucket.url, str(run.folder / "out")).exit_code == 0
    assert_same(safetensors.torch.load_file(run.folder / "out/model.safetensors"), exported)
    assert "--force" in run.command("export", bucket.url, f"{bucket.url}/exported").stderr

    bucket.objects.delete(keys[-1] for keys in bucket.data().values())
    before = replicated(state := build(Model()).state)
    with pytest.raises(BadCheckpoint, match="missing"):
        swarmfill.restore(state, bucket.url)
    assert replicated(state) == before


def test_a_holder_that_is_killed_in_a_save_leaves_the_last_checkpoint_whole(run, bucket):
    def hold_second_save(method, path):
        if method == "PUT" and path.endswith("000001") and bucket.manifests():
            saving.set()
            killed.wait()

    founder, saving, killed = run.trainer("w0"), threading.Event(), threading.Event()
    bucket.proxy.meddle = hold_second_save
    first = run.holder("h0", "w0", "--checkpoint", bucket.url, "--every", "1")
    assert first.stdout.readline() == f"Saved {bucket.url}.\n"
    assert saving.wait(120)
    first.kill()
    first.wait()
    killed.set()
    assert [swarmfill.restore(build(Model()).state, bucket.url)] == bucket.steps()

    second = run.holder("h1", "w0", "--checkpoint", bucket.url)
    founder.train()
    founder.leave()
    last_step = founder.worker.core.step
    eventually(lambda: run.status("h1")["trainer"]["step"] == last_step)
    second.send_signal(signal.SIGTERM)
    assert second.wait() == 0
    scheme = build(Model())
    assert swarmfill.restore(scheme.state, bucket.url) == last_step
    assert_same(scheme.synced(), founder.scheme.synced(stale=True))
