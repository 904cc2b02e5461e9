# A joiner whose links cannot keep up is sometimes refused only after 90 s or more

Subject: States. Rank 3. Open.

**Found by** the test suite.

**How it shows.** In `links-too-slow` the pull gave up its step seven times, and the join had not been refused after 90 s. In ten runs under random delays the test took 27 to 85 s, against 21 to 48 s at 22d16f27, so a later change may have made it worse.

**Cause.** Only half traced. Each time, the planner expects the other donors to be faster, and starts the whole pull again. Its count of restarts, which should damp that, begins anew with each attempt. That does not explain the last 53 s of the failed run, which had no restart.

**Left to try.** Carry the count across attempts, trace what `Pace.measure` waits for, and bisect from 22d16f27.

**Test.** `tests/faults/test_joiners.py::test_links_that_cannot_keep_up_are_refused_with_the_numbers` keeps its limit, and is an expected failure only when it runs out of time after such restarts.
