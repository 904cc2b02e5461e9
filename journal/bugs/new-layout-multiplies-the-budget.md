# A changing layout multiplied a donor's budget

Subject: States. Rank 4. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** `apply` changed one small array's shape now and then, and four joins overlapped. A donor with a budget of 64 MiB held 200.

**Cause.** Each layout got a pool of its own, and joiners kept the earlier ones alive.

**Fix.** A new layout goes on with the old pool if that is the right size. A state that outgrows its pool still gets a new one, beside the old until its joiners are done.

**Tests.** `tests/transfer/test_partial_donors.py::test_a_new_layout_of_the_same_size_takes_no_second_pool`
