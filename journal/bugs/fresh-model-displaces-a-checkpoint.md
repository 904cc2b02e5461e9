# A fresh model took the name of another run's checkpoint

Subject: Operators. Rank 2. Fixed.

**Found by** a review of the design, by a model.

**How it showed.** Run A restored a base file of step 0 and saved step 50. Another process restored the same base into a
teacher, founded a fresh student at step 0, and saved to A's path. The student took the name, and A's file was moved aside.

**Cause.** [An earlier fix](teachers-restore-steals-the-ancestry.md) preferred the record of the founder's own memory, but
still fell back on any record of the same step. So the student counted as a person's choice of the base, which gives A up.

**Fix.** The table by step is gone. A record belongs to the state that was restored, or that a worker was closed on. That
state is known by its arrays or modules, and by its outermost dict, since a program may replace every array in that.
A dict takes no weak reference, so a restored one is held until the process next founds or joins, or until its next restore
finds that the program has dropped it. It is not held while a worker runs. States that have no array at all cannot be told
apart, and count as one. A founding from a copy, at a step that the process has restored, logs that it begins an unrelated run.

An independent test, by a model, broke the first version with a dict that gained its first array, a `State` with `__slots__`,
and a teacher that was never freed.

| option | why not |
| --- | --- |
| Return a subclass of `int` from `restore`, which carries the run. | YAML and MessagePack refuse it, and a broadcast loses it. |
| Remember the dict's address only. | Python gives a freed dict's address to the next one, which may be the student's. |
| Fall back on the step once the restored arrays are freed. | The result would depend on when the collector runs. |
| Let go of the dict in a callback of the collector. | A signal that arrives during a collection would raise in that callback, and be lost. |

**Test.** `tests/checkpoint/test_descent.py::test_a_fresh_model_does_not_continue_another_state_of_its_step`
