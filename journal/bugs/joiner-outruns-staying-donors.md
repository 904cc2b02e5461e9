# A joiner that is a step ahead of its donors waits out a checkpoint

Subject: Views. Rank 4. Open.

**Found by** the simulator. While the donors stay at a step for a slow checkpoint, the next update may
already be decided. A joiner that applies it can fetch nothing until they move on. It then joins, but
the story below takes 128 s or more instead of 72 s.

**Not tried.** `Rolling.advance` could wait while parts are missing and the donors stay at its step.

**Test.** None that fails. `test_a_worker_joins_while_training_waits_for_a_checkpoint[60.0]`, in
`tests/lab/simulator/test_crowds.py`, shows it with seed 1 in place of its seed 0.
