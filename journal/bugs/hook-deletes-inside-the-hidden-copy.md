# A hook that deletes by a recursive pattern also deletes in the hidden copy

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. Such a hook deletes the earlier weights under Accelerate alone too.

**How it showed.** A hook deleted `rglob("*.pt")` in its folder and wrote `w-STEP.pt`, and the worker was killed. The resume had the new weights with the earlier optimizer, and gave no error.

**Cause.** The copy is inside the folder, and `rglob` enters hidden folders.

**Tried.** [The rule for a folder that has grown](new-file-of-a-killed-save-is-loaded.md) ended the mix in one rerun: the resume reads the copy, and the load hook raises because its file is gone. The checkpoint is still lost, and a hook that passes over a missing file would go on without it. Nothing more was built, for lack of time. A list of the copy's files would let a resume refuse it by name. To keep the checkpoint, the copy must be outside the folder, [which has its own faults](hook-deletes-the-hidden-copy.md).

**Fix.** The marks and the spare copy now lie beside the folder. See [the design](../tools-checkpoints.md#whose-files-they-are).

**Test.** `tests/torch/integrations/test_writers.py::test_a_hook_that_deletes_by_a_recursive_pattern_leaves_the_checkpoint_before`
