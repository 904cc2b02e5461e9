# `Replica`'s checks of an optimizer called the program's functions

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** The probe for mixed hardware and the trial for parts step copies of the optimizer. A copy shares any function that the optimizer holds, so making the `Replica` called it, and it could change the founder's model.

**Fix.** An optimizer that holds a function, a method or a trained module of the program's is not copied. Its state is one part, and the audits take the probe's place. That costs only time.

**Left.** A `step` that names a global is still run. The manual lists that under Limits, with `probe=False` as the remedy. Trying only known libraries' optimizers would close it, but would take parts and the early refusals from
every program's own optimizer. A wrong verdict of either check is caught by the join's last check or by the audits.

**Test.** `tests/torch/test_ordinary.py::test_no_check_of_an_optimizer_calls_the_program`
