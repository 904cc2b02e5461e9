# A member that was pulling again got a rank, and kept the last right copy out

Subject: States. Rank 3. Fixed.

**Found by** a staged story of the simulator, when its timing changed.

**How it showed.** A newcomer was admitted, asked for a rank, and then had to pull again. Its request stood, so it got the rank with no state.
The only juror was then outvoted by a dropped worker. The leader took the ranked newcomer for a holder of the state, and so never called the dropped worker back. The run stopped for good.

**Fix.** A member asks for no rank while it pulls.

**Test.** `tests/lab/simulator/test_one_word.py::test_a_member_that_pulls_again_asks_for_no_rank`
