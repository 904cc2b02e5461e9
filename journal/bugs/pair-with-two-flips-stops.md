# A pair stops when different parts of a small state flip in each

Subject: States. Rank 3. Open.

**Found by.** An independent test of this journal's remarks, by a model.

**How it showed.** A bit flipped in one part of one worker, and in another part of the other, within one step. Both wrote rescue files and raised `NotReproducible`, although each had the part that the other lacked. Large streaming parts are repaired.

**Cause.** A small state has one root, and small streaming parts share one. A worker knows that something under that root has changed, but not what, and so offers none of it.

**Tried.** Not built. Roots by part change the logged roots, which a handover carries from one release to the next, and a small state would need the repair by parts that only streaming has.

**Tests.** `tests/known/test_states.py::test_a_pair_repairs_flips_in_different_parts_of_a_small_state`
