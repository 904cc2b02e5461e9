# After one `next_length` the length could never change by vote, and one worker could set it

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. Every later change of length raised `ValueError` on every worker. One worker of three also set
the length against the others, and a request for 4 TB made all wait for memory.

**Cause.** The length stayed fixed when nobody asked, and the median was only of those who asked.

**Fix.** It is fixed only for a step that most asked about. A proven member that gives a gradient and no request counts for the present
length. A request for more than the machine's memory is refused.

**Test.** `tests/worker/test_next_length.py::test_the_length_is_fixed_only_while_most_ask_for_one`
