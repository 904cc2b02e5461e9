# A tool's step count runs on while a stalled worker holds the last batch

Subject: Connectors. Rank 4. Fixed.

**Found by.** A test of late workers, by a model.

**How it showed.** With one of two workers stalled for 4 s, a run of one epoch that was planned for 30 steps took up to 261. A run that is limited by steps trained on that many fewer batches.

**Cause.** The sampler keeps an absent worker's batch from the only other worker, which then committed empty steps as fast as it could. Each was counted as a step of the program.

**Fix.** A step in which nobody had a batch is not counted, in the tools and in a plain `Replica` loop. See [the design](../empty-steps.md), which also has the pacing that was tried first.

**Tests.** `tests/torch/integrations/test_empty_steps.py` and `tests/torch/schemes/test_empty_steps.py`.
