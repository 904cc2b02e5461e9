# A kill during `save_state` over an earlier folder left a mix of two steps

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** The run resumed in silence with the weights of step 4 and Adam's state of step 2.

**Cause.** The draft's files were moved in one by one, and `load_state` checked nothing.

**Fix.** The writer marks its whole draft before the first move, and `load_state` moves what is left of a marked draft that
is later than the folder. To exchange the two folders lost: NFS cannot, and the folder may be a mount point or hold other
files.

**Cost.** One more sync. After such a kill, `load_state` needs to write to the folder, and another reader still sees the mix.

**Test.**
`tests/torch/integrations/test_own_saves.py::test_a_save_that_is_killed_while_it_replaces_another_loads_as_one_step`
