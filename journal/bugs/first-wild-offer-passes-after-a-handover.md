# A faulty worker's first offer can pass after a handover

Subject: Training. Rank 2. Open.

**Found by** an independent test under faults, by a model.

**How it shows.** A worker whose rate was 100 times too high had been held back. After a handover its first offer passed, so four samples counted 100 times in one part.
The loss rose from 0.002 to 0.033, and was back after 40 s. The worker was held back again at the next sync.

**Cause,** by reading. That offer held one or two steps, and was compared with the median of whole rounds, which is never scaled down. A joiner's first offers pass in the same way.

**Test.** None yet.
