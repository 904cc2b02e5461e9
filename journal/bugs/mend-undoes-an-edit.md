# `mend` put frozen weights from before a declared edit into a later step

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A bit flipped in frozen weights that had been edited since the last checkpoint. `mend` took them from that checkpoint, and so gave a state that the run never had.

**Cause.** An edit did not raise its parts' versions, so the rescue file said that they were last written at the founding.

**Fix.** The update that takes an edit counts as having written its parts. Until then, their version is the coming step's.

**Tests.** `tests/torch/test_lasting_edits.py::test_no_file_from_before_an_edit_mends_what_that_wrote`
