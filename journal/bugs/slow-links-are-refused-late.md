# A joiner whose links could not keep up was sometimes refused only after 90 s or more

Subject: States. Rank 3. Fixed.

**Found by** the test suite.

**How it showed.** In `links-too-slow` the pull gave up its step seven times, and the join had not been refused after 90 s. Under random delays the test took 17 to 83 s in 44 runs.

**Cause.** A trace of the sidecar showed three causes. The code of all three is as at 22d16f27.

1. The joiner learns of its lag from heartbeats. Those of its one source waited behind the updates that it pushed, so each named the step that had just come. The joiner seemed level for over 20 s, began no trial of its links, and asked no other member.
2. On slow links some donor always seems to stall, so the planner gave up the step again and again. Each new attempt filled the links anew, and began a new trial. This also kept out a joiner whose links were fast enough.
3. A verdict that came between two attempts was erased when the next one began.

**Fix.**

1. A learner turns to several members once its source has sent payloads for 1.5 s and echoed no heartbeat.
2. Donors must seem too slow for as long as the pull has already lost, in earlier attempts or held back. A pull that has received nothing for 5 s does not wait for that.
3. The verdict is kept until the trainer has read it.

With the first two alone the test took 22 to 49 s in 16 runs. A count of restarts that only scales the estimate was not built, since a silent second makes a donor's estimate almost infinite.

**Cost.** A second slow donor in one whole pull is given up later, by at most the time that the first has cost.

**Tests.** In the order of the causes:

- `tests/group/test_slow_learner.py::test_a_learner_whose_sources_heartbeats_are_queued_turns_to_the_other_members`
- `tests/lab/simulator/test_slow_donors.py`
- `tests/worker/test_launcher.py`

`tests/faults/test_joiners.py::test_links_that_cannot_keep_up_are_refused_with_the_numbers` shows the whole.
