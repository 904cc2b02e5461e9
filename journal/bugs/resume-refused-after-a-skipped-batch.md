# An Accelerate run that had skipped a batch could not be resumed

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A loop that gives `scheduler.step` its count raised `ConfigError` in its first step after `load_state`, or after a
skipped first batch.

**Cause.** [A founder's first argument had to be the group's step](accelerate-scheduler-argument-ignored.md), although a count may lag it.

**Fix.** That holds only in the first step of a run that restored nothing. Any other first argument is taken, and the next must follow it.

**Cost.** After a resume, an argument that counts no steps is refused one step later. That, and an offset, [have since been fixed](schedulers-offset-is-not-seen-after-a-resume.md).

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_a_schedulers_count_may_lack_a_skipped_batch_also_after_a_resume`
