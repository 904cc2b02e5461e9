# A member that misses the end of a handover stays in the old run

Subject: Operators. Rank 3. Open.

**Found by.** An independent test, by a model.

**How it showed.** One of three workers was paused for 12 s during the drain. The others saved and went on. It never exited, and its log said that only `swarmfill recover` helps. That command would start a second run wherever it cannot hear the new one, as under another release.

**Cause.** Everybody who holds the last record exits within seconds, so a latecomer sees only a lost majority.

**So far.** A member that has heard of the handover now says to restart it, and warns against `recover`. One that was cut off earlier gives the usual advice. To make both exit, the next run's workers would have to tell them of the end, in a message that every release understands.

**Tests.** `tests/lab/simulator/test_handover.py`.
