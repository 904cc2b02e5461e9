# A tuned port stayed untuned after the host's only link had gone for a moment

Subject: Views. Rank 4. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** After a second with the link down, or without its address, no rule and no background process were left.

**Cause.** With no route to copy, a refresh made no rule, and the process took that for somebody's `--undo`.

**Fix.** Its refresh then leaves one rule, to a table that forwards nothing.

**Cost.** The port counts as tuned while the host has no route.

**Test.**
`tests/net/test_tuning.py::test_a_port_is_tuned_again_after_the_host_had_no_route`
