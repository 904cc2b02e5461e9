# `interrupt` did not end a whole pull

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of agreement and membership, by a model. The call went on until the
last byte had come: 39 s for 200 MB at 40 Mbit/s.

**Cause.** Nothing in a whole pull looked at the sidecar's failure.

**Fix.** The pull raises it at its next report of progress, which also comes while no byte moves.

**Test.** `tests/worker/test_lifeline.py::test_an_interrupt_ends_a_whole_pull`
