# Without a sampler, a worker that leaves in order takes its unsent steps with it

Subject: Training. Rank 1. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** A worker takes three steps that `commit` calls used, and leaves while another trains on. Nearly all parts never get them, under either DiLoCo. That is at most about a round of one worker's training.

**Cause.** A leaver waits only for the syncs that are due.

**What was tried.** At 56a9931e the leaver stayed, and offered each part when the others reached that part's sync. That was undone, since it [trained the wrong model in two ways](leaver-sends-what-it-has-not-trained.md), which is worse.
It also left out leavers that have had a SIGTERM or an exception, have several ranks, or are the last at work.

**What a fix needs.** The fact that the model still holds what the last `commit` left. No commit knows that it is the last, and the program may write the model at any time after one. That leaves three ways.

| way | why it was not taken |
| --- | --- |
| Copy the model at each commit. | It takes another model's memory, and a pass over it in every step. |
| Take a checksum at each commit, and compare it when leaving. | It gets the fact, but every step of every worker pays for it. With the `Checksum` that exists, 32 million weights took 14 ms on one core, beside 48 ms for a fused AdamW step. It saves nothing of a program that loads `synced()` before it leaves. It also needs all that was undone, about 150 lines in ten files, with which a leaver waits for up to a round of the others. |
| Have the program say that it has finished. | It is a new public call, and the steps are still lost by default. |

**What helps.** A `Sampler` deals those batches again.

**Test.** `tests/known/test_unsent_work.py::test_a_leavers_steps_reach_every_part`.
