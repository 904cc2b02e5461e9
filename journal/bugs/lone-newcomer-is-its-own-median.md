# A newcomer that is the only trainer is its own median after one sound offer

Subject: Training. Rank 2. Open.

**Found by** an independent test on real processes, by a model.

**How it shows.** All trainers died, and holders kept the run. Two replacements came, and one of them hung. After three sound offers, the other took one step at 50,000 times the rate.
That went into the synced weights with no warning, although the run had a sampler. The screening alone does the same at 87b1b0e9.

**Cause.** Two rules cover a lone trainer, and it falls between them. [A replacement](lone-wild-replacement-is-its-own-median.md) is outvoted by those that have left, but only until one of its offers is in line.
[A survivor](lone-survivor-is-not-screened.md) is compared with the last rounds, but only after a whole round of sound offers, and only if it has made one beside another trainer.

**Built, and not released.** 5d6f5249, which is in the history but not in the tree, makes the two rules one. It passed the tests of the screening and 600 stories, but has met neither the whole suite nor a second reader.

**Test.** `tests/known/test_lone_newcomer.py`
