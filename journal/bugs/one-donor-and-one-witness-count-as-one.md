# One flipped bit ended a run of two, although a new standby held the right state too

Subject: States. Rank 1. Fixed.

**Found by** an independent record of clients under faults, by a model. 028297a went on.

**How it showed.** A standby took all its bytes from one of two members, and the other's root confirmed them. Before an audit had compared it, a bit flipped in the donor. All three stopped with a tie, 3 times of 3.

**Cause.** A pull in parts needs only one witness that gave none of the bytes. A copy with one witness was marked as resting on that one's word, and so did not second it.

**Fix.** It is marked so only if the check had no second juror to ask. Otherwise the donor's bytes are the second word.
They are independent of the witness, since the check asks two jurors about a bundle that came from the witness, from another joiner, or from a copy that rests on one word.

**Cost.** None.

**Test.** `tests/lab/simulator/test_one_word.py::test_one_proven_members_bytes_and_anothers_root_are_two_words`
