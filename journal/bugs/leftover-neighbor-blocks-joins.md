# A joiner loaded a dead run's state, and was refused by the live one

Subject: States. Rank 1. Fixed.

Found by an independent test of a run under load, by a model. A worker that was left behind in a former run
was among a replacement's neighbors. Whenever it answered first, the joiner took its run, dropped the live
member as one of another run, and was refused after 10 s.

The run was that of the first description. Now a neighbor that says its run has stopped is not read until the
other neighbors have answered or had a second to, and is dropped if one of them is in a run that is more
alive. If the live one answers later still, the join [begins again](recover-ends-waiting-replacement.md).

Refusing stopped runs altogether lost: a run that only waits for a slow step says that it has stopped too, and
one that has lost its majority may regain it. A join to a stopped run can take a second longer, if a neighbor
is silent.

Test: `tests/transfer/test_roster.py::test_a_neighbor_of_a_stopped_run_does_not_win_by_answering_first`.
