"""The native passes against the tensor code, in each variant that this processor has."""

import array
import math

import numpy as np
import pytest
import torch
import xxhash

from swarmfill import _native
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.outer.passes import VARIANTS, Own, Passes, Step, blocks_in, row_bytes
from swarmfill.torch.memory import array_of as plain
from swarmfill.torch.schemes.dither import dithered
from swarmfill.torch.schemes.quantizer import scales
from swarmfill.torch.schemes.streaming import rule
from swarmfill.updates.quantized import decode, row_form
from tests.torch.conftest import one_thread  # noqa: F401

pytestmark = pytest.mark.parametrize("variant", VARIANTS)
PRECISIONS = [torch.bfloat16, torch.float32]
SPECIAL = [0.0, -0.0, 1e-45, -1e-40, 1e-38, 1e-30, -1.0000001e-30, 7.4e18, 3.4e38, -3.39e38]
NOT_FINITE = [math.nan, -math.nan, math.inf, -math.inf]
LENGTHS = [1, 63, 64, 65, 4097, 16384, 32767, 32768, 32769, 3 * 32768 + 1000]


def hashes_of(part):
    data = plain(part).tobytes()
    cut = (data[at : at + BLOCK_BYTES] for at in range(0, len(data), BLOCK_BYTES))
    return b"".join(map(xxhash.xxh3_128_digest, cut))


def assert_same(ours, theirs):
    """PyTorch's own NaNs have other bits at the end of a tensor than in its middle."""
    assert torch.equal(ours.isnan(), theirs.isnan())
    known = ~ours.isnan()
    assert plain(ours[known]).tobytes() == plain(theirs[known]).tobytes()


def values(random, count, specials=()):
    """Each block has a size of its own, from subnormal ones up, and some are zero."""
    blocks = blocks_in(count), 1
    sizes = 2.0 ** random.integers(-150, 40, blocks) * (random.random(blocks) > 0.1)
    drawn = (random.standard_normal((blocks[0], 64)) * sizes).reshape(-1)[:count]
    if specials:
        places = random.integers(count, size=1 + count // 100)
        drawn[places] = random.choice(specials, len(places))
    return torch.from_numpy(drawn).float()


def ranges(random, count):
    edges = np.unique(random.integers(count + 1, size=random.integers(7))).tolist()
    pairs = zip(edges[::2], edges[1::2], strict=False)
    return [slice(start, min(stop, start + 300)) for start, stop in pairs]


class Case:
    def __init__(self, seed, variant, precision, bits, specials):
        self.random = random = np.random.default_rng(seed)
        self.count = count = LENGTHS[seed] if seed < len(LENGTHS) else random.integers(1, 70_000)
        self.passes = Passes(variant, int(random.choice([1, 1, 2, 3, 16])))
        self.rule = rule.Rule(bits, 0.1 + 2 * random.random(), random.random())
        self.part = torch.stack([values(random, count, specials) for _ in range(2)]).to(precision)
        moved = self.part[0] + values(random, count, specials)
        self.live = moved.to(PRECISIONS[random.integers(2)])
        self.rows = np.zeros((blocks_in(count), row_bytes(bits)), np.uint8)

    def offer(self, flipped=False):
        bits = self.rule.quantizer.bits
        return self.passes.offer(plain(self.part), plain(self.live), self.rows, bits, flipped)

    def step(self, total, weight, turn, still=(), own=None):
        outer = self.rule
        step = Step(total.tobytes(), outer.quantizer.bits, weight, outer.rate, outer.momentum, turn)
        return self.passes.step(plain(self.part), step._replace(still=still), own)


@pytest.mark.parametrize("bits", [2, 4])
@pytest.mark.parametrize("precision", PRECISIONS)
def test_a_whole_sync_has_the_tensor_codes_bits(variant, precision, bits):
    for seed in range(25):
        case = Case(seed, variant, precision, bits, SPECIAL[:7])
        random, theirs, base = case.random, case.part.clone(), case.live.float().clone()
        offer, (read, norm) = case.rule.offer(theirs[0], base), case.offer()
        assert case.rows.tobytes() == offer.numpy().tobytes()
        assert math.isclose(norm, scales(offer).double().norm().item(), rel_tol=1e-9)
        assert read == hashes_of(theirs)[: 16 * -(-theirs[0].nbytes // BLOCK_BYTES)]

        still, own_still = ranges(random, case.count), ranges(random, case.count)
        for each in own_still:
            base[each] = theirs[0][each]
        weight, turn = 10 ** random.uniform(-3, 6), int(random.integers(1 << 40))
        shift = torch.empty(case.count + 1)[seed % 2 :][: case.count]  # Every other is not aligned.
        before, total = hashes_of(theirs), offer.flip(0)
        case.rule.apply(*theirs, total, weight, turn, still)
        own = Own(case.rows, own_still, shift.numpy())
        assert case.step(total.numpy(), weight, turn, still, own) == (before, hashes_of(theirs))
        assert plain(case.part).tobytes() == plain(theirs).tobytes()
        assert_same(shift, rule.shift(theirs[0], base))


@pytest.mark.parametrize("bits", [2, 4])
@pytest.mark.parametrize("precision", PRECISIONS)
def test_a_value_that_cannot_have_moved_takes_no_error_back(variant, precision, bits):
    case, dice = Case(30, variant, precision, bits, SPECIAL[:1]), torch.Generator().manual_seed(0)
    case.part[0] = old = torch.randn(case.count, generator=dice).bfloat16().float()
    case.live = (old + torch.randn(case.count, generator=dice) / 2000).bfloat16()
    base, epsilons = case.live.float(), torch.arange(len(case.rows)).remainder(3).sign() / 128
    rows, offered = case.rule.offer(old, base), base.clone()
    rule.keep_unmoved(old, base, rows, epsilons)
    case.offer()
    own = Own(case.rows, [], np.empty(case.count, np.float32), epsilons.numpy())
    case.step(case.rows, 1.0, 0, own=own)
    # With a level for zero, such a value has no error to begin with.
    assert (still := case.live == old).any() and torch.equal(base[still], old[still])
    assert torch.equal(base, offered)
    assert_same(torch.from_numpy(own.shift), rule.shift(case.part[0], base))


@pytest.mark.parametrize("bits", [2, 4])
@pytest.mark.parametrize("precision", PRECISIONS)
def test_rows_of_any_values_are_the_tensor_codes(variant, precision, bits):
    for seed in range(20):
        case = Case(seed, variant, precision, bits, SPECIAL + NOT_FINITE)
        _, norm = case.offer(flipped := seed % 3 == 0)
        theirs = case.rule.quantizer.encode(case.part[0].float() - case.live.float(), flipped)
        ours = torch.from_numpy(case.rows)
        assert torch.equal(ours[:, 2:], theirs[:, 2:])
        assert_same(scales(ours), scales(theirs))
        sendable = case.rule.offer(case.part[0], case.live.float().clone()) is not None
        assert math.isfinite(norm) == sendable


@pytest.mark.parametrize("bits", [2, 4])
def test_the_largest_offer_is_the_tensor_codes(variant, bits):
    part, rows, screenings = torch.zeros(2, 64), np.zeros((1, row_bytes(bits)), np.uint8), set()
    for scale in np.linspace(0.98e18, 1.02e18, 50):
        live = torch.full((64,), scale * {2: 3, 4: 14}[bits] / 2)
        _, norm = Passes(variant).offer(part.numpy(), live.numpy(), rows, bits)
        assert math.isfinite(norm) == (rule.Rule(bits, 1, 0).offer(part[0], live) is not None)
        screenings.add(math.isfinite(norm))
    assert screenings == {False, True}


@pytest.mark.parametrize("bits", [2, 4])
@pytest.mark.parametrize("precision", PRECISIONS)
def test_a_step_of_any_bytes_is_the_tensor_codes_and_has_one_kind_of_nan(variant, precision, bits):
    for seed in range(20):
        case = Case(seed, variant, precision, bits, SPECIAL + NOT_FINITE)
        total = case.random.integers(256, size=case.rows.shape, dtype=np.uint8)
        theirs = case.part.clone()
        case.rule.apply(*theirs, torch.from_numpy(total), 0.3, seed)
        assert case.step(total, 0.3, seed)[1] == hashes_of(case.part)
        assert_same(case.part, theirs)
        nans = case.part[case.part.isnan()].float().view(torch.int32)
        assert set(nans.tolist()) <= {0x7FC00000}


def test_a_shift_is_added_as_pytorch_adds_it(variant):
    for seed in range(20):
        case = Case(seed, variant, torch.bfloat16, 4, SPECIAL + NOT_FINITE)
        ours, shift = case.part[0], values(case.random, case.count, SPECIAL + NOT_FINITE)
        theirs, after = (
            dithered(ours.float().add_(shift), seed).bfloat16(),
            plain(case.part[1]).tobytes(),
        )
        case.passes.add(plain(ours), shift.numpy(), seed)
        assert_same(ours, theirs)
        assert plain(case.part[1]).tobytes() == after


def test_a_thread_that_flushes_subnormals_gets_the_same_bits_and_still_flushes_them(variant):
    ordinary, flushing = (Case(9, variant, torch.float32, 4, SPECIAL[:7]) for _ in range(2))
    expected = ordinary.offer(), ordinary.step(ordinary.rows, 2.0, 3)
    if not torch.set_flush_denormal(True):
        pytest.skip("this processor cannot flush them")
    try:
        assert (flushing.offer(), flushing.step(flushing.rows, 2.0, 3)) == expected
        assert torch.tensor(1e-30) * 1e-10 == 0
    finally:
        torch.set_flush_denormal(False)


@pytest.mark.parametrize("threads", [1, 3])
def test_a_flipped_bit_anywhere_shows_in_the_hash_of_its_block(variant, threads):
    case = Case(9, variant, torch.bfloat16, 4, ())
    case.passes = Passes(variant, threads)
    data = plain(case.part).reshape(-1).view(np.uint8)
    for at in [0, len(data) // 2 - 1, len(data) // 2, -1, *case.random.integers(len(data), size=9)]:
        sound = np.frombuffer(hashes_of(case.part), "V16")
        data[at] ^= 1
        read = np.frombuffer(case.step(case.rows, 1.0, 0)[0], "V16")
        assert np.flatnonzero(read != sound).tolist() == [at % len(data) // BLOCK_BYTES]


def test_buffers_that_do_not_fit_are_refused_before_anything_is_written(variant):
    part, rows = np.ones((2, 100), np.float32), np.ones((2, 34), np.uint8)
    live, none = np.ones(100, np.float32), array.array("q")
    offer = [variant, 1, part, 4, live, rows, 14]
    step = [variant, 1, part, 4, rows, 14, 1.0, 0.5, 1.0, 0, none, rows, none, live]
    ranges = [array.array("q", each) for each in ([1], [-1, 2], [3, 3], [5, 9, 8, 12])]
    short = part.reshape(-1)[1:]
    for function, arguments, changes in [
        (_native.sync_offer, offer, [(0, "x"), (2, short), (3, 3), (4, live[1:]), (5, rows[1:])]),
        (_native.sync_offer, offer, [(2, part[:0]), (6, 8)]),
        (_native.sync_step, step, [(2, short), (4, rows[1:]), (11, rows[1:]), (13, live[1:])]),
        (_native.sync_step, step, [(at, each) for at in (10, 12) for each in ranges]),
        (_native.sync_add, [variant, 1, live[:50], live, 0], [(2, live[:49]), (3, live[1:])]),
    ]:
        for at, wrong in changes:
            with pytest.raises(ValueError, match=r"\w"):
                function(*arguments[:at], wrong, *arguments[at + 1 :])
    with pytest.raises(ValueError, match="shift"):
        _native.sync_step(*step[:12])
    assert (part == 1).all() and (rows == 1).all() and (live == 1).all()


def test_at_two_bits_a_sum_keeps_the_zeros_of_all_its_terms_and_has_no_bias(variant):
    quantizer, dice = rule.Rule(2, 1.0, 0.0).quantizer, torch.Generator().manual_seed(0)
    mask = torch.rand(4 * 64, generator=dice) < 0.8
    mask[-64:] = True  # This row keeps its four levels.
    offers = [quantizer.encode(torch.randn(4 * 64, generator=dice) * mask) for _ in range(3)]
    terms = [(each.numpy(), weight) for each, weight in zip(offers, (1.0, 0.1, 3.0), strict=True)]
    exact = sum(quantizer.decode(torch.from_numpy(rows)) * weight for rows, weight in terms)
    sums = []
    for step in range(4000):
        _native.add_up(total := np.empty_like(terms[0][0]), terms, row_form(2), step, variant)
        sums.append(decode(total.tobytes(), quantizer.reduction))
    assert torch.equal(quantizer.decode(torch.from_numpy(total)), torch.from_numpy(sums[-1]))
    assert not np.array(sums)[:, ~mask].any() and np.all(np.array(sums)[:, -64:])
    assert np.abs(np.mean(sums, 0) - exact.numpy()).max() < 0.04 * exact.abs().max()
