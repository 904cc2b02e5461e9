# `used` and `departed` were wrong once every ranked worker had gone

Subject: Group. Rank 2. Fixed.

**Found by** an independent test of agreement and membership, by a model. Beside stable standbys,
one worker died and the other was dropped. Its `commit` gave `used=None` with no reload, and no
update ever named the dead one.

**Cause.** With no ranked member left, ranks are dealt anew without a step. The old slots vanished
there, and the commit had neither an outcome nor a reload.

**Fix.** The view carries the names that lost their slots so, and the next update has them in
`departed`. `used` is false if neither a step nor a reload has
passed.

**Cost.** Views have one more field.

**Test.**
`tests/lab/simulator/test_vacancies.py::test_when_every_worker_has_gone_the_next_update_and_commit_say_so`
