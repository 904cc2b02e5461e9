# A notice during a handover's failing save left no rescue file

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The handover's volume went away after the checks, so every worker kept trying. A notice came, and after the kill the job went from step 66 back to 6.

**Cause.** That loop was not among the waits in which a notice has the state written to a rescue file.

**Fix.** It now is, from its first failure.

**Test.** `tests/cli/test_handover.py::test_a_worker_whose_disk_fails_keeps_its_copy_until_it_can_save[True]`
