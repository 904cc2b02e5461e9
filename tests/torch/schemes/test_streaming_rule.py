"""The arithmetic of a sync, without a group."""

import hashlib
import math
import os
import subprocess
import sys

import numpy as np
import pytest
import torch

from swarmfill.torch.schemes.quantizer import Quantizer
from swarmfill.torch.schemes.streaming.rule import Rule, shift
from swarmfill.updates import quantized
from tests.torch.support import sum_of_rows


def noise(count, seed=0):
    return torch.randn(count, generator=torch.Generator().manual_seed(seed))


@pytest.mark.parametrize(("bits", "error"), [(2, 0.52), (4, 0.11 * 15 / 14)])
@pytest.mark.parametrize("count", [6400, 6401, 6463])
def test_a_gaussian_comes_back_within_its_widths_error(bits, error, count):
    quantizer, values = Quantizer(bits), noise(count)
    rows = quantizer.encode(values)
    assert rows.shape == (math.ceil(count / 64), 2 + 8 * bits)
    errors, whole = quantizer.decode(rows)[:count] - values, 6400 if bits == 2 else count
    assert errors[:whole].norm() < error * values[:whole].norm()
    # At 2 bits, the zeros that fill a last block give it three levels.
    assert whole == count or errors[whole:].abs().max() <= 0.51 * values[whole:].abs().max()


@pytest.mark.parametrize("bits", [2, 4])
@pytest.mark.parametrize("power", [0, 1, 3, 9, 30])
def test_no_error_is_over_half_a_level_however_heavy_the_tail(bits, power):
    quantizer, values = Quantizer(bits), noise(64 * 500, power)
    values = values.sign() * (values.abs() / 2) ** power
    errors = quantizer.decode(quantizer.encode(values)) - values
    reach = values.view(-1, 64).abs().amax(1)
    gaps = 3 - (values.view(-1, 64) == 0).any(1).int() if bits == 2 else 14
    assert (errors.view(-1, 64).abs().amax(1) <= 1.07 * reach / gaps).all()


@pytest.mark.parametrize("bits", [2, 4])
def test_zeros_stay_zeros(bits):
    quantizer = Quantizer(bits)
    assert not quantizer.decode(quantizer.encode(torch.zeros(100))).any()


@pytest.mark.parametrize(("bits", "error"), [(2, 0.6), (4, 0.12 * 15 / 14)])
def test_the_groups_sum_of_rows_decodes_to_the_weighted_mean(bits, error):
    quantizer, weights = Quantizer(bits), [5, 3, 2]
    offers = [quantizer.encode(noise(640, seed)) for seed in range(3)]
    means = [quantizer.decode(sum_of_rows(offers, weights, step), 1 / 10) for step in range(100)]
    exact = sum(weight / 10 * noise(640, seed) for seed, weight in enumerate(weights))
    assert (sum(means) / 100 - exact).norm() < error * exact.norm()


def test_the_outer_step_is_pytorchs_nesterov():
    rule, synced, momentum = Rule(4, 0.7, 0.9), noise(100), torch.zeros(100)
    reference = synced.clone()
    optimizer = torch.optim.SGD([reference], lr=0.7, momentum=0.9, nesterov=True)
    for seed in range(1, 6):
        reference.grad = noise(100, seed)
        optimizer.step()
        rule.step(synced, momentum, noise(100, seed), seed)
    assert torch.allclose(synced, reference, atol=1e-5)


def test_steps_below_bfloat16s_precision_add_up():
    rule, synced = Rule(4, 1.0, 0.0), torch.ones(500, dtype=torch.bfloat16)
    for turn in range(400):
        rule.step(synced, torch.zeros_like(synced), torch.full((500,), -5e-4), turn)
    assert synced.float().mean().item() == pytest.approx(1.2, abs=0.002)
    assert (synced.float() - 1.2).abs().max() < 0.03


@pytest.mark.parametrize("bits", [2, 4])
def test_what_an_offer_rounds_away_is_sent_later(bits, monkeypatch):
    monkeypatch.setattr("swarmfill.torch.schemes.quantizer._CPU_PIECE_BLOCKS", 3)
    rule, synced, momentum = Rule(bits, 1.0, 0.0), torch.zeros(1000), torch.zeros(1000)
    live = noise(1000)
    for turn in range(12):
        base = live.clone()
        rule.apply(synced, momentum, rule.offer(synced, base), 1.0, turn)
        live += shift(synced, base)
    assert torch.allclose(synced, noise(1000), atol=1e-3)


def test_steps_taken_during_a_sync_are_kept_and_offers_count_by_weight():
    rule, synced, momentum = Rule(4, 1.0, 0.0), torch.zeros(64), torch.zeros(64)
    live = torch.full((64,), 7.0)
    base = live.clone()
    offers = [rule.offer(synced, base), rule.offer(synced, torch.full((64,), -7.0))]
    live += 100
    rule.apply(synced, momentum, sum_of_rows(offers, [3.0, 1.0]), 4.0, 0)
    live += shift(synced, base)
    assert synced.tolist() == [3.5] * 64
    assert live.tolist() == [103.5] * 64


@pytest.mark.parametrize("bits", [2, 4])
@pytest.mark.parametrize(
    "regions",
    [
        [[(4, 1), (1, 1)]],
        [[(32, 1), (1, 1)]],
        [[(8, 8), (2, 2)]],
        [[(1, 1)] * 12, [(1, 0.5)]],
        [[(16, 1), (1, 1)], [(3, 2), (1, 1), (1, 0.5)], [(1, 1)]],
    ],
    ids=["4:1", "32:1", "a slow worker", "a region of one", "three regions"],
)
def test_each_worker_has_its_share_of_the_weighted_mean(bits, regions):
    """Each worker has a weight and a speed. A region is summed first, as the group does it."""
    workers, count = [each for region in regions for each in region], 64 * 500
    rule, synced, momentum = Rule(bits, 1.0, 0.0), torch.zeros(count), torch.zeros(count)
    lives, moves = torch.zeros(2, len(workers), count)
    weights, speeds = torch.tensor(workers, dtype=torch.float32).T
    for turn in range(40):
        move = noise(moves.numel()).view_as(moves) * speeds[:, None]
        lives, moves = lives + move, moves + move
        bases = lives.clone()
        offers = iter([rule.offer(synced, base) for base in bases])
        sums = [sum_of_rows([next(offers) for _ in r], [w for w, _ in r], turn) for r in regions]
        total = sum_of_rows(sums, [1] * len(sums), turn)
        rule.apply(synced, momentum, total, float(weights.sum()), turn)
        lives += synced - bases
    shares = torch.linalg.lstsq(moves.T.double(), synced[:, None].double()).solution[:, 0]
    assert (shares / (weights / weights.sum())).tolist() == pytest.approx(
        [1] * len(workers), abs=0.08
    )


@pytest.mark.parametrize("bits", [2, 4])
@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf, 3e38])
def test_weights_that_could_spoil_the_group_make_no_offer(bits, value):
    base = noise(200)
    base[150] = value
    assert Rule(bits, 0.7, 0.9).offer(torch.zeros(200), base) is None


def digest_of_syncs():
    """The offers are random bytes, with scales of many magnitudes and a spell of zeros."""
    random, digest, count = np.random.default_rng(0), hashlib.sha256(), 64 * 1100 - 7
    for bits, dtype in [(2, torch.float32), (4, torch.bfloat16)]:
        rule = Rule(bits, 0.7, 0.1)
        state = torch.from_numpy(random.random((2, count), np.float32)).to(dtype)
        for turn in range(50):
            offers = torch.from_numpy(random.integers(0, 256, (1, 1100, 2 + 8 * bits), np.uint8))
            offers[:, :, 1] = (offers[:, :, 1] % 32 + 32) * (turn < 5)
            offers[:, :, 0] *= turn < 5
            rule.apply(*state, offers[0], 4.7, turn)
            digest.update(state.view(torch.uint8).numpy())
    return digest.hexdigest()


@pytest.mark.parametrize(("capability", "threads"), [("default", 1), ("avx2", 3)])
def test_other_processors_give_the_same_bits_even_if_they_flush_subnormals(capability, threads):
    settings = {"ATEN_CPU_CAPABILITY": capability, "OMP_NUM_THREADS": str(threads)}
    environment = os.environ | settings | {"OMP_WAIT_POLICY": "passive"}
    theirs = subprocess.check_output([sys.executable, "-m", __name__], env=environment, text=True)
    assert theirs.strip() == digest_of_syncs()


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    print(digest_of_syncs())


@pytest.mark.parametrize("bits", [2, 4])
def test_zeros_beside_other_values_are_rounded_up_as_often_as_down(bits):
    """Both in an offer, and in a sum where two offers' roundings cancel."""
    quantizer, values = Quantizer(bits), noise(64 * 2000).sign().view(-1, 64)
    values[:, 32:] = 0
    above, below = values.clone(), values.clone()
    above[:, 32:], below[:, 32:] = 0.01, -0.01
    total = sum_of_rows([quantizer.encode(each.view(-1)) for each in (above, below)], [1, 1])
    for rows in quantizer.encode(values.view(-1)), total:
        assert abs(quantizer.decode(rows).view(-1, 64)[:, 32:].sign().mean()) < 0.1


@pytest.mark.parametrize("precision", [torch.float32, torch.bfloat16])
def test_weights_that_a_mask_holds_still_do_not_drift(precision, monkeypatch):
    """Four bits have no level for zero here. The noise of two would hide a drift."""
    monkeypatch.setitem(quantized.FOR_BITS, 4, "quantized4")
    rule, count = Rule(4, 1.0, 0.0), 64 * 200
    trained, start = noise(count) > 0, noise(count, 1).mul(5).bfloat16().float()
    synced, momentum = start.clone(), torch.zeros(count)
    workers = [start.to(precision, copy=True) for _ in range(2)]
    for turn in range(400):
        for number, live in enumerate(workers):
            live += noise(count, 2 + 2 * turn + number).sign() * trained
        bases = [live.to(torch.float32, copy=True) for live in workers]
        total = sum_of_rows([rule.offer(synced, base) for base in bases], [1, 1], turn)
        rule.apply(synced, momentum, total, 2.0, turn)
        for live, base in zip(workers, bases, strict=True):
            live += shift(synced, base)
    moved = synced - start
    assert abs(moved[~trained].mean()) < 0.02 * moved[trained].std()
    assert moved[~trained].std() < 0.15 * moved[trained].std()
