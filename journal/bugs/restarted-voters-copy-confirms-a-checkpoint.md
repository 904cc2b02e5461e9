# A restarted voter's copy can be a checkpoint's second witness

Subject: States. Rank 2. Open.

**Found by** a run of fresh seeds, by a model: seed 940005456. It fails at 01f64e6 too, and has been seen only in the simulator.

**How it shows.** The only voter of a pair dies and is restarted under its name. The other member's state is wrong, and no right copy is left. The restarted worker copies that state.
A `pull` from the stopped run then names both as witnesses, although the state rests on one word.

**Cause.** Not traced.

**Tried.** Nothing.

**Test.** `tests/known/test_stories.py::test_a_restarted_voters_copy_does_not_confirm_a_checkpoint`
