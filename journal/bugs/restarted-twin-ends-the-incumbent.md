# A refused twin's second start ended the sound worker

Subject: Group. Rank 4. Fixed.

**Found by** an independent test of [the fix for twins](twin-ends-the-incumbent.md), by a model.

**Cause.** A worker counted how often it had lost its place over its whole life, while each start of its twin began at nothing.

**Fix.** It counts for each rival process, which its incarnation shows. Whoever displaced the other first starts at one, so no timer is needed.

**Test.** `tests/group/test_service.py::test_of_two_workers_with_one_name_the_later_is_told_however_slowly_they_take_turns`
