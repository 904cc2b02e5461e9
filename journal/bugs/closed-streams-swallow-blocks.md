# A pull stalled, since its donor sent blocks down streams that the joiner had closed

Subject: States. Rank 3. Fixed.

**Found by** one failure of `test_values_too_large_for_a_header_are_saved_and_resumed`: "no block has come for 30 s, though the members answer".
It did not repeat in 49 plain rounds under load. With a thread that held the GIL for up to 1.2 s at a time, as a large value does, 169 rounds
of three pulls had 17 stalls of over 5 s, and three of those failures. Half of the rounds were told of a longer round trip.

**Cause.** A joiner closes all streams but one when it has not wanted them for a second, which a pause of its own can make it think.
The donor's idle threads did not notice. Each took blocks, and lost them, since a first write to a closed socket succeeds. The joiner had counted
the breaks before it ordered, so only silence made it order again. That backs off, to three tries in 30 s, and the next dead stream could swallow each.
Worse, every pause of 50 ms at the joiner set the silence back to nothing. Any stream that is reset while idle had the same effect.

**Fix.** A sender looks whether its stream has ended before it takes blocks. A pause of the joiner's is left out of the silence, and no longer ends it.
The same load then gave no stall in 154 rounds.

**Wrong guesses.** Neither the old libraries nor the new Python had a part in it. Nor does a closed stream keep its sender waiting on a full window: it is reset.

**Cost.** One system call when a sender wakes.

**Tests.** `tests/transfer/test_shipments.py::test_no_block_goes_to_a_stream_that_was_closed_while_it_was_idle` and
`tests/transfer/test_planner_silence.py::test_a_joiner_that_keeps_losing_its_core_still_notices_silence`.
