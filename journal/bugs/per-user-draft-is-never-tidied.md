# A pull's draft with a user's number in its name stayed for ever

Subject: Operators. Rank 4. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** Beside another user's `FILE.partial`, a pull fills `FILE.partial-UID`. If it was killed and the other draft then
went, this one kept a checkpoint's room, even on a full disk.

**Cause.** The list of drafts lacked that name.

**Fix.** It has the name for the writer's own user.

**Test.** `tests/checkpoint/test_writers.py::test_a_draft_that_avoided_another_users_is_tidied_too`
