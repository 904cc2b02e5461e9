# A run founded from a lone file that is older than a revocation accepts that name

Subject: Operators. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** If neither the founder's credentials nor any file beside the checkpoint holds the entry, the name is
accepted until a worker or a command brings it.

**Cause.** No copy of the entry is within reach.

**Why no fix is possible.** Take two runs that are the same up to a checkpoint, and revoke a name afterwards in only one.
A founder with that file, older credentials and no live neighbor sees the same bytes in both, and must accept the name in
the other. Every copy that it can reach is used: the file, the files beside it, its credentials, [its neighbors](founder-ignores-waiting-machines-revocations.md), and each
later joiner, `pull` and `recover`. Only a central list or short-lived certificates could add evidence, and the design has
neither.

| place for the fact | why it does not help |
| --- | --- |
| The checkpoint | It was written first, and may have been copied anywhere. |
| The authority's folder, where `revoke` saves it | It holds the run's key, so no founder may need it. |
| A list of allowed names in the checkpoint | The name was allowed then. |
| Short-lived certificates | They only bound the time, and a missed renewal then stops a sound run. |

**The safe end.** The first worker, `pull` or `revoke` that has the entry shuts the name out, open connections included, and the founder saves it. The file is
unchanged, so the steps since then can be made again without that name. What the revoked worker has read meanwhile cannot be taken back. To leave it no such
time, copy `revoked.json` from the authority's folder to the founder's first.

**Test.**
`tests/ops/test_trust.py::test_a_lone_older_file_lacks_a_revocation_only_until_anybody_brings_it`
