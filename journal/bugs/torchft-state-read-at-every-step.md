# Under torchft the state was read at every step

Subject: Connectors. Rank 4. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A slow callback slowed each step, with nobody healing.

**Cause.** Each step ends in `withdraw`, after which the keeper measures the state again.

**Fix.** The transport's keeper measures only once. That alone was a wrong guess: helpers then announced a layout from
before the optimizer had any state, and were left out. So a healer asks each helper whose layout differs to describe
itself.

**Cost.** None.

**Test.** `tests/torch/test_torchft.py::test_the_state_is_not_read_while_nobody_heals`
