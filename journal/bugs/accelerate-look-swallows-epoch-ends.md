# Under Accelerate, a look at the loader after an epoch's last step merged the epochs

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** Four epochs became one inner loop, so what follows each ran once.

**Cause.** The look began the group's next epoch under the running loop.

**Fix.** From inside the loop, after a step, it gets the program's own loader.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_a_look_after_an_epochs_last_step_leaves_the_epochs_apart`
