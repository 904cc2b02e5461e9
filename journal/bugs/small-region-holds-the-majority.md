# A small region on more machines held most of the votes

Subject: Group. Rank 2. Fixed.

**Found by** an independent test, by a model. Of nine workers in three regions, six shared two machines. The third region had three of five
votes, and its loss stopped the run. Likewise 24 workers on three machines had three voters.

**Cause.** All but one member of each machine were dropped before the regions took turns.

**Fix.** Regions take turns, and within a region its machines do. The seats are then as many as leave no machine half of them.

**Cost.** A machine can have several seats. Seven machines with two members each now survive any four members or two machines. They
survived three of either.

**Test.** `tests/group/test_machines.py`
