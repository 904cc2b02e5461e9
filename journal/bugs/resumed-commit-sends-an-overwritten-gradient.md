# A commit that had paused sent the next gradient in the place of its own

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of the core, by a model.

**How it showed.** A program reused one gradient array, and trained on after a SIGTERM. Its `commit` gave up during a stall, and the step was then audited. The sum held the next gradient, under the first one's weight.

**Cause.** A small or gathered gradient was a view of the program's array, and an audit has it sent again.

**Fix.** Every gradient is copied.

**Cost.** One copy of under 5 MB in each step, or of all the bytes of a gather.

**Tests.** `tests/worker/test_gradients.py::test_a_contribution_keeps_its_values_when_the_program_reuses_the_array`
