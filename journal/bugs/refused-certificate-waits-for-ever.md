# A waiting machine took a refused certificate for silence

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `should_restore` and `wait` waited for ever with a revoked or foreign certificate, and a revoked worker with a note advised `take-over`.

**Cause.** Their questions dropped every error.

**Fix.** They raise `CredentialsError` if the fault is this machine's, and otherwise name the refusal. `take-over` refuses beside a worker that may be of the run.

**Test.** `tests/cli/test_second_runs.py::test_a_waiting_machine_is_told_that_its_certificate_is_refused`
