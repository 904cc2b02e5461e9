# After a recovery's origin has died, the next `recover` takes half a minute

Subject: Group. Rank 4. Open.

**Found by** an independent test, by a model. The origin left before the survivors had followed it. The run made no step for 28 s,
and a second `recover` was then refused with "Another recovery is under way".

**Mended.** The survivors' reservation lasted 30 s, whatever became of the origin. It now ends once they have found nobody in the new run.

**What is left.** They look for that run for about 25 s before they offer their copies again, and
[`recover` waits for that](recover-denies-survivor-after-origin-dies.md). They then go on looking in turns, and `recover` needs a moment at
which all of them offer their copies. Nothing was tried for this.

**Test.** `tests/known/test_group.py::test_a_run_can_soon_be_recovered_again_after_its_origin_has_died` is expected to fail.
