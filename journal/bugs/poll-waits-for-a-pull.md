# `poll` waited while its worker had to pull the state

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of agreement and membership, by a model. If the worker had fallen
behind or was outvoted, `poll` repaired it, and tried for as long as the pull was refused. A program could then not even save on a notice of preemption.

**Cause.** A pull writes into the caller's arrays, so it runs on the caller's thread, and the
retries are one loop.

| option | verdict |
| --- | --- |
| Leave the pull to the next `commit` | Built, and not kept. The worker computes a whole step on a useless state, and one that only polls is never repaired. |
| Pull into a second copy of the state | Only this would never wait, and it doubles the memory. |
| **Pause the repair after each refusal** | Chosen. A notice of preemption already pauses a `commit` where the old state is back, and a later call resumes it. |

The pause comes before any news is read. The first version read it, and with both other members dead, news of the stall began a second try in the same call.
A paused wait now counts the time between calls. Otherwise a worker that heard nothing would never reach its next try.

**What is left.** A `poll` lasts as long as one try, which was 10 s with every other member dead or stopped. A worker with no sound state to return to,
as one that was outvoted, still waits inside the call.

**Test.** `tests/worker/test_poll.py::test_poll_returns_although_no_member_can_be_pulled_from`
