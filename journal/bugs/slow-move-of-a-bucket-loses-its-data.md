# A writer deleted moved data whose manifests had yet to arrive

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The manifests followed `data/` a day later, and none of the four restored.

**Cause.** Any data with no manifest counted as abandoned after a day.

**Fix.** A writer notes the folder's URL and the server's time in `data/ID/.origin`. Data goes by its age only if that
note shows it to have been begun here, or if it is an unfinished draft with no note. Other data stays, and is named in a
warning.

**Cost.** One more listing and one more object for each save. If a user deletes the manifest of moved data, or of data
from 22d16f27, the data has to be deleted by hand too.

**Test.** `tests/checkpoint/test_pruning.py::test_data_that_is_moved_a_day_ahead_of_its_manifest_stays`
