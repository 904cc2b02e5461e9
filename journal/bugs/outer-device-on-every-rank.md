# `outer_device` took the synced weights' memory on every rank

Subject: Training. Rank 3. Fixed.

Found by a review of the GPU code, by a model, on the tests' stand-in for a GPU. It has not run on a real one. Every rank builds the whole
adapter, though only rank 0's runs. The others now keep theirs on the host, where untouched pages take no memory.

Test: `tests/torch/ranks/test_changes.py::test_only_rank_0_takes_room_on_the_outer_device`.
