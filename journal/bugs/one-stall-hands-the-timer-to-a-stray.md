# One pull during a stall hands the timer to a lone stray

Subject: Operators. Rank 2. Open.

**Found by** an independent test of the fixes, by a model, 2 times of 2. 028297a fails too.

**How it shows.** A lone stray, founded from `FILE`, trains at a listed address. One pull comes while two of the real run's three
members are paused. It makes the stray `FILE`, with status 0 and no warning. Later pulls keep to the stray, and only warn. The real
run's last confirmed file stays beside `FILE`, but is not renewed.

**Cause.** `salvage.plan` weighs only runs that train at that moment. Afterwards `_claim` puts being level with `FILE` before having
several members, and the stray stays ahead, as in [two runs that train](two-live-runs-look-alike.md).

**Not tried,** for lack of time: counting `FILE`'s run while it is stalled but not stopped for good, and comparing with the last
confirmed file. The parent of 2b7e3f0 passes this case, but gave `FILE` to such a stray with no stall at all.

**Test.** `tests/worker/test_checkpoint_salvage.py::test_a_stall_does_not_hand_the_file_to_a_stray`
