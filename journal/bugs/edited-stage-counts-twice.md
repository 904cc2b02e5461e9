# Samples count twice if a program edits its weights between two adapters, beside an unused parameter

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of a new fix, by a model.

**How it shows.** A streaming stage ends in mid-epoch. The program calls `synced()`, scales its weights and founds a new adapter. That should be refused, and 11 of 120 samples counted twice. Saving and restoring first avoids it.

**Cause.** An unused parameter has the same checksum in the live and the synced weights, which satisfies `stages.take_over`.

**Fix.** Only the parameters in which the two differ say whose weights these are.

**Test.** `tests/torch/schemes/test_stages.py::test_edited_weights_are_refused_also_beside_an_unused_parameter`
