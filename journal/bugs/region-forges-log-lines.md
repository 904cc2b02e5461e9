# Another lab's `region` could forge lines in a worker's log

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model. Line breaks and escape codes in it reached every member's log as they were.

**Fix.** The sidecar escapes what is not printable in each of its messages, so that holds for any word that another worker chooses.

**Test.** `tests/outer/test_views.py::test_another_workers_region_stays_on_one_line_of_the_log`
