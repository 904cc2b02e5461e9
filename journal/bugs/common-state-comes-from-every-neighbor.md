# Every neighbor sent the common state at once

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A state had 15 MiB of common arrays, and a joiner had eight neighbors over 25 Mbit/s. A join that needs 6 s was refused after 30.

**Cause.** A joiner asked the next member whenever a description was 50 ms late, even while its bytes were arriving. It also gave up after 30 s, whatever had come.

**Fix.** A joiner allows for the time that a member needs to make a description as large as its own. While bytes arrive it asks a second member only after 10 s, and a third after 40 more. The 30 s count from the last bytes.

**Cost.** A hung nearest neighbor delays a join by 50 ms more for each MB of common and seeded state.

**Tests.** `tests/transfer/test_waits.py::test_no_other_member_is_asked_while_a_description_is_arriving`
