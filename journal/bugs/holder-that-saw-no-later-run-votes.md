# Holders that were down restarted a handover whose run had gone on and saved elsewhere

Subject: Operators. Rank 2. Fixed.

**Found by** a model's reading of its own fix.

**How it showed.** The holders stay down after a handover. The operator restores by hand, and that run trains, saves to a place that is not the holders' checkpoint, and stops. The holders return, and elect a new trainer at the handover's step.

**Cause.** Holders [read only their own checkpoint](returning-holder-restarts-a-passed-step.md). The trainers knew of the later run, and were never asked.

**Fix.** Every question of a trainer to the holders shows two things: the header of the checkpoint that its program has given to `how_to_start`, and its machine's record of the last run that it was in. A holder weighs them like its own checkpoint before it takes the offer, and closes its vote if one is later. A trainer with a note of its own reads its checkpoint too.

**Cost.** A trainer that finds waiting holders reads one header before each stage of its offer, and waits 5 s at most for the storage. An ordinary join reads nothing.

**What remains.** A trainer with an empty disk, whose program names no checkpoint, knows nothing either. If it is elected before any machine that knows has spoken, the run goes on from the handover. Nothing that is running then differs from a fleet in which no restore took place.

**Tests.** `tests/start/test_spot.py::test_nor_do_holders_that_hear_of_it_from_a_trainer` and `test_what_the_trainers_know_stops_no_upgrade`
