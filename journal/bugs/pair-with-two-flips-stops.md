# A pair stops when different parts of a state over 1 MiB flip in each

Subject: States. Rank 3. Open.

**Found by.** An independent test of this journal's remarks, by a model.

**How it showed.** A bit flipped in one part of one worker, and in another part of the other, within one step. Both wrote rescue files and raised `NotReproducible`, although each had the part that the other lacked. Large streaming parts are repaired.

**Cause.** A state other than streaming's has one root, and small streaming parts shared one. A worker knows that something under that root has changed, but not what, and so offers none of it.

**Mended.** Each of streaming's synced parts now has a root of its own, however small. A worker with any other state of up to 1 MiB in host memory keeps a copy from each seal. When an audit finds no right state, it puts that copy back if just one bit differs. That costs one more copy in each step.

**Left.** A larger state, or one on a GPU, would need roots and repairs by part, or parities in place of the copy. Neither was built. Both workers stop with rescue files.

**Tests.** `tests/worker/test_two_flips.py`. `tests/known/test_states.py::test_a_pair_repairs_flips_in_different_parts_of_a_large_state` is expected to fail.
