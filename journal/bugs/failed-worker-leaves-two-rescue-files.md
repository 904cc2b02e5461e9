# A lone worker that ended with an error could leave two rescue files

Subject: Operators. Rank 4. Fixed.

**Found by** the test suite.

**How it showed.** A worker that already had a rescue file wrote a second as it exited with status 3, and both stayed. Whoever restored the one that was logged first lost steps.

**Cause.** Each reason had a file of its own. So it happened whenever the survivor had trained a step alone, which in the test depended on how soon the other worker closed.

**Fix.** A worker has one file for all reasons. A later state takes its path, so every path in the log stays right. A state that has gained NaN or infinity gets a second file instead.
Before, the file that is written ahead of a suspect batch replaced the earlier one unchecked.

**Test.** `tests/worker/test_rescue.py::test_a_survivor_that_trains_on_and_fails_replaces_its_file_with_a_sound_state`
