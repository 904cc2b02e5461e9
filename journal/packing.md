# Packing floats as fast as memory is read

A join that encrypts and verifies can beat plain TCP only by sending fewer bytes. [Zstandard on byte planes](data-path.md#compression)
shrank bfloat16 to 0.67, but packed about 1.1 GB/s on a core. Three rules switched it off where cores were short, which was on every fast link:
a model of 3B on `full.json` sent 0.87 to 1.02 of its size.

## Options

Only a float's exponent is predictable. It holds under 3 bits of information, so no lossless code gets far below 11 bits for a bfloat16.

| code | bfloat16 weights | pack; unpack, GB/s on a core | verdict |
| --- | --- | --- | --- |
| Zstandard on planes | 0.674 | 1.1; 2.7 | Three links of 25 Gbps would need 18 cores. |
| 3 bits for each exponent, of which one code means that a whole byte follows | 0.70 | 8 to 18; 12 to 53, in an earlier prototype | It has one window for a block and knows one type. Its decoder must search for the escapes. |
| **A patched frame of reference, for each 512 values** | 0.707 | AVX-512: 10 to 14; 36 to 43. AVX2: 8 to 9; 26 to 30. Portable: 8; 15 to 24. | Chosen. |

The last row is from a busy Zen 5, by the thread's own clock, packing from memory and unpacking in the cache.

With its sign rotated to the lowest bit, a float is an integer that rises with its magnitude. A run stores the low 11 bits of each value's distance from a base,
and a patch of 16 bits for each value outside that window. No code is spent on escapes, so the window spans eight exponents and only about 1% of values need a patch.
The decoder is shifts and one short loop. The same code serves a width of 12 for tensors with a wider spread, 14 for float16, and 0 for constants.
A float32 is two such runs, of which the low one goes as it is or is constant.

Blocks carry no types, since tensors of any type and length lie end to end in them. So 32 samples decide how wide the floats are and at which byte they start.
A wrong guess costs only bytes.

## Sizes

These are SmolLM2-135M's tensors, with the moments after eight steps of AdamW.

| tensors | this code | Zstandard | Zstandard saves |
| --- | --- | --- | --- |
| weights, bfloat16 | 0.707 | 0.674 | 4.7% |
| first moments, bfloat16 | 0.726 | 0.695 | 4.3% |
| weights, float32 | 0.855 | 0.837 | 2.2% |
| first moments, float32 | 0.865 | 0.847 | 2.1% |
| second moments, float32 | 0.872 | 0.824 | 5.4% |
| weights, widened from bfloat16 to float32 | 0.355 | 0.337 | 5.1% |
| weights, float16 | 0.894 | 0.851 | 4.8% |
| weights, int8 | 1.000 | 0.896 | 10.4% |
| zeros | 0.004 | 0.001 | |

A second code was to stay only if it saved 5% on slow links. For a whole state in bfloat16, or in float32 with AdamW, Zstandard saves 3.2 to 4.5% at best, so it went,
with its dependency and the three rules. States of int8, of scattered zeros or of repeated patterns now send more on slow links than they did.

## What did not help

| idea | numbers |
| --- | --- |
| Packing on the way into the donor's pool, so that less is written and read again | In a loop with just those passes, 0.14 to 0.25 core-seconds for a GB, against 0.14 to 0.21 for packing on the streams. The trainer's share, for which a step may wait, nearly doubled. It [does pay](cost-of-a-byte.md#changes) once many threads fill the memory bus. |
| Sending the hashes that the donor already has | A copy took 0.06 to 0.09 core-seconds for a GB with the hash and without, since it waits for memory. That hash is also what finds a bit that flipped at rest. |
| Six other ways to find the bases and write the patches, which take half of the packer's time | All ran at 10 to 13 GB/s with AVX-512, and 9 to 11 with AVX2. The one that stayed needs no instruction of any one processor, and took the portable build from about 6 to 8. |

## Checks

`tests/bulk/packing.py` is a second decoder, written from the manual's format. Every build must write the same bytes, and agree with that decoder on
random and damaged input. 8,000 such blocks and 8,000 streams passed under ASan and UBSan.
