# A run founded from a lone file that is older than a revocation accepts that name

Subject: Operators. Rank 2. Open.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** If neither the founder's credentials nor any file beside the checkpoint holds the entry, the name is
accepted until a worker or a command brings it.

**Cause.** No copy of the entry is within reach.

**What was tried.** Saves and the later files beside it now carry it. With no copy at all, only a central list or
short-lived certificates could help, and the design has neither.

**Test.**
`tests/known/test_operators.py::test_a_run_founded_from_a_lone_older_file_knows_of_a_later_revocation`
