# An authority's key that anybody could read was accepted

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** `cert issue` signed with a key of mode 666, and a worker started with one of 660.

**Cause.** An authority's key was never checked, and a worker's only for others.

**Fix.** Every key is refused if others have any right to it, or its group can write it. A group may still read it,
which is how a service is given a secret that it does not own.

**Cost.** A key of mode 660 needs a `chmod`.

**Test.**
`tests/ops/test_trust.py::test_a_key_that_others_can_use_is_refused`
