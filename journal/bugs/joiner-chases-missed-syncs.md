# A streaming joiner of a large model missed syncs as fast as it caught up with them

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With a sampler, a joiner of a 6.7B model had its work counted 4 to 6 s after `join` returned, against 2 s at 028297a.

**Cause.** The group syncs on while a joiner writes its live weights, and with a sampler the joiner must then add each sync that it has missed. For a part of 67 million values, working out
that difference took 0.48 s of CPU, nearly all of it to map two float32 copies in small pages. A sync comes every 0.4 s, so each catch-up left about as many syncs missed as it had made good.

**Fix.** The difference is taken in pieces, in huge pages, in 0.07 s. Memory that a virtual machine has given back to its host is still slow the first time. The thread that syncs keeps its copy of a missed part in huge pages too, which takes 0.012 s in place of 0.08.
With 12 parts of 49 million values and a write that was stretched to 6 s, the wait after `join` fell from 21 s to 5.7 s. That is one run each, on three busy cores.

**Test.** `tests/torch/schemes/test_streaming_sampler.py::test_catching_up_with_a_missed_sync_widens_no_whole_part`
