# After a catch-up, a gradient from a flipped state passed the audit

Subject: States. Rank 1. Fixed.

Found by an independent test of joins and repairs, by a model. A worker of a small state was late once and
replayed the missed steps. A bit then flipped, and its next gradient was used.

A hash is begun ahead of the gradient only if it is dear, which was judged by the time since the last
publication. In a replay that is almost nothing, so the hash ran at once, and its stale root went out with the
gradient.

The usual step is now a maximum that fades by the time that passes, so quick steps hardly move it. The longest
of the last few steps lost, since a replay can be of any number. After one long step, a hash that is dear may
wait for the gradient for about as long again.

Hashing ahead and its test were deleted when [every step came to be audited](large-states-wrong-gradients-count.md).

Test: `tests/worker/test_audits.py::test_a_large_states_flip_reaches_no_other_worker` checks that audit. It stages no replay.
