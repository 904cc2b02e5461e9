# A joiner was refused while a slow checkpoint held the donors' pools

Subject: States. Rank 3. Fixed.

**Found by** an independent test of the operator's tools, by a model. Three workers had 400 MB in four parts and budgets of 160 MB, and a `pull` ran over 8 Mbit/s.
A joiner on a fast link got "no block has come for 30 s".

**Cause.** A joiner waited ten minutes for room only while a donor offered another pull's copy for sharing. That offer ends after 20 s, and the copy stays.

**Fix.** A donor says whenever it keeps a step for another pull and none for this one. The wait stays bounded, so two stuck pulls cannot hold each other for ever.
The 30 s begin anew when the room is free. Without that, the joiner was refused in the very moment that the checkpoint ended.
Over 40 Mbit/s the same case then joined after 65 s, and the group's longest gap was 0.47 s.

**Cost.** One more field in a message. Such a join still waits for the checkpoint's end, and is refused after ten minutes.

**Test.** `tests/lab/simulator/test_crowds.py::test_a_joiner_waits_for_the_room_that_a_slow_checkpoint_holds`
