# Survivors pulled, again and again, a step that they could not replay from

Subject: Group. Rank 3. Fixed.

**Found by** a fresh seed of the simulator: 2700003386 at 5722e5bd.

**How it showed.** A run had stopped, and its last member's trainer was behind its log. Two dropped workers kept overwriting their own copies with that member's step, so those copies were hardly ever on offer to `recover`.

**Cause.** After it had heard that a step's updates were gone, a repair accepted that very step again.

**Fix.** It asks for a later one, as a joiner does. Its own copy stays on offer until somebody has that.

**Cost.** None.

**Test.** `tests/lab/simulator/test_patient_joiners.py::test_a_worker_keeps_its_old_copy_on_offer_if_the_only_other_cannot_be_replayed`
