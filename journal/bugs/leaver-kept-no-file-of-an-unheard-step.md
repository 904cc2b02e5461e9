# A leaver kept no file of a step that had yet to reach those who stay

Subject: Group. Rank 2. Fixed.

**Found by** a model's check of the proof for [heirs that the group does not wait for](unawaited-heir-lacks-the-last-steps.md).

**How it showed.** The last members closed their workers without saving, since others stayed. Their sidecars were killed while they still
sent the last updates over a slow link, and those steps were lost.

**Cause.** The proof showed that the updates cannot cross in time. It overlooked the leaver's own disk.

**Fix.** If a leave has lasted a second, and every worker that stays still lacks the leaver's step, `close` writes a rescue file. A program
that has saved that step gets none.

**Cost.** The file stays even if the updates then arrive, since the program has gone on by that time.

**Tests.** `tests/worker/test_last_leaver.py::test_a_leaver_saves_a_step_that_it_cannot_pass_on` and
`tests/lab/simulator/test_last_step.py::test_a_leaver_soon_tells_its_trainer_if_nobody_who_stays_has_its_step`.
