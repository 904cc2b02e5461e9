# The last member's note about a fatal batch ended a worker that had just joined it

Subject: Training. Rank 1. Fixed.

Found by an independent test of the fixes, by a model. [That note](fatal-sample-takes-the-standby.md) caused it. The member had
been alone when it began to close, but a sync that was due admitted a joiner, whose `apply` then took the note for a header and raised. The
run ended.

Any step may now hold such a note, and its speaker counts as absent there. It is a departure only in a step of one, and it is not sent once
the worker has company. It costs nothing.

Test: `tests/torch/schemes/test_streaming.py::test_a_last_word_in_a_step_with_a_newcomer_does_not_end_that_one`.
