# A callback in one worker's optimizer prevented joins

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. 3bb0b7c did not have it.

**How it showed.** An optimizer that holds a function of the program's is not probed, and its digest is empty. If only the founder had a logging callback, a joiner's real digest differed from that, and it was told that its hardware gives other bits.

**Fix.** An empty digest on either side is not compared. The group's audits take the probe's place.

**Test.** `tests/torch/test_ordinary.py::test_a_callback_that_only_one_workers_optimizer_has_prevents_no_join`
