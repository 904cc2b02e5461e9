"""PyTorch states are restored and exported from a bucket without a copy of the checkpoint."""

import os
import threading

import pytest
import torch
from torch.distributed.fsdp import fully_shard

import swarmfill
from swarmfill import headroom
from swarmfill.checkpoint.bucket import upload
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from swarmfill.torch.export import model_in
from swarmfill.transfer import root_of
from tests.checkpoint import s3_server
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.torch.nodes import whole


def build(scheme, **options):
    model = torch.nn.Linear(700, 701)
    model.register_buffer("table", torch.arange(9.0), persistent=False)
    return model, scheme(model, torch.optim.AdamW(model.parameters()), **options)


def train_and_save(model, scheme, config, url):
    with scheme.found(config) as worker:
        for _ in range(8):
            model(torch.randn(700)).square().sum().backward()
            worker.commit()
        worker.save(url)


@pytest.mark.parametrize("parts", [1, 4, 7])
def test_a_streaming_run_is_restored_in_any_parts(bucket, configs, monkeypatch, parts):
    model, first = build(StreamingDiLoCo, inner_steps=4, parts=4, overlap=0)
    train_and_save(model, first, configs[0], bucket.url)
    _, second = build(StreamingDiLoCo, inner_steps=7, parts=parts)
    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: upload.OBJECT_BYTES)
    monkeypatch.setattr(headroom, "is_in_memory", lambda _: True)
    swarmfill.restore(second.state, bucket.url)
    saved, restored = (torch.cat([*each._synced.tensors.values()], 1) for each in (first, second))
    assert saved[1].any() and torch.equal(saved, restored)


@pytest.mark.parametrize("scheme", [Replica, StreamingDiLoCo])
def test_an_export_does_not_fetch_the_optimizers_state(bucket, configs, scheme):
    model, made = build(scheme, **({} if scheme is Replica else {"inner_steps": 2, "overlap": 0}))
    train_and_save(model, made, configs[0], bucket.url)
    wanted = model.weight if scheme is Replica else made.synced(stale=True)["weight"]
    assert torch.equal(model_in(bucket.url, ema=False).weights["weight"], wanted)
    (objects,) = bucket.data().values()
    fetched = {path for verb, path in bucket.proxy.requests if verb == "GET" and "/data/" in path}
    assert 0 < len(fetched) < 0.7 * len(objects)


@pytest.mark.parametrize("scheme", [Replica, DiLoCo, StreamingDiLoCo])
def test_an_outage_spares_a_trained_model_and_bars_a_new_one(bucket, configs, scheme):
    options = {} if scheme is Replica else {"inner_steps": 2}
    options |= {"overlap": 0} if scheme is StreamingDiLoCo else {}
    model, trained = build(scheme, **options)
    train_and_save(model, trained, configs[0], bucket.url)
    before = root_of(trained.state.capture())
    bucket.proxy.meddle = lambda _, path: 403 * path.endswith("/000002")
    with pytest.raises(swarmfill.SwarmfillError, match="Nothing was loaded"):
        swarmfill.restore(trained.state, bucket.url)
    assert root_of(trained.state.capture()) == before
    model, new = build(scheme, **options)
    with pytest.raises(swarmfill.SwarmfillError, match="do not train on it"):
        swarmfill.restore(new.state, bucket.url)
    with pytest.raises(swarmfill.ConfigError, match="partly loaded"):
        new.found(configs[0])
    new = scheme(model, torch.optim.AdamW(model.parameters()), **options)
    with pytest.raises(swarmfill.ConfigError, match="partly loaded"):
        new.found(configs[0])
    bucket.proxy.meddle = lambda *_: None
    new.found(configs[0], step=swarmfill.restore(new.state, bucket.url)).close()


def on_a_rank(config, environment, url, trains):
    for name in s3_server.foreign_settings():
        del os.environ[name]
    os.environ.update(environment)
    model = fully_shard(torch.nn.Linear(700, 8))
    replica = Replica(model, torch.optim.AdamW(model.parameters()))
    if trains:
        train_and_save(model, replica, config, url)
    else:
        assert swarmfill.restore(replica.state, url) == 8
    return whole(model.weight)


def test_all_ranks_try_again_if_the_checkpoint_is_replaced_while_one_reads(lab, bucket):
    def vanish(_, path):
        """The reader finds neither an object nor its manifest. It finds both at the next try."""
        if path.endswith("/000001") and not tries:
            tries.append(path)
            bucket.objects.delete([key])
            return 404
        if "list-type=2" in path and tries:
            with lock:
                tries.append(path)
                if len(tries) == 3:
                    bucket.objects.put(key, manifest)
        return None

    given = lab.config("a"), s3_server.settings(bucket.proxy.server_port), str(bucket.url)
    saved = lab.run(2, on_a_rank, *given, True)
    (key,), tries, lock = bucket.manifests(), [], threading.Lock()
    manifest, bucket.proxy.meddle = bucket.objects.get(key, 1 << 20), vanish
    assert lab.run(2, on_a_rank, *given, False) == saved
    assert sum(verb == "GET" and p.endswith("/000001") for verb, p in bucket.proxy.requests) == 2
