# A tool's checkpoint lacked the average of `ema_decay`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** After a resume the average began again, in silence.

**Cause.** Only the step and the sampler were saved.

**Fix.** The average and the `extra` and `seeded` objects are saved too, as tensors beside encoded values, so that
`weights_only` loads them.

**Cost.** The checkpoint grows by their size.

**Test.** `tests/torch/integrations/test_resumes.py::test_a_resume_keeps_the_average_and_extra_objects`
