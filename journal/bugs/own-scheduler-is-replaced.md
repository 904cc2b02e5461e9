# A scheduler that the program had put in the tool's place was replaced

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model, soon after the change that caused it. If the sources could not fill the steps, a constant rate gave way to the tool's own schedule.

**Cause.** Only a scheduler that was passed in counted as the program's, and not one that a subclass had set.

**Fix.** The tool's schedule is first made again for the old length. If that gives other rates than the one in use, the one in use stays.

**Test.** `tests/torch/connectors/test_lengths.py::test_a_scheduler_that_the_program_has_put_in_the_tools_place_stays`
