"""Packing loses nothing, never grows a block, and writes the same bytes on every processor."""

import os
import random

import numpy as np
import pytest

from swarmfill import _native
from swarmfill.bulk.blocks import BLOCK_BYTES
from tests.bulk.packing import STRETCH_BYTES, make_packed, unpack

VARIANTS = _native.variants()
SEEDS = 4
TURNS = int(os.environ.get("FUZZ_STREAMS", 800)) // SEEDS
SHARES = {"bf16": 0.71, "fp32": 0.86, "fp16": 0.9, "widened": 0.36, "zeros": 0.005, "ones": 0.005}
"""The most that each kind may take of its size."""


def values(random_, kind, scale=0.02):
    floats = (random_.standard_normal(BLOCK_BYTES // 2) * scale).astype(np.float32)
    words = floats.view(np.uint32)
    match kind:
        case "bf16":
            words = (words >> 16).astype(np.uint16)
        case "fp16":
            words = floats.clip(-6e4, 6e4).astype(np.float16)
        case "widened":
            words = words >> 16 << 16
        case "zeros" | "ones":
            words = np.full_like(floats, kind == "ones")
        case "noise":
            return random_.bytes(BLOCK_BYTES)
    return words.tobytes()[:BLOCK_BYTES]


def packed_size(block):
    """It also checks all that must hold for any block."""
    (packed,) = {_native.pack(variant, block) for variant in VARIANTS}
    if packed is None:
        return len(block)
    assert len(packed) < len(block) and unpack(packed, len(block)) == block
    assert {_native.unpack(variant, packed, len(block)) for variant in VARIANTS} == {block}
    return len(packed)


def any_size(dice):
    edge = dice.choice([0, STRETCH_BYTES, 3 * STRETCH_BYTES]) + dice.randint(0, 5)
    return dice.choice([edge, BLOCK_BYTES - edge, dice.randint(0, BLOCK_BYTES)])


@pytest.mark.parametrize("kind", SHARES)
@pytest.mark.parametrize("lead", range(4))
def test_floats_shrink_wherever_they_start(kind, lead):
    random_ = np.random.default_rng(lead)
    for _ in range(20):
        block = values(random_, kind)
        assert packed_size(block[-lead:] + block[:-lead]) < SHARES[kind] * BLOCK_BYTES


@pytest.mark.parametrize(
    ("kind", "scale"), [("bf16", 3e-37), ("bf16", 1), ("bf16", 5e37), ("fp16", 1e-3), ("fp16", 1e4)]
)
def test_every_bit_pattern_survives_among_weights(kind, scale):
    random_ = np.random.default_rng(0)
    for patterns in np.arange(1 << 16).reshape(-1, 512):
        block = np.frombuffer(values(random_, kind, scale), np.uint16).copy()
        block[random_.choice(block.size, patterns.size, replace=False)] = patterns
        assert packed_size(block.tobytes()) < BLOCK_BYTES


@pytest.mark.parametrize("seed", range(SEEDS))
def test_any_mixture_of_tensors_survives(seed):
    dice, random_ = random.Random(seed), np.random.default_rng(seed)
    spread = np.exp2(random_.uniform(-5, 5, BLOCK_BYTES // 2))
    kinds = [values(random_, k, s) for k in [*SHARES, "noise"] for s in (1e-40, 1, 1e37, spread)]
    for _ in range(TURNS):
        block = b"".join(dice.choice(kinds)[: any_size(dice)] for _ in range(6))
        packed_size(block[: any_size(dice)])


@pytest.mark.parametrize("seed", range(SEEDS))
def test_the_decoder_takes_just_what_the_format_allows(seed):
    dice, refused = random.Random(seed), 0
    for _ in range(TURNS):
        packed = bytearray(make_packed(dice, size := any_size(dice)))
        at = dice.randrange(min(len(packed), dice.choice([8, len(packed)])))
        match dice.randrange(6):
            case 0:
                packed[at] = dice.getrandbits(8)
            case 1:
                del packed[dice.choice([at, -1 - at]) :]
            case 2:
                packed.insert(dice.choice([at, len(packed)]), dice.getrandbits(8))
            case 3:
                size = any_size(dice)
        expected = unpack(packed, size)
        assert {_native.unpack(each, bytes(packed), size) for each in VARIANTS} == {expected}
        refused += expected is None
    assert TURNS / 4 < refused < TURNS * 3 / 4
