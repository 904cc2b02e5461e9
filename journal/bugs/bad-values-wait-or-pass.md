# Some bad values waited for ever, gave a traceback, or passed

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. `found(size=5000)` waited, `size=2.5` gave a
traceback, and `SWARMFILL_REGION` kept a carriage return.

**Fix.** `found` takes whole numbers within the group's limit. Variables lose the white space around
them.

**Test.** `tests/worker/test_founding.py` and
`tests/config/test_config.py::test_variables_from_a_file_with_windows_line_ends_read_like_clean_ones`
