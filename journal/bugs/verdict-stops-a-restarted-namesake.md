# A verdict stops a restarted worker of the same name

Subject: States. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: 1200500363 at b681358.

**How it shows.** An audit stopped several workers that ran another program. One was restarted at once with the right program, and copied that step from two of them that had not yet heard the verdict.
It then read the verdict, found its name there, and stopped with a message that blamed its `apply`. Its copy was wrong, so nothing is lost, but it should have pulled again.

**Cause.** A verdict names workers, and not their incarnations. A joiner assumes that the audit heard it if it has given a root of that step.

**Fix.** The verdict holds the incarnation of each worker that it stops, and a sidecar takes its own name out if that was another process.

**Test.** `tests/lab/simulator/test_seniors.py::test_an_audit_result_does_not_stop_a_restarted_worker_of_the_same_name`
