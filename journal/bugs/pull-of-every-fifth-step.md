# A pull waited for steps that its server never published

Subject: States. Rank 3. Fixed.

Found by an independent test of transfers, by a model. A server published steps 5, 10, 15 and so on, every 20
ms. A pull of 8 MB took 6 to 20 s, or was refused.

A puller names a step that its order can still reach, by adding a number of periods to the present one. A
server now tells its usual stride. If it has none, the present step is named. Ten such pulls took 0.1 s each.

An order for "the first step from N on" would also serve quick, irregular steps over a far link. It lost since
several servers must give the same step.

Test: `tests/transfer/test_strides.py`.
