# A joiner whose `apply` is not separable pulls three times, and is ranked late

Subject: Group. Rank 4. Open.

**Found by** a run of fresh seeds, by a model: seed 772001772. It fails at 01f64e6 too.

**How it showed.** A newcomer had no rank 10 s after its `join` began: "with a member that all can dial, not every gradient is used". No gradient was lost, and NAT plays no part.

**Cause.** Its `apply` is not separable and spoils the common state, so it rolled twice in vain (3.7 s), and then pulled at one step (2.3 s). Spots then took seven steps of 0.77 s to cover its state. It had a rank after about 11 s, and trained from there on.

Seed 1300019590 looks alike, but was not traced. There five such joiners each roll in vain for 20 to 45 s at a time, and one is still no member two minutes after the network has healed.

**Tried.** With no second roll the seed passes, and so do 421 tests of rolling and of the operator. But that undoes c2a560a: one flip in a joiner's common state would end its rolling for good, and a budget may then refuse the whole pull. A refused join is worse than two seconds, so it was undone.

**Test.** `tests/known/test_stories.py::test_a_joiner_whose_apply_is_not_separable_has_a_rank_in_time`
