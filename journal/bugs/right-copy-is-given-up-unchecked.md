# A joiner accepted a copy that the log had already contradicted

Subject: States. Rank 2. Fixed.

**Found by** fresh seeds of the simulator: 2400006917 at 910298ba, and 2500004048 at 784a3c2d. It has not been tried on real processes.

**How it showed.** The judge said that a joiner "gave up a right copy, though its holder could have checked it". The copy was in fact a wrong one.

**Cause.** The donor's bit flipped after its gradient had gone, and the other members then went. The joiner copied the flip on that one word. While it asked for a second,
the step's audit arrived, with the right root from two members. The joiner left that unread, called its copy verified, offered it, and only then gave it up.
`standby` could return in between, and a worker under repair could drop its old state.

The judge had a fault too. It made the copy the run's state, although the log already held the right root of that step.

**Fix.** A copy with one witness is compared with the unread audit of its step before it is accepted. The judge goes on counting such a copy as wrong, so it needs an excuse of its own to win later.

**Cost.** None. The joiner has that root already.

**Tests.** The last two in `tests/lab/simulator/test_contradicted_copies.py`.
