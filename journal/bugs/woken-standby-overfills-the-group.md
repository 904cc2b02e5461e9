# A standby that wakes from a hang promoted itself into a full group

Subject: Group. Rank 4. Fixed.

**Found by** a model's reading of [an earlier fix](hung-standby-blocks-promotions.md), which admits it.

**How it shows.** A vacancy opens while the first standby's trainer hangs, and the second fills it. The first then wakes and is promoted too, so the group has one more member than `wanted_size`.

**Cause.** It read its news in order, and acted on the vacancy before it came to the news that this was filled.

**Fix.** The latest news that it has received must show the vacancy too.

**Test.** `tests/lab/simulator/test_vacancies.py::test_a_standby_that_has_lost_its_turn_does_not_promote_itself_when_it_wakes`
