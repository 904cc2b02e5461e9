# Two busy trainers of three lost their votes after 5 s

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of [the fix that caused it](most-trainers-hang-for-half-a-minute.md), by a model.

**How it showed.** Two trainers of three spent 8 s in their own code, and the third worker was then killed. The run stopped until `recover`. At 22d16f27 it went on.

**Cause.** That fix shortened the wait for a late majority, and with it the time after which they are dropped. The one that was left voted alone.

**Fix.** While most voters' trainers are late, those voters stay members for 30 s more. They lose only their say in the state, as dropped workers do, so no step waits for them.
They get it back with their next used gradient. If the others have begun to differ meanwhile, they save their states and dissent.

**Cost.** Standbys fill those places 30 s later, which is when 22d16f27 did. After that time the group is a smaller one, and survives what a group of that size does.

**Tests.** `tests/lab/simulator/test_busy_members.py`
