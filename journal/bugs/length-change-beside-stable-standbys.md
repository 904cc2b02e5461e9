# Beside stable standbys, a change of the gradients' length was refused for ever

Subject: Group. Rank 1. Fixed.

Found by an independent test of a run under load, by a model. Every worker went at the step at which the job
lengthens its gradient. Each replacement then got `ValueError` from every `commit`.

With no juror left, a change takes every member, and stable standbys are members that never give a gradient.
They are now left out of that count.

That alone still failed the case: the replacement that was ranked first was refused, since its fellow was a
member and had yet to give a gradient. While only such members stand in the way, the new length is now left
out with no error.

Tests:
`tests/group/test_selecting.py::test_stable_standbys_and_members_with_no_gradient_do_not_keep_the_old_length`, and
the one after it.
