# An evicted worker was never called again once its firewall had refused

Subject: Group. Rank 3. Fixed.

**Found by** the simulator (seed 320200035, as it then was). A worker behind a firewall was evicted, and every member that it
knew went. Its port was then opened, within the ten minutes for which the proposer calls the evicted, and it stayed stalled.

**Cause.** A refusal was taken for a death, and ended the calls.

**Fix.** It only puts the next call off by 20 s. Another worker at that address still ends them.

**What lost.** Calling without that pause would let up to 31 dead addresses take the turns of a live one.

**Cost.** Up to 30 refused connections for each worker that has died.

**Test.** `tests/lab/simulator/test_nat.py::test_an_evicted_worker_is_called_again_after_its_firewall_has_refused`
