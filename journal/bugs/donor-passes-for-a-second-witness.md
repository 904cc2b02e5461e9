# A donor passed for a second witness, so one juror's flipped bit could become the run's

Subject: States. Rank 1. Fixed.

**Found by** a model's review of [the opposite mistake](one-donor-and-one-witness-count-as-one.md). In 160 seeds, 5 of 506 checks in parts had one juror and yet named several witnesses.

**How it showed.** Two of three jurors cannot be dialled, and a bit flips in the third during a long step. A worker joins with `reuse_state`, from that juror and from a newcomer.
On real processes `join` returned the flipped state, and an audit repaired it later. In the simulator the flip won that audit and three sound workers stopped, for each of six places of the bit.

**Cause.** When a bundle fails the check, its donors are asked for its root too, so that a fault can be traced. All who had been asked anything were then named as witnesses.
The newcomer had spoken only of the parts that it gave, and the flipped part rested on the juror alone. With two names, the copy was not marked as one word, and no hidden juror was asked.
A joiner's own stale parts always fail the first check, so this took no second fault.

**Fix.** Only jurors are witnesses of a pull in parts.

A juror whose own copy is not yet compared at first still counted as a witness. Of those 506 checks, 10 had a juror that had said so when it was dialled, and all that were traced had been compared by the time of the check.
It now counts as its donor, by what it last said and not by what it said at first, which would bring back the tie (`tests/transfer/test_witnesses.py`).

**Cost.** Such a joiner now asks a second juror through the first, as any other copy on one word does.

**Test.** `tests/lab/simulator/test_one_word.py::test_a_donor_that_was_asked_about_its_own_parts_is_no_second_witness`
