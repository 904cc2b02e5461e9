# After a resume, a constant offset in `scheduler.step(count)` is ignored

Subject: Connectors. Rank 2. Open.

**Found by.** A model that read what the journal admits.

**How it shows.** An Accelerate loop is changed to pass its count plus 100, and is resumed. The schedule goes on by one for each step. In a fresh run that loop is refused.

**Tried.** To require the group's step [refused the resume of loops that work](resume-refused-after-a-skipped-batch.md), and was undone.

**Why it is hard.** A loop's own count may lag by the batches that it has skipped, or lead by those of an earlier size. It then passes the same numbers as one that means an offset.

**Test.** `tests/known/test_connectors.py::test_an_offset_in_a_schedulers_count_is_refused_after_a_resume`
