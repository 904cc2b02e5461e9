# A writer deleted the data of a checkpoint that had just been kept as `best.json`

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** `best.json` restored when it was made, and lacked its objects once the pull had ended.

**Cause.** The writer chose the data to delete by a listing from before it deleted the manifests.

**Fix.** It lists the manifests again after those have gone.

**Cost.** Two more listings for each save.

**Test.** `tests/checkpoint/test_pruning.py::test_a_manifest_that_is_copied_just_before_its_deletion_keeps_its_data`
