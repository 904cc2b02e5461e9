# Saving code that kept its newest exports by their times deleted new ones

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** It ended with the exports of steps 4, 6 and 8, for 6, 7 and 8.

**Cause.** Each folder of the stand-in had the time of the save, and deletions there were applied to the real ones.

**Fix.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Cost.** That entry has it.

**Test.** `tests/torch/integrations/test_in_place.py::test_exports_are_rotated_by_their_real_times`
