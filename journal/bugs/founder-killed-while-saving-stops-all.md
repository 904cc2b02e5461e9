# A founder with no copy failed at each start, and all waited for it

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It had been killed while it saved, or a bit had flipped in it during the drain. In the second case it also tried to save for ever.

**Cause.** It restored before the vote, with no way to step aside.

**Fix.** It passes its role to a worker that has a copy, and votes. A worker whose state is damaged stops trying, and raises `HandedOver`.

**Test.** `tests/start/test_notes.py::test_a_founder_with_no_copy_passes_its_role_on_and_votes`, and `tests/torch/test_handover.py::test_a_worker_whose_bit_flips_as_it_saves_does_not_try_for_ever`
