# A refused pull could give a reason that held only by chance

Subject: States. Rank 4. Fixed.

**Found by** a test that failed once beside other load.

**How it showed.** `pull` from a worker whose state had changed with no update was rightly refused, but said that no live donor held the step.

**Cause.** The refusal gave the reason of the last attempt. In about one attempt of forty, the donor seemed to have left the step before the vote on its root had ended.

**Fix.** It gives the commonest reason of the attempts that failed, and the latest among equals.

**Test.** `tests/worker/test_editing.py::test_a_refused_pull_gives_its_usual_reason_and_not_its_last`
