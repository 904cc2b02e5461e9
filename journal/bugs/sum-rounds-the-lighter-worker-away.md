# The quantized sum erased a lighter worker's share

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In a pair with weights of 4:1 at 2 bits, or 32:1 at 4 bits, about 10% of the lighter worker's share reached the weights. Its samples counted as used.
`Replica` with `Quantized` did the same, and so did a region of one worker beside a large region.

**Cause.** A sum was rounded to the nearest level. A large term is on those levels already, so whatever added less than half a level was erased in every sync. The sender's error feedback knows only its own rounding.

**Fix.** `add_row`, the one place where quantized terms are added, rounds each code up or down with the chance that makes its mean right. The scale is rounded likewise and independently, since only it can
carry a small term when a row's values are all alike. The draw is a hash of the step and of the row's digits, in whole numbers, so every processor and every plan of stripes gives the same bits.

| option | result |
| --- | --- |
| A draw from the values alone | Terms that repeat would be rounded the same way for ever. |
| A draw from the step and the row's place | Built first. A sync's result then depended on how many syncs shared its step. |
| Round the scale up, so that the levels cover the largest value | Not built. A buffer's row would now and then be off by a whole level, which is 13% or 67%. |
| Error feedback at the stripe's owner | Not built. Owners change with the members, and each would need a float32 copy of its stripes of every part. |

**Cost.** An error may now be a whole level, and its variance is twice as large. Eight workers in two regions trained a small transformer for 25 rounds of 16 steps, with the rule written out and two seeds.
The held-out loss at 4 bits was 2.36 and 2.37, where it had been 2.34 and 2.35. At 2 bits it was 2.34 and 2.40, where it had been 2.34 and 2.36.
Adding four terms of 4 million values takes 5.8 ms on one core, where it took 5.2.

**Tests.** `tests/torch/schemes/test_streaming_rule.py::test_each_worker_has_its_share_of_the_weighted_mean`, and
`tests/group/test_exchange.py::test_the_same_terms_summed_at_many_steps_have_the_right_mean_in_every_value`.
