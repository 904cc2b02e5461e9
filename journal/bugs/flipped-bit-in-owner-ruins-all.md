# A flipped bit in one owner's sum ruined every state

Subject: Group. Rank 1. Fixed.

Found by an independent test of sums, by a model. One bit of a partial sum turned 1.5 into NaN, and every
member applied it. Audits compare states, and all were ruined alike.

The proposer now measures the total before it proposes it, from the trees as from the stripes. Everybody must
hold its very bytes, so nobody else needs to. A total that is not finite, or is over twice the sum of the
weights times the highest peak, gives a step with no contributor, and an error in the log.

A check for finite values alone was the first plan. It misses the usual ruin: the same bit turns 0.01 into
about 3e36. Summing again lost to skipping the step, since the flip may be in a stored gradient, where it
would come back. [Checksums](small-flip-in-a-sum-is-applied.md) find a flip that stays within the bound.

It costs the proposer two more passes over each update, beside its hash. That was not measured. The lost
gradients are reported as late.

Test: `tests/group/test_flipped_sums.py`.
