# `DiLoCo`'s thread could send an offer while the trainer was writing the next over it

Subject: Training. Rank 2. Fixed.

Found by reading, by a model. 86 tries did not hit it. The window lies between the thread's decision to stop waiting and its taking the last
offer, and a hit would send raw weights.

The trainer now withdraws its last offer, under the lock, before it writes the next. Cost: in that window the worker has no offer, and its
batches are dealt again.

Test: `tests/torch/schemes/test_diloco.py::test_no_offer_is_on_hand_while_the_next_is_written_over_it`.
