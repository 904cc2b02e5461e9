# Several fixes leave a wrong count, or a rare case unguarded

Subject: Training. Rank 2. Open.

**Found by** a model's reading of the fixed entries, each of which admits its row. None was run again.

| what still happens | entry |
| --- | --- |
| The rounding error of a worker's last offers is lost when it goes. | [Used samples](streaming-loses-used-samples.md) |
| A reset zeroes the changed state of a third party's optimizer that had stepped before the adapter was built. | [A fresh optimizer](fresh-optimizer.md) |

**Test.** None.
