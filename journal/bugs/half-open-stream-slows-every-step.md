# A stream that only its sender saw end slows every step

Subject: Group. Rank 3. Fixed.

**Found by** [an independent check of the sums](../the-series-under-faults.md), by a model, which reset one worker's connections for under a second.

**How it showed.** That worker then waited 1.5 s for its stripes at step after step, and took a copy of each total instead. While it contributed, every step of the group took over 2 s, which was just too short for any remedy.
Otherwise it rested for 10 to 45 s, and once it stood aside as if its link of 1 Gbit/s could not carry 4 Mbit/s.

**Cause.** A receiver dials, and never writes. So if a reset reaches only the sender, the receiver counts on the stream and does not dial again. The sender dials in turn, but a receiver lets that in only while it has no stream, and one behind NAT cannot be dialled at all.
The leader asks for new streams only for a holdout, and a member that lacks just the last total is none.

**Fix.** A sender whose streams have all ended, and whose stripes have waited for a second, takes a new key at the next plan. The receiver dials for that, and the open sums are sent again.
Letting the sender's call in at all times was tried first. It does not help behind NAT.

**Test.** `tests/group/test_half_open_streams.py`
