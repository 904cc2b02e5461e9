# A damaged worker was not repaired while every other copy was behind NAT

Subject: States. Rank 4. Fixed.

**Found by** a review, by a model, in one trace of the simulator.

**How it showed.** The only member that could be dialled had a flipped bit, and all other workers were behind NAT. It gave no gradient, and tried
again every ten seconds for ever. Nobody could join meanwhile from outside their NAT.

**Cause.** A pull always dialled its donors.

**Fix.** They are asked to [call back](../call-backs.md).

**Tests.** `tests/worker/test_call_backs.py`, on real sockets, and
`tests/lab/simulator/test_part_repair.py::test_one_that_can_dial_no_sound_copy_is_repaired_from_behind_nat`. The test of the safe wait, beside
that one, now has the calls fail too.
