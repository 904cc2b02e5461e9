# Joiners were refused just as their founder came up

Subject: Views. Rank 4. Fixed.

## What happened

On 40 machines, 39 joiners started 20 s before their founder, and listed it and each other. Eleven raised `JoinRefused` with "no member can serve", although they could have waited ten minutes.

## Why

A joiner looks for a founder in tries of ten seconds, and dials an address that refuses it every two. Once any worker has named a member, a try that runs out is final.
Those who reached the founder first named it to the rest, whose try ended before they had dialled it again.

## The fix

The ten seconds start again when a run is first heard of.
The test is `tests/transfer/test_roster.py::test_a_run_that_is_named_as_the_patience_ends_gets_the_whole_of_it`.
