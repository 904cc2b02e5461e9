# A crash as a forced founder began brought the undone run back

Subject: Operators. Rank 2. Fixed.

**Found by** seeded stories with a crash at every write.

**How it showed.** An operator undid an upgrade with `take-over --force`. That worker was killed while it started its
sidecar. The closed job then restored the checkpoint of the run that the operator had given up, and said nothing.
A founder that was restored by hand had a shorter window of the same kind.

**Cause.** The note was used up before the founding, and the force with it. What the new run gave up was stored only once
that run existed.

**Fix.** The write that uses up a forced note also records the line that it begins, and the machine reports that to the
closed list like a run that it has entered. Any other founder stores what it gives up before it starts the run. After such
a crash the job goes on from the chosen state, or asks. A person's word to `should_found` had [a gap of its own](kill-loses-the-word-to-found.md).

The same stories showed that a worker which was killed as it entered the undoing run kept its mark of the undone run's saves
for good. The next restart then asked for a checkpoint that did not exist. The mark now goes before the note is updated.

**Test.** `tests/start/test_sequences.py::test_a_forced_undo_outlasts_a_crash_at_each_write`
