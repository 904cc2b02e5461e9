# Several fixes leave a wrong count, or a rare case unguarded

Subject: Training. Rank 2. Open.

**Found by** a model's reading of the fixed entries, each of which admits its row. None was run again.

| what still happens | entry |
| --- | --- |
| A standby's metric `lagging` leaves out members whose trainers hang. | [An idle worker](status-hides-idle-worker.md) |
| The rounding error of a worker's last offers is lost when it goes. | [Used samples](streaming-loses-used-samples.md) |
| A reset zeroes the changed state of a third party's optimizer that had stepped before the adapter was built. | [A fresh optimizer](fresh-optimizer.md) |
| If two runs train apart, a joiner ignores one that answers only after its pull has begun to write. | [Two runs](joiner-mixes-two-live-runs.md) |

**Test.** None.
