# A join crashed for lack of room when no part was left to order

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1300016586.

**How it showed.** A joiner raised `ValueError: max() arg is an empty sequence`.

**Cause.** The planner had noted that the donors lacked room for a part, and still said so when no part was left to order. The joiner then tried to refuse the join, and to name the largest of no parts.

**Fix.** Room is lacking only while the ledger has a part that is yet to be ordered.

**Test.** `tests/lab/simulator/test_swarm.py::test_a_joiner_with_no_part_left_to_order_asks_for_no_room`
