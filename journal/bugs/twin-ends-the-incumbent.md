# Of two members with one certificate, the earlier one was ended

Subject: Group. Rank 4. Fixed.

**Found by** an independent test, by a model. A trainer was once ended in favor of a stable standby.

**Cause.** They take each other's place in turn, and whoever loses it three times ends. The incumbent loses it first.

**Fix.** A worker that entered by displacing a namesake, and loses its place within 15 s, counts that twice.

**Test.** `tests/group/test_service.py::test_of_two_workers_with_one_name_the_later_is_told_however_slowly_they_take_turns`
