# A sound joiner with a fresh Adagrad was held back for good

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Beside two workers whose Adagrad was 1,500 steps old, a third never came into line.

**Cause.** A fresh Adagrad takes its largest steps, and every outsized offer reset it.

**Fix.** The optimizer is reset at the first, second, fourth and so on of a spell of such offers.

**Test.** `tests/torch/schemes/test_rates.py::test_an_optimizer_whose_first_steps_are_its_largest_comes_into_line`.
