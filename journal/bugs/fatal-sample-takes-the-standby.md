# A lone worker's standby died on the same sample as soon as it was recovered

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. The run's last copy went with it.

A [farewell](../farewells.md) travels in the record that removes its worker, and nobody removes the last member. That one now takes one more
step as an exception ends it, with no gradient and a note that names the batch. Every copy reads the step as that departure. The leaver then
puts its own sampler back, so a program that catches the exception and founds again loses no sample.

Suspecting whatever a recovered standby is dealt first would only put the batch off, since a silent death must not ban samples.

Cost: such an exception leaves the block one step of the group later, and at most 10 s. A lone worker that is killed outright, or has
several ranks, still says nothing.

Test: `tests/torch/schemes/test_inner.py::test_a_standby_learns_which_batch_ended_the_last_member`.
