# Founders behind one NAT cleared each other's marks

Subject: Group. Rank 4. Fixed.

## What happened

When founders behind one NAT arrived a second apart, the run could start with most of them taken for dialable. The simulator found it.
It also showed a newcomer that was evicted and admitted again, since the leader was behind a firewall that refuses.

## Why

Until a run starts, every knock that succeeds is reported, and clears the mark. A founder that has been marked knocks at the others of its lab, and reaches them.

A newcomer waited half a second for its first knock and a second for the next, and a member that the leader cannot hear is evicted after 1.5 s.

## The fix

An undialable founder does not report its successes. A newcomer knocks at once at a leader whose host has refused it.
The tests are the cases with `on_events` in `tests/lab/simulator/test_founding.py` and `test_nat.py`.
