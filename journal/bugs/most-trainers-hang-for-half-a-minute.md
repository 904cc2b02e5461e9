# If most trainers hung, the sound ones waited for over 30 s

Subject: Group. Rank 4. Fixed.

**Found by** an independent test, by a model. Two trainers of three hung, with steps of 0.1 s, and the third waited 31 to 34 s. Under
streaming it waited 39 s.

**Cause.** The deadlines began once half of the trainers had finished, or 30 s after the first had. Otherwise a joiner, or a worker
that skips an evaluation, would get a busy majority dropped as hung.

**Fix.** They begin after 2 s and three steps if one of those who have finished is seasoned, and has computed a gradient. A newcomer, a
worker that gives `None`, and a run's first step still get the long wait. The simulated gap is 3.4 to 4.0 s with steps of 0.4 s. The case
under streaming takes twelve minutes, and was not run again.

**Cost.** A majority that evaluates while a seasoned minority trains on now misses steps, as a minority that evaluates always has.

**Tests.** `tests/lab/simulator/test_pace.py`
