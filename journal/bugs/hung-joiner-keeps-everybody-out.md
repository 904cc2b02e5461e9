# A hung joiner kept the donors' room from every other

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A joiner's program hung in `on_progress`. The state had no parts and each budget held one copy, so a replacement waited for room until it was refused.

**Cause.** A pull's links are served by a thread of their own, so the donors saw a live joiner.

**Fix.** That thread gives the room back once the caller has been away for 20 s and a donor has another joiner. If the caller returns, it pulls a later step, and may take twice as long. A timer in the donor was considered, but could not tell a hang from a slow link.

**Tests.** `tests/transfer/test_waits.py::test_a_hung_joiner_gives_the_donors_room_to_the_next`
