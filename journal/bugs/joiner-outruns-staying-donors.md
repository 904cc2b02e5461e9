# A joiner that was a step ahead of its donors waited out a checkpoint

Subject: Views. Rank 4. Fixed.

**Found by** the simulator. While the donors stay at a step for a slow checkpoint, the next update may
already be decided. A joiner that applied it could fetch nothing until they moved on.

**Fix.** A joiner that still lacks parts does not go past donors that all stay at its step. In the story of
`test_a_worker_joins_while_training_waits_for_a_checkpoint[60.0]`, four of ten seeds took 128 s, and now take 83.
The other six take 72 to 79 s, as before.

**Test.** `tests/transfer/test_stays.py::test_a_joiner_that_lacks_parts_does_not_outrun_donors_that_stay`
