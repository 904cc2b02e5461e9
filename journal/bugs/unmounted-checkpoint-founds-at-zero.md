# The shipped job began at step 0 beside a link to a volume that was not mounted

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** It used up `found`, with no warning.

**Cause.** `exists` follows a link.

**Fix.** The job refuses a link that leads nowhere, unless its folder exists and the machine has never trained. The
first try refused every such link, which also refused the first founding of a run whose link was made in advance.
Earlier files are now looked for where the link leads.

**Cost.** A file, `trained`, in the job's folder. See [the case that is left](new-machine-beside-bare-mount-point.md).

**Test.**
`tests/deploy/test_job.py::test_the_shipped_job_begins_at_step_0_only_if_it_is_told_to`
