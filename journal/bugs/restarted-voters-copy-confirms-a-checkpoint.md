# A restarted voter's copy can be a checkpoint's second witness

Subject: States. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model: seed 940005456. It fails at 01f64e6 too, and has been seen only in the simulator.

**How it shows.** The only voter of a pair dies and is restarted under its name. The other member's state is wrong, and no right copy is left. The restarted worker copies that state.
A `pull` from the stopped run then names both as witnesses, although the state rests on one word.

**Cause.** A question for a second juror went by name. The restarted worker had that juror's name, and answered before it had said where its state came from.

**Fix.** Only the incarnation that is a member answers.

**Test.** `tests/simulator/test_self_check.py::test_a_worker_that_has_restarted_under_a_jurors_name_seconds_no_checkpoint`
