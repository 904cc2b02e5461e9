# A writer that woke after the run was resumed mixed two steps

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** A resume loaded the weights of step 20 with the optimizer of step 8, with no warning.

**Cause.** A save removed each mark of another run as a dead writer's, and the woken writer did not notice a later run's stamp.

**Fix.** Nobody removes another's mark. Any new stamp disturbs a save, and a later run's ends it.

**Cost.** After a kill, a folder that is saved to again keeps a copy in later runs too.

**Test.** `tests/torch/integrations/test_writers.py::test_a_woken_writer_spoils_nothing_whatever_the_step_or_run`
