# A join is refused while the only proven member is damaged and its trainer is busy

Subject: States. Rank 3. Open.

**Found by** a model, which put back a test that had set a private field to say that the trainer was idle.

**How it shows.** In a streaming pair, a bit flips in the founder's synced state before the other member is proven, and neither trainer commits. With random delays, 3 of 16 joins
were refused after about 15 s, with "too few members vouched". Eight checkpoints all succeeded, and without delays two took 4 and 10 s. No copy was wrong.

**Cause.** By reading: the founder finds the flip, and its repair waits for its trainer's next commit. Until then it vouches for nothing, and the other member's word does not count alone.

In two trials where the other member trained, it became the proven one, and the join took 0.5 and 1.2 s.

**Not tried.** A joiner could accept an unproven member's copy if its root is the one in the log.

**Tests.** `tests/torch/schemes/test_streaming_joins.py::test_a_bit_that_has_flipped_in_a_donor_does_not_reach_a_joiner` and `test_nor_a_checkpoint`.
It is a race, so they expect only a refusal. A wrong copy fails them.
