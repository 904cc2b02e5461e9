# A standby that hung through the audit that it had asked for could never be promoted, and did not say so

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 910010790 at 01f64e6.

**How it showed.** A standby differed from a spot of the only juror, and asked for an audit. Its trainer hung for 7 s, so the verdict came without it. It then followed
for ever with a state that was not the run's. A promotion never returned, and no error was raised.

**Cause.** The leader waits for nobody twice unless its word has changed. A worker with no rank gave a new word only at an audit, and a large state has none unless somebody asks.
With two jurors the verdict itself has the standby repair, which hid this.

**Fix.** A worker with no rank that still disputes says so again at each later step, once it has caught up. The next audit hears it, and ends as it would have without the hang.

**Cost.** One more audit after such a hang. Between the only juror and a stable standby that audit is a tie, which stops both, as it does with no hang.

**Test.** `tests/lab/simulator/test_large_states.py::test_a_standby_that_hangs_through_the_audit_of_its_flip_is_heard_later`
