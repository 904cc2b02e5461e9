# A standby that differed from the logged roots was recovered in silence

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A bit flipped inside a lagging standby's `apply`, and the only trainer left. `pull` and `recover` took the standby's copy, and the new run trained on the flip.

**Cause.** One worker's root overwrites nobody, so the standby disputed it and waited for an audit that could never come. Its copy stayed on offer.

**Fix.** A standby that still disputes when every member has left raises `NotReproducible`, and leaves its copy in a rescue file.

**Test.** `tests/worker/test_disputed_standby.py`
