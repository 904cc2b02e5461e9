# Hooks of `save_state` that need a real checkpoint got the joiner refused

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. 22d16f27 did not have it.

**How it showed.** A hook took the step from its folder's name, or read Accelerate's own `model.safetensors`. It raised at a join, and the joiner got `JoinRefused`. An average that a hook added to the weights was not shared at all.

**Cause.** [To share what such hooks keep](checkpoint-hooks-state-is-not-shared.md), they were run on a temporary folder that had a fixed name and only their own files.

**Fix.** The folder has the name and type of the last one that the program gave `save_state`. Before that, four usual names are tried, as text and as a `Path`. What the hooks add to the weights is sent too. If they add any, or a loading hook raises, the joiner writes Accelerate's files from its own state and runs the loading hooks on those.

**Cost.** Such a joiner writes its weights twice and its optimizer once to the temporary folder. A hook that needs another name [still gets a joiner refused before the first save](odd-folder-name-refuses-the-joiner.md).

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_hook_of_save_state_may_read_its_folders_name` and `tests/torch/integrations/test_shared_states.py::test_a_hook_of_load_state_may_read_accelerates_own_files`
