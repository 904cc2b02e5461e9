# SIGUSR2 to a job's processes ended the sidecar

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of agreement and membership, by a model. Some schedulers give their
notice so. The trainer could handle it, but had lost its sidecar.

**Cause.** The sidecar ignored only four other signals.

**Fix.** It ignores this one too.

**Test.**
`tests/worker/test_lifeline.py::test_a_schedulers_notice_to_the_whole_job_is_the_trainers_alone`
