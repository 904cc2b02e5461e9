# One donor's damaged seeded state reaches joiners and files

Subject: States. Rank 2. Open.

Found by a review of the project's own record, by a model. Seeded state differs by worker, so no two copies
can be compared, and a flipped bit looks like a forward pass. Only a value that is not finite could be
noticed. The PyTorch adapter and `pull` do that, and a join of a tree does not. Asking a second donor in that
case was not built.

Test: `tests/known/test_witness.py::test_one_donors_ruined_seeded_state_does_not_reach_a_joiner`.
