# A join through a donor that had just started was refused after 30 s

Subject: Group. Rank 3. Fixed.

**Found by** running the tests with short sleeps at random lines. The error was "no member had a step to give within 30 s", in 2 of 60 such runs of one test. A founder that waited for that joiner hung.

**Cause.** A donor opens a session only once its pool exists, and did so in the next turn of its periodic work. It passed a description on at once. If the pool and the description came from the trainer in one turn, the description went first. The joiner ignores one from a session that is not open, and asks each member only once.

**Fix.** The donor opens every waiting session before it passes on an answer.

**Test.** `tests/transfer/test_answer_order.py`
