# A joiner waits for each dead member in turn to be its third witness

Subject: Group. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200008816. The cause is in 3bb0b7c too.

**How it showed.** Thirteen members had just died. A joiner found one part wrong, and was refused 10 s later with "too few members vouched", although two jurors had answered at once.

**Cause.** A part that differs is worth a third witness, so the check waited while any member had been dialled less than a second ago. The dead are dialled one each second, so that wait did not end.

**Fix.** The second counts from the start of the check.

**Test.** `tests/lab/simulator/test_crowds.py::test_a_joiner_does_not_wait_for_each_silent_member_in_turn_to_be_its_third_witness`
