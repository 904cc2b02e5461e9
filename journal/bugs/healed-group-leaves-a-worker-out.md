# A wrong declaration of parts costs a joiner three pulls

Subject: States. Rank 4. Open.

**Found by.** The simulator's seed 1500016800, at 22d16f27.

**How it showed.** Not everybody trained within two minutes of the last fault. Three other seeds that failed in that way had other causes, which are fixed: [1500006803](repair-asks-for-a-former-run.md), [1500008750](standby-outlasts-the-run-with-a-torn-state.md) and [1500017977](repairing-leader-blocks-every-audit.md).

**Cause.** Nothing is stuck. Seven joiners share a link on which each pull takes 30 to 45 s, and `apply` is not separable. A joiner takes its first wrong common state for a flipped bit, pulls in parts again, and only then pulls whole.

**Tried.** Nothing yet. To pull whole after the first failure would make one flipped bit need room for a whole copy on the donors, which a large run may not have.

**Tests.** `tests/known/test_states.py::test_a_wrong_declaration_of_parts_costs_only_one_more_pull`
