# For a slow checkpoint, each donor on a host took half of the same free memory

Subject: Operators. Rank 3. Fixed.

Found by an independent test of the fix that caused it, by a model. It was never released. Three donors grew
by 600 MB with 400 MB free. [Each read the figure once](checkpoint-stops-training.md), before any had grown.

A pool now grows by an eighth of what it may still take, and looks again. Once half of the first figure is
gone it stops, and the donors stay at the step as before. Dividing by the members on one address lost, since
containers hide that.

The finder's program fakes a figure that never changes, so it was run with one that falls as the pools grow.

Test: `tests/transfer/test_stays.py::test_donors_that_share_a_host_leave_half_of_its_free_memory`.
