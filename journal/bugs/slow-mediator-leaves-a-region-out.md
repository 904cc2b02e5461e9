# A cut left a region out for as long as it lasted, if the voter that reached everybody was slow

Subject: Group. Rank 3. Fixed.

**Found by** an independent test on real processes, and by a review in the simulator, both by models.

**How it showed.** The route between two regions failed, and one voter in a third reached both. If its link was slower than the others', or had held the sums up in the last ten minutes, one region counted in no step until the route was back.

**Cause.** The choice of a leader put its link before its reach, so the lead stayed. And no relay was tried while some voter reached everybody, although that voter would never lead.

**Fix.** Among the voters that can lead, the one that loses the fewest trainers leads, and only then does its link count. The same order keeps it from handing the lead back. A relay begins whenever the lead stays, so a voter that cannot lead, because it is named, short of descriptors or undialable, blocks nothing.

**Cost.** A slow voter that leads may slow the steps while the cut lasts. If it is named for that, it hands over, and the relay takes its place.

**Tests.** The last two in `tests/lab/simulator/test_slow_voters.py`.
