# Each new leader began the limit of `--drain` again

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Beside a hung trainer, `--drain 30` took 75 s when the leader paused twice. Nobody trains meanwhile.

**Cause.** The drain's clock belonged to the leader's office.

**Fix.** Every member notes when it has learnt of the drain. The command then took 38 s. It costs nothing.

**Test.** `tests/lab/simulator/test_drains.py::test_a_new_leader_does_not_begin_the_limit_again`
