# A restarted voter's copy can be a checkpoint's second witness

Subject: States. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model: seed 940005456. It fails at 01f64e6 too, and has been seen only in the simulator.

**How it shows.** The only voter of a pair dies and is restarted under its name. The other member's state is wrong, and no right copy is left. The restarted worker copies that state.
A `pull` from the stopped run then names both as witnesses, although the state rests on one word.

**Cause.** Each holder names the worker that it copied. The survivor named the dead voter, and the restarted voter named the survivor, so they passed for copies of two sources.
A copy of a copy counted twice in the same way.

**A wrong guess.** The first fix stopped a restarted worker from answering under a juror's name. That was a hole too, but the seed passed only because new kinds of fault had changed its story.
An independent test, by a model, played it without those faults, and it failed as before.

**Fix.** A copy whose donor is itself a mere copy has no known source, and adds no voice. Only the incarnation that is a member answers for a juror.

**Tests.** `tests/transfer/test_roster.py::test_a_copy_of_a_mere_copy_is_no_second_witness` and
`tests/lab/simulator/test_self_check.py::test_a_worker_that_has_restarted_under_a_proven_members_name_seconds_no_checkpoint`
