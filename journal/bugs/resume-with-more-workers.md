# A resume with another number of workers ran past its schedule, or short of it

Subject: Connectors. Rank 1. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** The rate was 0 for part of the run, or never came down.

**Cause.** The saved scheduler counted in the old run's steps, and went on at the new run's pace.

**Fix.** The pace is saved. A `LambdaLR`, whose length is in the new program, is moved to the same share of it. Any
other scheduler loads its old length, and keeps the old pace. A mixture is refused. [A later fix](resized-resume-trains-at-rate-zero.md) goes by the curve, and not by the class.

**Cost.** The tools' checkpoints hold more fields. Those of 028297a still load, but do not say their pace, so only a
`LambdaLR` follows a change from them.

**Test.** `tests/torch/integrations/test_resumes.py::test_a_schedule_ends_with_the_data_after_a_resume_with_other_steps`
