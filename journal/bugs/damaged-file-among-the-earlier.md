# A damaged file was kept among the good earlier ones

Subject: Operators. Rank 2. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** `FILE` had a changed byte, and the next pull named it as an earlier checkpoint, where it could
displace a sound one.

**Cause.** Its checksum was read only if it had a claim to keep the name.

**Fix.** It is checked, and renamed as unknown if it fails. That comes after the new file is in place, so that a notice
does not wait for it.

**Cost.** Each pull or save reads the old file once more.

**Test.**
`tests/checkpoint/test_writers.py::test_a_damaged_file_does_not_become_an_earlier_one`
