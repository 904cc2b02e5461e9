# Saves filled the disk with files that nothing might delete

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of checkpoints, by a model.

**How it showed.** With room for three, one save that came late ended all saving. With room for eight, seven writers that
were killed while they synced cost every earlier checkpoint, and then ended all saving.

**Cause.** A file beside `FILE` became an earlier one only after a later save had succeeded, which needed its room.

**Fix.** A file beside `FILE` may make way once a whole, later and no worse file of its run is there. The unconfirmed among
them go before the earlier checkpoints. Placing a dead writer's draft by the usual rules lost: after an operator has gone
back, a ruined draft would take the name again.

**Cost.** On a full disk, the later file is read through first.

**Test.** `tests/checkpoint/test_writers.py::test_saves_that_lie_beside_the_file_make_way_before_its_history`
