# A join of 200,000 small arrays took over 2 s

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. The state has only 13 MB.

**Cause.** Each array cost some Python in every walk and description, on both ends.

**Fix.** [Four changes](../cost-of-a-byte.md#very-many-arrays) took it from 2.4 to 2.7 s to 1.9 s on an idle Zen 3, and later checks undid that.
[A native walk and passes in bulk](../fewer-hashes.md#very-many-arrays) then took it from 2.3 s to 1.4 on idle cores. On a starved host it took up to 2.0 s.

**Test.** `tests/state/test_walk.py::test_a_first_walk_and_a_load_call_no_python_for_each_array`
