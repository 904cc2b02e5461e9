# A tool's step count runs on while a stalled worker holds the last batch

Subject: Connectors. Rank 4. Open.

**Found by.** A test of late workers, by a model.

**How it showed.** With one of two workers stalled for 4 s, a run of one epoch that was planned for 30 steps took up to 261.

**Cause.** The sampler keeps an absent worker's batch from the only other worker, which then committed empty steps as fast as it could.

**Lessened.** Such steps are paced, at one a second after the first few. That run now takes 37. See [the design](../callbacks-states.md#steps-with-no-batch-at-all).

**Why it is still open.** The count still gains a step for each second of the stall, and by reading, a plain `Replica` loop is not paced at all. Each such step moves the average of `ema_decay`.

**Test.** `tests/torch/integrations/test_hooked.py::test_steps_with_no_batch_are_paced_while_a_stalled_worker_holds_the_last`.
