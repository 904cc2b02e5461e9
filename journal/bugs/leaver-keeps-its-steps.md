# Without a sampler, a worker that leaves in order takes its unsent steps with it

Subject: Training. Rank 1. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** A worker takes three steps that `commit` calls used, and leaves while another trains on. Nearly all parts never get them, under either DiLoCo. That is at most about a round of one worker's training.

**Cause.** A leaver waits only for the syncs that are due.

**What was tried.** At 56a9931e the leaver stayed, and offered each part when the others reached that part's sync. That was undone, since it [trained the wrong model in two ways](leaver-sends-what-it-has-not-trained.md), which is worse.
It also left out leavers that have had a SIGTERM or an exception, have several ranks, or are the last at work.

**What a fix needs.** The fact that the model still holds what the last `commit` left. That takes a copy or a hash of the model at each commit, or a call in which the program says that it has finished.

**What helps.** A `Sampler` deals those batches again.

**Test.** `tests/known/test_unsent_work.py::test_a_leavers_steps_reach_every_part`.
