# A resume with another `size` trained at a rate of 0

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A subclass of `LambdaLR` kept its length in an attribute. After a resume with a third of the workers, 120 of 120 steps had a rate of 0.

**Cause.** [The earlier fix](resume-with-more-workers.md) went by the class, and took every `LambdaLR`'s length for the new program's.

**Fix.** A checkpoint records points of each schedule's curve. If the loaded schedule still gives them, it keeps the saved pace, and otherwise it is moved. A mixture is refused. See [the design](../new-schedules.md).

**Cost.** Each save evaluates a schedule's function up to 36 times. The tools' checkpoints have more fields, so 22d16f27 cannot read new ones.

**Test.** `tests/torch/test_new_schedules.py::test_a_resume_with_another_size_follows_the_curve_of_one_of_the_sizes`
