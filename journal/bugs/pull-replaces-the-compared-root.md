# A `pull` during `recover`'s question replaces the root that was compared

Subject: States. Rank 2. Fixed.

**Found by** a model, as it read what each of an observer's messages can change, and then shown on real processes. 87b1b0e9 has the same code.

**How it shows.** A run has stopped, and `recover` has hashed the survivor and waits for the operator's answer. A bit flips in that survivor, and then a `pull`, such as the checkpoint timer's, examines it. The recovered run trains on from the flipped state, and nothing is logged.

**Cause.** A worker kept the result of its last examination as the root that a new run must begin with, whoever had asked for it.

**Fix.** The request to recover carries the step and the root that the operator compared. The flip is then put back, or the worker stops.

**Test.** `tests/cli/test_recover_flip.py`.
