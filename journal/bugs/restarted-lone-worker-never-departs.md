# A lone worker that was restarted under its name was never in `departed`

Subject: Group. Rank 2. Fixed.

**Found by** an independent test of the fixes to the group, by a model. Beside stable standbys, the
only worker died and came back before any step was taken. No update said that it had gone.

**Cause.** [The names that lose their slots between steps](all-workers-gone-is-told-wrongly.md) were
carried into the next update, but not those that had a rank in it again.

**Fix.** That exception is gone. The name is then both departed and a contributor, which readers already
meet when a member gives a gradient and is replaced under its name in that step.

**A wrong guess.** We had feared for the `Sampler`, which takes a departed worker's lease. That lease is the
old life's, and the new one gets its own with the next update. With real processes under each of the three
schemes, a lone worker that was killed or paused beside three stable standbys finished its epoch with every sample.

**What lost.** A step with no gradient before the new rank would keep the two lives in separate updates, but
costs a plain loop one step of training.

**Cost.** Under DiLoCo, a lone worker that the standbys have dropped begins its round again, as any other does.

**Test.** `tests/lab/simulator/test_vacancies.py::test_a_lone_worker_that_is_restarted_under_its_name_has_departed`
