# A lone worker that is restarted under its name is never in `departed`

Subject: Group. Rank 2. Open.

**Found by** an independent test of the fixes to the group, by a model. Beside stable standbys, the
only worker dies and comes back before any step is taken. No update says that it has gone.

**Cause.** [The names that lose their slots between steps](all-workers-gone-is-told-wrongly.md) are
carried into the next update, but not those that have a rank in it again.

**Tried.** Not built. That name would be both departed and a live contributor of one update, and the
`Sampler` takes a departed worker's lease and lends it nothing. Those readers must first tell the
old life from the new.

**Test.**
`tests/known/test_group.py::test_a_lone_worker_that_is_restarted_under_its_name_has_departed`
