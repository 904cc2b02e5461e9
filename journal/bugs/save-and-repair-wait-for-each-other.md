# Under DiLoCo, `save` and a repair waited for each other

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test of training, by a model.

**How it showed.** `save` blocked for 60 s and raised, with sound donors at hand.

**Cause.** A reload begins only while the trainer is in `commit`, and the trainer was waiting for the repair in `save`.

**Fix.** A trainer in `save` counts as resting too, and returns once the reload has ended.

**Cost.** None.

**Test.**
`tests/torch/test_notice.py::test_a_save_lets_the_repair_begin_that_it_waits_for`
