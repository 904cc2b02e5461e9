# Two misbuilt newcomers outvoted the only sound member

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of the simulator's silent excuses, in seed 49000602 at 81ce9419.

**How it showed.** A run was recovered from one member, and two newcomers joined whose `apply` was wrong for one part. Their first update left that part alone, so they matched and became proven members. At the next they outvoted the sound member, which pulled their state. Nothing was logged but its repair.

**Cause.** One matching update counted as proof of the whole `apply`, although an update may write a single part. The simulator's judge excused the run, since only one worker had computed the right state.

**Fix.** [An `apply` is proven part by part](../proof-by-parts.md). Workers that have just written a part for the first time have no say against one that has matched on it before. They stop, and keep their states. The judge no longer excuses such a run.

**Cost.** A flip inside the `apply` of the only member that has tried a part now stops newcomers that would have outvoted it. That lasts until they have written the part once, and [streaming repeats its arithmetic](streamings-outer-step-is-computed-once.md) meanwhile.

**Test.** `tests/lab/simulator/test_trials.py::test_newcomers_that_are_misbuilt_in_one_part_fail_alone`
