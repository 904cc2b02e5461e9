# A standby that differed from the logged roots was recovered in silence

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A bit flipped inside a lagging standby's `apply`, and the only trainer left. `pull` and `recover` took the standby's copy, and the new run trained on the flip.

**Cause.** One worker's root overwrites nobody, so the standby disputed it and waited for an audit that could never come. Its copy stayed on offer.

**Fix.** A standby that still disputed when every member had left was made to stop, with a rescue file. That also [stopped two that agreed](../disputed-heirs.md). It now stays on offer [as a suspect](suspect-standby-passes-for-sound.md), so `recover` asks and `pull` saves it aside.

**Test.** `tests/lab/simulator/test_disputed_heirs.py::test_standbys_that_outlast_the_run_in_dispute_start_one_only_if_two_agree`
