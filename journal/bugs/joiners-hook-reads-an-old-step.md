# A joiner's loading hook read a wrong step from its folder's name

Subject: Connectors. Rank 2. Fixed.

**Found by.** A model, from a lead of an independent test.

**How it showed.** An Accelerate hook set the loop's count from a name such as `checkpoint-12`. After 30 steps, joiners had counted 24, 26 or 31, in silence.

**Cause.** [The temporary folder](save-hooks-refuse-the-joiner.md) had the name of the donor's last save, however old. Before any save it had the step whose turn had not ended yet.

**Fix.** A save or a resume notes where its folder's name has the step. The hooks get that name with the step at which the present turn began, which is what a checkpoint of that moment would be called. Other numbers, and hooks that save no state, have [an entry of their own](own-count-in-a-folders-name.md).

**Cost.** A saving hook that raises is tried with up to 12 names, where it was 8.

**Test.** `tests/torch/integrations/test_folder_names.py::test_a_joiners_hook_reads_the_present_number_from_the_name`
