# A misbuilt newcomer sets the gradients' length while the founder has yet to give any

Subject: Group. Rank 2. Open.

Found by an independent test of [the fix that caused it](founder-without-gradient-silences-all.md), by a
model. The founder gave `None` for its first 30 steps. The only other member gave a wrong length, which became
the run's, and the founder's `apply` raised.

The group cannot tell that from a founder that only coordinates one sound worker, whose gradients were thrown
away for ever before the fix. Asking for two that agree would bring that back for a pair. A founder could
declare the length, which is a new option, and was not built. No gradient has been used by then, so nothing
trained in this run is lost.

Test:
`tests/known/test_witness.py::test_a_misbuilt_newcomer_does_not_set_the_length_before_the_founder_has_a_gradient`.
