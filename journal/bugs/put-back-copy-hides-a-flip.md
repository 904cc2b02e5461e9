# `recover` can start from a copy whose bit flipped during a failed repair

Subject: States. Rank 2. Open.

**Found by** one of 20,000 fresh seeds of the simulator, at fe8288f4. It has not been tried on real processes, or at 87b1b0e9.

**How it shows.** The last member has fallen behind and pulls the state again, but its donors leave. A bit flips in it meanwhile. It then puts its old step back, and `recover` starts a run from that without asking, though the state differs from the root that the worker had sealed.

**Cause.** It has not been traced. The old seal is probably not compared once a copy has been put back.

**Tried.** Nothing yet.

**Test.** Seed 43014554, in `tests/known/test_fresh_seeds.py`.
