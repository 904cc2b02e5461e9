"""The synthetic state, its gradients, and the checker's recomputation of both."""

import json
import random
import zlib

import numpy as np
import pytest

from swarmfill.errors import ConfigError
from swarmfill.lab.change import Change
from swarmfill.lab.checker.reference import recompute
from swarmfill.lab.model import Model
from swarmfill.lab.workload import Gradients, Workload, digest_of


def workload(**changes):
    sizes = {"seed": 1, "state_bytes": 3_000_000, "tensors": 30, "update_bytes": 1024}
    return Workload(**sizes | changes)


def words(model):
    return np.concatenate([each.view(np.uint32) for each in model.state["tensors"].values()])


def advance(model, update):
    return model.change_all(model.advance_common(update))


def updates(count):
    return [digest_of([bytes([index])]) for index in range(count)]


def write_safetensors(path, tensors):
    header, data = {}, b""
    for name, (dtype, shape, content) in tensors.items():
        offsets = [len(data), len(data) + len(content)]
        header[name] = {"dtype": dtype, "shape": shape, "data_offsets": offsets}
        data += content
    text = json.dumps(header).encode()
    path.write_bytes(len(text).to_bytes(8, "little") + text + data)
    return str(path)


def test_tensors_are_uneven_normal_and_fill_the_size():
    tensors = list(Model(workload(), blank=False).state["tensors"].values())
    assert len(tensors) == 30
    assert sum(each.nbytes for each in tensors) == 3_000_000
    largest = max(tensors, key=len).astype(np.float64)
    assert len(largest) > 10 * min(map(len, tensors))
    scaled = largest / largest.std()
    assert abs(scaled.mean()) < 0.02
    assert (scaled**4).mean() == pytest.approx(3, abs=0.1)


def test_nothing_repeats_and_a_blank_state_shares_no_block():
    drawn, blank = words(Model(workload(), False)), words(Model(workload(), True))
    assert len(np.unique(drawn.view(np.uint64))) == len(drawn) // 2
    assert len(zlib.compress(drawn.tobytes(), 1)) > 0.85 * drawn.nbytes
    assert (drawn == blank).sum() <= 1


def test_a_sparse_step_changes_one_word_in_every_tensor_and_every_4_kb():
    model = Model(workload(), False)
    before = {name: each.copy() for name, each in model.state["tensors"].items()}
    advance(model, updates(1)[0])
    for name, tensor in model.state["tensors"].items():
        assert np.flatnonzero(tensor != before[name]).tolist() == list(range(0, len(tensor), 1024))


def test_a_dense_step_changes_every_word_and_keeps_the_magnitudes():
    model = Model(workload(dense=True), False)
    before = words(model)
    advance(model, updates(1)[0])
    assert (words(model) != before).all()
    assert (words(model) >> 16 == before >> 16).all()


def test_the_order_of_updates_matters():
    one, other = Model(workload(), False), Model(workload(), False)
    for update, reverse in zip(updates(3), updates(3)[::-1], strict=True):
        advance(one, update), advance(other, reverse)
    assert one.probe_digest() != other.probe_digest()


def test_every_eighth_step_is_skipped_and_no_two_have_the_same_rate():
    model = Model(workload(), False)
    changes = [model.advance_common(updates(1)[0]) for _ in range(24)]
    assert [step for step, each in enumerate(changes, 1) if each == Change()] == [5, 13, 21]
    assert len(set(changes)) == 22


def test_any_flipped_bit_changes_a_digest():
    model = Model(workload(state_bytes=40_000), False)
    right = model.probe_digest(), model.rest_digest(1)
    for bit in [0, 15, 16, 319_999, *random.Random(1).sample(range(320_000), 200)]:
        model.flip(bit)
        assert (model.probe_digest(), model.rest_digest(1)) != right
        model.flip(bit)


@pytest.mark.parametrize("seed", range(12))
def test_recomputing_agrees_with_stepping(seed):
    draw = random.Random(seed)
    size = draw.choice([4, 4000, 4 << 20, 9_500_003])
    tensors = draw.randint(1, min(2000, size // 4))
    work = workload(seed=seed, state_bytes=size, tensors=tensors, dense=seed % 2 == 1)
    model = Model(work, False)
    probes, rests = recompute(work, updates(6), {0, 2, 6})
    for step, update in enumerate([None, *updates(6)]):
        assert (advance(model, update) if update else model.probe_digest()) == probes[step]
        if step in (0, 2, 6):
            assert model.rest_digest(draw.randint(1, 3)) == rests[step]


@pytest.mark.parametrize("update_bytes", [4, 1000, 600_000])
def test_gradients_sum_exactly_in_any_order(update_bytes):
    gradients, names = Gradients(workload(update_bytes=update_bytes)), [*map(str, range(160))]
    expected = gradients.update_digest(names, 8)
    random.Random(1).shuffle(names)
    total = sum(gradients.of(name, 7) for name in names)
    assert total.nbytes == update_bytes
    assert digest_of([(total / np.float32(160)).data]) == expected
    assert gradients.update_digest(names, 9) != expected


def test_a_safetensors_file_of_any_types_is_the_state(tmp_path):
    noise = random.Random(1).randbytes
    tensors = {
        "half": ("BF16", [3, 5], noise(30)),
        "empty": ("F32", [0], b""),
        "single": ("F32", [2000], noise(8000)),
        "mask": ("BOOL", [3], b"\1\0\1"),
        "eight": ("F8_E4M3", [2], noise(2)),
    }
    work = workload(state_file=write_safetensors(tmp_path / "m.safetensors", tensors))
    model = Model(work, False)
    for name, (_, shape, content) in tensors.items():
        assert model.state["tensors"][name].tobytes() == content
        assert list(model.state["tensors"][name].shape) == shape
    probes, rests = recompute(work, updates(1), {1})
    assert (advance(model, updates(1)[0]), model.rest_digest(1)) == (probes[1], rests[1])


@pytest.mark.parametrize("kept", [0, 5, -1])
def test_a_damaged_file_is_refused(tmp_path, kept):
    path = tmp_path / "m.safetensors"
    write_safetensors(path, {"a": ("F32", [4], bytes(16))})
    path.write_bytes(path.read_bytes()[:kept])
    with pytest.raises(ConfigError, match="as safetensors"):
        Model(workload(state_file=str(path)), False)


@pytest.mark.parametrize("seed", range(8))
def test_a_partial_step_advances_its_scope_as_a_whole_step_does_and_nothing_else(seed):
    draw = random.Random(seed)
    work = workload(seed=seed, state_bytes=9_500_000, tensors=50, dense=seed % 2 == 1)
    before, after, model = (Model(work, False) for _ in range(3))
    names = draw.sample(list(model.division.declared), [0, 1, 25, 49][seed // 2])
    scope = model.division.scope(names)
    advance(after, updates(1)[0])
    model.change_some(model.advance_common(updates(1)[0]), scope)
    tensors = model.state["tensors"]
    for name, tensor in tensors.items():
        assert (
            tensor.tobytes()
            == (after if name in names else before).state["tensors"][name].tobytes()
        )
    assert model.step == 1
    assert model.division.share(scope) == sum(tensors[name].nbytes for name in names) / 9_500_000


@pytest.mark.parametrize("dense", [False, True])
def test_tensors_that_share_a_word_are_one_part(tmp_path, dense):
    sizes = {"a": 3, "b": 5, "c": 0, "d": 6, "e": 9002, "f": 1}
    tensors = {name: ("U8", [size], bytes(size)) for name, size in sizes.items()}
    work = workload(state_file=write_safetensors(tmp_path / "m", tensors), dense=dense)
    whole, model = Model(work, False), Model(work, False)
    declared = model.division.declared
    assert [len(paths) for paths in declared.values()] == [3, 2, 1]
    for name in declared:
        model.change_some(Change(3, 5), model.division.scope([name]))
    assert model.probe_digest() == whole.change_all(Change(3, 5))
    assert model.rest_digest(1) == whole.rest_digest(1)
