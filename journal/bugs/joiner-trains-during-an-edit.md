# A joiner could go on without the only trainer's edit

Subject: States. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A joiner that had been admitted with the old frozen weights waited during a DiLoCo trainer's block. If the block took about 30 s, the group dropped the editor, and the joiner trained alone. Under plain DiLoCo both then stopped with a tie.

**Cause.** The editor's sync thread is held during the block, so it looked hung.

**Fix.** The editor asks for ten minutes of patience. After that, a streaming edit stays pending through others' updates until one takes it, and an editor that would have to pull stops with a rescue file. Under plain DiLoCo, a longer block [stops its trainer alone](very-long-edit-ties-with-a-joiner.md).

**Tests.** `tests/torch/test_lasting_edits.py::test_the_group_waits_for_the_only_trainer_while_it_edits` and `test_no_pull_undoes_an_edit_that_has_reached_nobody`
