# Under the DiLoCos, `worker.step` ran on while nobody had a batch

Subject: Training. Rank 2. Fixed.

**Found by** a model's reading of [an earlier fix](idle-commits-move-the-schedule.md), which admitted it.

**How it showed.** A run of 20 batches ended at step 30 under streaming, and at 24 under plain DiLoCo, where a restore with more epochs also went on from there.
A pair with 24 batches, of which the last four had to wait, ended at 163 and at 1,208. The schedulers went along, so those four got the wrong rate.

**Cause.** A worker with no batch commits, to bring the syncs and the ends of rounds about. Only a drain's commits were left out of the count.

**Fix.** Under streaming, each header says whether its trainer had no batch. While that holds of all that do not hang, the group's step stands as in a drain. A single such worker's step follows the others'.
Under plain DiLoCo, a round in which every holder of a lease ran out of batches counts only the steps that were taken.

A commit for a batch that could not be read is a step, as under `Replica`. So is one that a program makes after the sampler has finished, since a loop that goes by steps must end.

An independent test found that workers could then end a step apart, since one that had skipped ahead never goes back. Each now reports the step that it shows.

**Cost.** One byte in each header. After a wait, a worker that trails the others may show one step for up to `overlap` commits. Under plain DiLoCo, the round after a short one ends on the next multiple of `inner_steps`.

**Tests.** In `tests/torch/schemes/test_idle_steps.py`, `test_the_commits_after_the_end_of_the_data_are_no_steps`, `test_the_group_ends_at_a_step_that_one_worker_has_reached_with_no_training` and `test_nor_are_those_of_a_group_whose_last_batches_have_to_wait`.
