"""The packed form of a block as pack_runs.h describes it, written apart from the native code."""

import struct

import numpy as np

STRETCH_BYTES = 2048
RUN = struct.Struct("<BBH")
WIDTHS = 0, 11, 12, 14, 16


def run_count(size, lead):
    return 2 * -(-(size - lead) // STRETCH_BYTES)


def make_packed(dice, size):
    """Any packed block of this size, also one that the packer would never write."""
    lead = dice.randint(0, min(size, 3))
    pieces = [bytes([lead + dice.choice([0, 4])]), dice.randbytes(lead)]
    for _ in range(run_count(size, lead)):
        bits, patches = dice.choice(WIDTHS), dice.choice([0, 0, 1, 7, 32, 255])
        pieces += (
            RUN.pack(bits, patches, dice.getrandbits(16)),
            dice.randbytes(64 * bits + 2 * patches),
        )
    return b"".join(pieces)


def unpack_run(bits, base, words, patches):
    if bits in (0, 16):
        values = words.astype(np.int64) if bits else np.full(512, base)
        turned = (values << 1 | values >> 15) & 0xFFFF
    else:
        rows = np.append(words, [0] * 32).reshape(-1, 32)
        row, shift = divmod(np.arange(16) * bits, 16)
        turned = (
            base + (((rows[row] | rows[row + 1] << 16) >> shift[:, None]) % (1 << bits)).ravel()
        )
    np.add.at(turned, patches % 512, (patches.astype(np.int64) >> 9 << bits) & ~1)
    return (turned & 0xFFFF) >> 1 | (turned & 1) << 15


def unpack(packed, size):
    """None if it is no packed block of this size."""
    if not packed or packed[0] > 7 or (lead := packed[0] % 4) > size:
        return None
    packed, at, runs = bytes(packed), 1 + lead, []
    for _ in range(run_count(size, lead)):
        if at + RUN.size > len(packed):
            return None
        bits, patches, base = RUN.unpack_from(packed, at)
        start, at = at + RUN.size, at + RUN.size + 64 * bits + 2 * patches
        if bits not in WIDTHS or at > len(packed):
            return None
        words = np.frombuffer(packed[start:at], "<u2")
        runs.append(unpack_run(bits, base, words[: 32 * bits], words[32 * bits :]))
    stretches = np.array(runs, "<u2").reshape(-1, 2, 512)
    rest = (stretches.transpose(0, 2, 1) if packed[0] & 4 else stretches).tobytes()
    return (packed[1 : 1 + lead] + rest)[:size] if at == len(packed) else None
