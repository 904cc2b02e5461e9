"""What goes into a bucket, with no server."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.bucket import manifest, upload
from swarmfill.checkpoint.finite import worst
from swarmfill.checkpoint.locations import locate
from swarmfill.errors import ConfigError
from swarmfill.state.layout import Description, Tensor
from swarmfill.state.store import Range
from swarmfill.transfer.store import HostStore


@pytest.mark.parametrize("given", ["s3://b/k", "S3://b/k/", Path("s3://b/k")])
def test_a_url_has_one_form(given):
    assert locate(given) == "s3://b/k"


@pytest.mark.parametrize("given", ["s3", "s3:k", "./s3://b", "/a/s3://b", "12:/k"])
def test_anything_else_is_a_path(given):
    assert locate(given) == Path(given)


@pytest.mark.parametrize(
    "given", ["s3://", "s3:///k", "s3://b//k", "s3://b/../k", "s3://u:p@b", "s3://b/\n", "ftp://b"]
)
def test_a_wrong_url_is_not_taken_for_a_path(given):
    with pytest.raises(ConfigError):
        locate(given)


def test_the_missing_extra_is_named(monkeypatch):
    monkeypatch.setattr("importlib.util.find_spec", lambda _: None)
    monkeypatch.delattr("subprocess.Popen")
    with pytest.raises(ConfigError, match="`buckets` extra"):
        swarmfill.restore({}, "s3://b/k")


def random_stream(chance, tensors):
    """Half of the tensors have one bad number, which lies across two blocks if one does."""
    stream = bytearray()
    for each in tensors:
        array = np.ones(each.shape, each.dtype)
        if array.dtype.kind != "u" and array.size and chance.random() < 0.5:
            at = -len(stream) % BLOCK_BYTES // array.itemsize + chance.choice([0, 0, -1, 1])
            array[at % array.size] = chance.choice([np.nan, np.inf, -np.inf])
        stream += array.tobytes()
    return memoryview(stream)


@pytest.mark.parametrize("seed", range(30))
def test_blocks_may_come_in_any_order_and_again(seed, monkeypatch):
    monkeypatch.setattr(upload, "OBJECT_BYTES", 3 * BLOCK_BYTES)
    chance, objects, tensors = random.Random(seed), {}, []
    for name in "abcdefgh":
        dtype = chance.choice(["uint8", "float16", "float32", ">f8", "complex128"])
        count = chance.choice([0, 3, 20_001, 50_001])
        tensors.append(Tensor(name, dtype, (count,), count * np.dtype(dtype).itemsize))
    with ThreadPoolExecutor(2) as pool:
        put = lambda key, data: objects.update({key: bytes(data)})  # noqa: E731
        bucket = SimpleNamespace(pool=pool, put=put)
        store = upload.Upload(bucket, "id", itertools.count(), tuple(tensors), None)
        wanted = memoryview(bytearray(size := sum(each.nbytes for each in tensors)))
        for share in 1, 0.5, 0.5:
            stream, step = random_stream(chance, tensors), chance.randint(1, 4) * BLOCK_BYTES
            starts = range(0, size, step)
            for start in chance.sample(starts, int(share * len(starts))):
                wanted[start : start + step] = piece = stream[start : start + step]
                store.write([Range(range(8), start, len(piece))], [piece])
        parts = store.finish()
    stretches = []
    for part in parts:
        rest = objects[manifest.part_key("id", part.number)]
        for at, length in part.extents:
            stretches += [] if at is None else [(at, rest[:length])]
            rest = rest[length:]
    assert b"".join(data for _, data in sorted(stretches)) == wanted
    hashes = HostStore([wanted]).scan([Range([0], 0, size)]).run(1)
    assert store.scan([Range(range(8), 0, size)]).run(1) == hashes
    found = store.survey.not_finite()
    for each in tensors:
        data, wanted = wanted[: each.nbytes], wanted[each.nbytes :]
        assert found.get(each.name, (0, 0)) == (
            worst(each.dtype, data),
            worst(each.dtype, data, True),
        )


def test_a_malformed_manifest_with_a_right_checksum_is_refused_or_adds_up():
    description = Description((Tensor("w", "uint8", (9,), 9),), b"", b"")
    sound = manifest.BucketManifest(
        id="a" * 32,
        saved_at_s=1.0,
        not_finite={"w": (1, 0)},
        metadata=form.metadata_of(form.Contents(description, 1, b"run", b"root")),
        parts=[manifest.DataObject(1, "", [(4, 5), (None, 2), (0, 4)])],
    )
    chance, refused = random.Random(1), 0
    for _ in range(2000):
        holder = tree = msgspec.json.decode(msgspec.json.encode(sound))
        key = chance.choice(list(tree)[3:])
        while isinstance(inner := holder[key], dict | list) and inner and chance.random() < 0.9:
            holder, key = (
                inner,
                chance.choice([*inner] if type(inner) is dict else range(len(inner))),
            )
        holder[key] = chance.choice([None, -1, 3, 1 << 63, 0.5, "", "[[", "[1]", "zz", [], {}])
        try:
            found, contents = manifest.decode(manifest.encode(tree))
        except ValueError:
            refused += 1
        else:
            sizes = (size for part in found.parts for at, size in part.extents if at is not None)
            assert sum(sizes) == contents.description.nbytes
    assert 1000 < refused < 2000
