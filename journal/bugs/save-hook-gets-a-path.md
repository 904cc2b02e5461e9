# The hooks of `save_state` got a `Path` in the place of the program's `str`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A hook that wrote to `output_dir + "/bias.pt"` raised `TypeError`, on each leader in turn.

**Cause.** The draft's folder was always passed on as a `Path`.

**Fix.** It is a `str` unless the program gave a `Path`.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_own_saves.py::test_a_hook_of_save_state_gets_the_kind_of_path_that_the_program_gave`
