# `handover` refuses if a member's machine has died since its question

Subject: Operators. Rank 4. Open.

**Found by** an independent test, by a model.

**How it shows.** It fails with "did not answer within 10 s", and changes nothing, although the group has dropped that member and trains on. 22d16f27 went on.

**Cause.** [The earlier fix](death-at-the-prompt-stops-a-handover.md) passes over only an address that refuses connections. A dead machine is silent.

**Left to try.** After an error, survey again and pass over whoever is no longer a member.

**Test.** `tests/known/test_silence_at_the_prompt_stops_a_handover.py`
