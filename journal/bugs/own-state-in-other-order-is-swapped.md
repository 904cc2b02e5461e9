# A state of one's own in another order was loaded with its arrays swapped

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** `restore` and `transfer.pull` put the momentum in the weights, with no error.

**Cause.** `require_same`, which the manual prescribes, ignored the order, while bytes go to buffers by position.

**Fix.** `require_same` is strict about order, so the load is refused before a byte is written. Reordering the buffers
for the program lost: nothing tells whether its load has done that already. A load that skips the check and goes wrong
is caught by comparing the program's own capture afterwards.

**Cost.** A load that does reorder its buffers must now pass `in_order=False`.

**Test.** `tests/transfer/test_loads.py::test_a_state_of_ones_own_in_another_order_is_refused_untouched` and
`test_a_load_that_puts_bytes_in_the_wrong_tensors_is_found_out`
