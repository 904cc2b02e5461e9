# A Lightning scheduler's `frequency` was counted in steps

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** With a `frequency` of 4 and two batches in a step, the rate fell half as often as in Lightning. So it did with 028297a.

**Cause.** Lightning counts that frequency in batches.

**Fix.** It is divided by its greatest common divisor with the accumulation. Lightning starts its count again in each epoch, and
the group does not, since its epochs differ in length. So they differ where the frequency does not divide an epoch.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_lightning_modules_own_choices_are_followed`
