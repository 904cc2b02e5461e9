# A copy of a flipped juror counted as its second witness

Subject: States. Rank 1. Fixed.

Found by an independent test of checkpoints, by a model. A standby copied the only juror just after a bit had
flipped there. `pull` then saved that state as `FILE`, vouched for by two, while an older standby held the
right one.

A puller knew nothing of lineage. Each donor now says whether its copy has been compared, and on whose word it
was taken. Such a copy is one voice with that donor, unless the donor gives another root by now.
`Pulled.witnesses` has one name for each voice. A file on one word that another holder contradicts is saved
beside `FILE`.

Giving such copies no vote at all was the simpler rule. It loses the case in which the donor flips after the
copies were taken, and they are the right ones.

The cost: until the next audit or turn, a checkpoint of one juror and a new standby says one witness.

Tests: `tests/transfer/test_roster.py::test_a_copy_is_no_witness_for_its_donor_but_is_one_against_it`, and
`tests/checkpoint/test_salvage.py::test_one_word_that_another_contradicts_is_in_doubt`.
