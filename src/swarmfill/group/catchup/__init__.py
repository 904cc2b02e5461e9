"""How a learner, or a member that fell behind, gets the decided records."""
