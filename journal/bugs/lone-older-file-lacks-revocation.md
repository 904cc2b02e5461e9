# A run founded from a lone file that is older than a revocation accepts that name

Subject: Operators. Rank 2. Open.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** If neither the founder's credentials nor any file beside the checkpoint holds the entry, the name is
accepted until a worker or a command brings it.

**Cause.** No copy of the entry is within reach.

**Why no fix is possible.** Take two runs that are the same up to a checkpoint, and revoke a name afterwards in only one.
A founder with that file, older credentials and no live neighbor sees the same bytes in both, and must accept the name in
the other. Every copy that it can reach is used: the file, the files beside it, its credentials, its neighbors, and each
later joiner, `pull` and `recover`. Only a central list or short-lived certificates could add evidence, and the design has
neither.

**Test.**
`tests/known/test_operators.py::test_a_run_founded_from_a_lone_older_file_knows_of_a_later_revocation`
