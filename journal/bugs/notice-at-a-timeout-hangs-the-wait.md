# A notice that came just as a wait timed out hung that wait for ever

Subject: Operators. Rank 1. Fixed.

**How it showed.** `test_a_standby_with_the_last_copy_saves_on_its_notice` failed about once in a whole run of the
suite on a busy machine, and had passed 23 reruns. Four copies of it beside the suite, on seven cores, failed 7 of 19
times. The standby held the last copy, got its SIGTERM, and never returned from `wait`, so nothing was saved.

**Wrong guesses.** The first was that the signal came before the ranks had begun to listen. A dump of the worker
showed that the notice had been counted and was overdue, and that the state could be saved. The thread was inside a
wait of 0.25 s that had lasted 20 s.

**Cause.** CPython 3.11's `queue.SimpleQueue.get` runs the signal handlers when it is interrupted, and then waits
for the time that is left. If the handlers have outlasted the timeout, that time is negative, which its lock takes
for no limit. Five lines show it with no Swarmfill: a timeout of 0.25 s and a handler that sleeps for 0.3 s. A
stopped run sends no more news, so nothing ended the wait. The test's signal came 0.5 s into waits of 0.25 s, which is
why it met the fault. A program whose handler takes a quarter of a second met it every time.

**Fix.** The trainer waits on `Inbox`, which is a deque and a plain lock. `Lock.acquire` checks for a deadline that has
passed. `queue.Queue` was no option, since a handler that promotes a standby puts an item, and would deadlock on the
queue's mutex.

Test: `tests/test_inbox.py`, whose first test hangs with `SimpleQueue` in place of `Inbox`.
