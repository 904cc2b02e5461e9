# `recover` can start from a copy whose bit flipped during a failed repair

Subject: States. Rank 2. Fixed.

**Found by** one of 20,000 fresh seeds of the simulator (43014554), at fe8288f4, and then shown on real processes.

**How it shows.** The last member has fallen behind and pulls the state again, but its donors leave. A bit flips in it meanwhile. It then puts its old step back, and `recover` starts a run from that without asking, though the state differs from the root that the worker had sealed. The same copy could be saved, pulled, or written to a rescue file with no mark.

**Cause.** The seal did not stay with the copy. It was lost in four places.

1. A repair forgot the seal as it began to dial, while the state was still whole and could be saved.
2. A state that is sealed whole came back with no seal and no hashes of its blocks. Only `recover` was told the old root.
3. A state with sealed parts got its old seals back, and was then sealed once more. That renews the seal of the common part group, which hid a flip there. The simulator had a line of its own that checked this part group first, but only if the copy had been overwritten.
4. A survivor of a recovery forgot its seal before it knew whether its state was the chosen one.

**Fix.** A seal lasts until a pull has replaced the state. `Keeper` sets it aside with the copy and puts both back together, so nothing is sealed anew. Every reader of a copy already compares it with the present seal, and needs no rule for one that was put back. After a recovery, a seal is given up only for the root that the operator chose. The second record of the root, in `Copy`, and the simulator's line are gone.

**Test.** `tests/worker/test_put_back_seals.py`, and `test_contradicted_copies.py` in the simulator.
