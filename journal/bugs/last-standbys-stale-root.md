# The last standby's flipped bit stops it, its first copy, or both

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model. Seed 910002444 fails, at 01f64e6 too.

**How it shows.** A stable standby gives its root, a bit of its state flips, and the last trainer leaves in that same step. A newcomer copies the standby, bit and all. The audit
compares the standby's old root with the newcomer's, and stops one of the two, or both, with `NotReproducible`, although they hold the same bytes. If one is left, it goes on with the bit.
No right copy is alive by then.

**Cause.** Only a donor with a rank is asked to [hash again](../first-root.md) when its copy differs from it.

**Tried**, on that seed and on a staged story.

| change | what happened |
| --- | --- |
| A worker that a verdict names hashes again before it stops. | The seed's standby goes on, and so nobody is stopped for a bit that is known to have flipped. The staged story still ends in a tie. |
| A worker with no rank hashes again whenever it looks at an audit. | The standby knows that it is spoiled, and vouches for no pull. No step follows in either, nobody says why, and three joins of the seed fail with "too few members vouched". |

Neither was kept. The error that stops a worker today is the only sign of the flip, and tells the operator to distrust the state.

**Fix.** A worker with no rank checks its seal whenever it looks at an audit ([logged roots](../logged-roots.md)). The last member that finds itself changed lets any other holder in, and otherwise stops and says that its own bytes changed.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_last_standby_that_flips_stops_and_says_that_its_own_bytes_changed`
