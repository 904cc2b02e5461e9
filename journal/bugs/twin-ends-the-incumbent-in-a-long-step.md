# With long steps, a twin ended the sound member

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With steps of 25 s, the member raised `CredentialsError`, and the newcomer with its certificate stayed.

**Cause.** A displaced trainer asks for its place at its next commit. Until then it was no member, so [the standbys' watch](standby-shares-a-certificate.md) ended it.

**Fix.** That watch leaves alone a worker that has entered as a trainer. The group's count of displacements decides for those.

**Cost.** The newcomer is told only after about four of its steps.

**Test.** `tests/ops/test_twins.py::test_a_displaced_trainer_outlives_its_long_step`
