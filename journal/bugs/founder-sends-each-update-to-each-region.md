# A lone founder sent its state and each update once for each region

Subject: Views. Rank 4. Fixed.

**Found by** a test on 16 separate machines, by a model. With syncs of 36 MB, joins took 120 s where the links allow 50.

**Cause.** Joiners shared only with those that were no farther than the founder. Its link filled with copies of the updates, and the pulls were held back for them.

**Fix.** All of a crowd on a lone founder share with each other. In the lab that about halves the time, which is still twice the links' limit. [The journal](../lone-founder.md) has the figures.

**Test.** `tests/lab/simulator/test_lone_founder.py`.
