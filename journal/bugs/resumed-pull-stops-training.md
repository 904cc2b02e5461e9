# A resumed checkpoint stopped training for its whole length, with memory to spare

Subject: States. Rank 3. Fixed.

**Found by** an independent test of the operator's tools, by a model. With 1 GB in parts, of which the first 80% was frozen, `pull --resume` over 60 Mbit/s
stopped steps for 29 s. The timer always resumes.

**Cause.** A pull gives up holding the trainers if the rest would take over 10 s. It took its pace over the whole stay, and the blocks that the file already
had counted as moved. A link that slowed late escaped in the same way.

**Fix.** The pace is that of the last second. It has since come to take
[three slow seconds](hiccup-restarts-a-checkpoint.md) once a second was fast enough. With that, the same case stops steps for 5.35 s, in one run by an
independent test. With one slow second it was 3.1 s.

**Cost.** Three seconds with little progress, at any time of a stay, now make the donors take their free memory.

**Test.** `tests/transfer/test_stays.py::test_a_stay_is_long_if_its_recent_pace_leaves_ten_more_seconds`. It has the real limits. The test of memory before it
used to wrap the judgment, and now sets only the limits.
