# A standby that wakes from a hang promotes itself into a full group

Subject: Group. Rank 4. Open.

**Found by** a model's reading of [an earlier fix](hung-standby-blocks-promotions.md), which admits it.

**How it shows.** A vacancy opens while the first standby's trainer hangs, and the second fills it. The first then wakes and is promoted too, so the group has one more member than `wanted_size`.

**Cause.** By reading: its turn is not taken back when it passes to the next. No fix has been tried.

**Test.** `tests/known/test_promotions.py::test_a_standby_that_has_lost_its_turn_does_not_promote_itself_when_it_wakes`
