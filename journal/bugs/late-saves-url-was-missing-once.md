# A late save to a bucket returned a URL that was not there

Subject: Operators. Rank 2. Fixed.

**Found by** [the main job under faults](../the-main-job-under-faults.md), once in 42 jobs, on seed 8201.

**How it showed.** Six workers saved at step 368 as the run ended. The slowest took 5 s, found step 369 in place, and returned the URL of an unconfirmed manifest of 368. A restore from it, 0.15 s later, gave "not found".

**Cause.** Such a URL [holds until a later step is saved after it](saved-url-is-already-deleted.md), and "after" went by the manifests' dates. A manifest has its date before it is sent. So a later step that was saved in between counted as after it, and its own writer deleted it. A test that stages this gives the same error. The record of the one job is too coarse to prove that it was this.

**Fix.** Every manifest lists the checkpoints that its writer saw: the new field `follows` does so where `replaces` is empty. Only a later step whose writer saw the late one ends its URL.

**Cost.** About 35 bytes in a late manifest for each checkpoint in the bucket. Earlier releases ignore the field.

**Test.** `tests/checkpoint/test_pruning.py::test_a_later_step_that_is_saved_first_does_not_end_a_late_saves_url`
