# A damaged worker is not repaired while every other copy is behind NAT

Subject: States. Rank 4. Open.

**Found by** a review, by a model, in one trace of the simulator.

**How it shows.** The only member that can be dialled has a flipped bit, and all other workers are behind NAT. A pull always dials its donors, so this one reaches none.
It gives no gradient, writes a rescue file, logs whom it could not dial, and tries again every ten seconds. The others train on, and it is repaired once any holder can be dialled.
Nobody can join meanwhile from outside their NAT.

**What would fix it.** A worker behind NAT would have to call back and carry the transfer's connections.

**Test.** `tests/lab/simulator/test_part_repair.py::test_one_that_can_dial_no_sound_copy_holds_nobody_up_and_is_repaired_once_it_can` shows the safe wait.
`test_one_that_can_dial_no_sound_copy_is_repaired_from_behind_nat`, beside it, is expected to fail.
