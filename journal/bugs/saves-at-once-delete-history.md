# Workers that saved at once each deleted an earlier checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of the fix that gave each save its own draft, by a model.

**How it showed.** Five workers saved one step to a disk with room for eight files. Four earlier files went, and the
disk ended half empty.

**Cause.** That fix caused it. Those that waited for room stopped waiting together, and none looked again for the draft
that the one before had begun. They also gave up after 10 s, which a large save outlasts.

**Fix.** A writer looks again once it has its turn. A save touches its draft every second, and is waited for as long as
it does. One that then finds its step in a whole file returns that file.

**Cost.** On a full disk, saves of different steps take turns.

**Test.**
`tests/checkpoint/test_writers.py::test_slow_saves_at_once_cost_no_more_history_than_in_turn`,
`tests/checkpoint/test_writers.py::test_a_save_is_waited_for_as_long_as_it_lives_and_no_longer`
