# `pull` saved two unproven survivors' newer step, and not the one that the jurors held

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of [an earlier fix](salvage-skips-a-step.md), by a model. A unit test of the choice then showed it.

**How it showed.** Two survivors that were no witnesses held step 6, and two jurors step 5. `recover` would refuse to
choose. `pull` gave step 6 the name with no doubt, and did not save step 5.

**Cause.** The copies were ranked by whether they had several holders. Two that are no witnesses may both repeat one
donor's fault.

**Fix.** The newest state with several witnesses comes first. Newer ones with several holders go beside it.

**Cost.** `FILE` can be a step or two behind the file beside it.

**Test.** `tests/checkpoint/test_salvage.py::test_what_a_person_might_choose_is_saved`
