# Under plain `DiLoCo` with a 16-bit model, an idle majority held back the only trainer

Subject: Training. Rank 2. Fixed.

Found by an independent test of this round's fixes, by a model. The [fix for streaming](idle-majority-silences-the-trainers.md) had passed
it over, on the guess that an idle worker's offer is zero here. It is the rounding to the model's dtype.

A round with no gradient now has the size 0. It costs nothing.

Test: `tests/torch/test_inner.py::test_a_round_with_no_gradient_does_not_say_what_offer_is_usual`.
