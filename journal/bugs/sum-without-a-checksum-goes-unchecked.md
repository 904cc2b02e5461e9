# A sum in stripes went unchecked if one checksum was missing

Subject: Group. Rank 2. Fixed.

**Found by** a model's reading of [the checksums of sums](small-flip-in-a-sum-is-applied.md).

**How it showed.** A value was changed in an owner's stripe, and one contributor's checksum had not reached the leader. Every member applied
the wrong total.

**Cause.** The leader gave no entries while one was missing, and no entries add up to nothing. Only the early proposal waited for them. A
report could also be overtaken by the news that its sender holds the total, so it needed no death. A float32 sum with a single
contributor never had an entry at all.

**Fix.** The leader does not count a total as held until it has every entry. If a contributor dies first, the sum is repeated without it.

**Cost.** A death between a member's last stripe and its next heartbeat now repeats the sum, as an earlier one does.

**Test.** `tests/group/test_flipped_sums.py::test_a_sum_is_repeated_if_a_contributor_dies_before_it_reports_its_checksum`
