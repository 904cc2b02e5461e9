# A machine that fetched its secret at boot never got a worker

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it shows.** The unit starts before the boot script has fetched the pool's folder. The worker exits with 2, after which systemd never starts it again. A holder did the same for a port or a volume that came late.

**Cause.** Missing credentials counted as wrong ones, and the recipe enabled the unit in the image.

**Fix.** One function now gives a supervised program's exit status. Missing credentials give 1, in `train.py`, `hold`, `wait` and the connectors. The recipe starts the unit from the boot script. None of this was run under systemd.

**Test.** `tests/deploy/test_job.py::test_the_shipped_job_and_a_holder_are_restarted_until_their_secret_has_come`
