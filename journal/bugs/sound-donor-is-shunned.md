# A sound donor is shunned if the third juror is late

Subject: States. Rank 2. Open.

Found by a review of the project's own record, by a model. In a rolling check, of two that disagree the donor
is blamed, after a second's wait for a third. It then serves no more in that pull. By reading, no wrong part
gets through, since neither of the two then vouches alone, and the report names only the corrupt one. It costs
the pull a donor. Taking it back once it is cleared was considered, and by then the pull has ended. Nothing
was changed.

Test: `tests/known/test_witness.py::test_a_sound_donor_is_not_shunned_while_the_third_juror_is_late`.
