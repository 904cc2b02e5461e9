# A handover that met a declared edit ended the run before any holder had the edit

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In the core API, none of three standbys saved, and the only copy was a rescue file on a pool's trainer. Under streaming with `--drain 0`, the holders saved without the edit, and the next run went on from that.

**Cause.** The last record took the place of the step that [logs the edit](../edits-in-the-log.md).

**Fix.** That step comes first. The run then ends once a holder has reported a later step than the edit's.

**What is left.** It ends as soon as one holder has pulled the edit, so the others may have no copy of the last step.

**Test.** `tests/cli/test_carried_runs.py::test_a_run_does_not_end_before_a_holder_has_its_last_edit`
