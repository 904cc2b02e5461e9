# The lab passes a run that it could not judge, and the check has blind spots

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the project's own record.

**How it shows.** `lab run` and `lab check` exit 0 although checks are unjudged, as promise 5 always is on a busy machine. The independent check excuses any reload within 90 s of
a fault on that worker, missed a planted leak of memory, and runs neither PyTorch nor streaming.

**Mended in part.** With `--strict`, both commands exit 3 if anything is unjudged.

**Why that is not the default.** The scenario format fixes the status at 0 when no promise is broken, and others' scripts rely on it. A worker that a scenario kills also leaves its last steps unjudged.
Nothing has been tried for the independent check.

**Tests.** `tests/lab/test_checker.py::test_a_strict_check_fails_if_something_is_unjudged`, whose case without the option is an expected failure.
