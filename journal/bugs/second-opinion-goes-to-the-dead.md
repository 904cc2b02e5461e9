# A joiner asked only dead jurors for a second opinion

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model, which played an existing simulator story with other seeds. One of 16 failed.

**Cause.** A joiner could reach one juror only, and copied that one's flipped bit in a large state. It then asked three more jurors in turn through its donor.
Four of the seven voters had just died, and all three turns went to them. The joiner took its copy for verified, although a live juror could have contradicted it.

**Fix.** The donor asks last the jurors that it knows to be gone. Jurors that have died silently can still use up the turns.

**Test.** `tests/lab/simulator/test_operator.py::test_and_the_juniors_if_the_copy_only_repeats_the_senior`
