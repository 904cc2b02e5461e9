# A newcomer that was the only trainer was its own median after one sound offer

Subject: Training. Rank 2. Fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** All trainers died, and holders kept the run. Two replacements came, and one of them hung. After three sound offers, the other took one step at 50,000 times the rate.
That went into the synced weights with no warning, although the run had a sampler. The screening alone did the same at 87b1b0e9.

**Cause.** Two rules covered a lone trainer, each with its own record of the run's past, and it fell between them. [A replacement](lone-wild-replacement-is-its-own-median.md) was outvoted by those that had left, but only until one of its offers was in line.
[A survivor](lone-survivor-is-not-screened.md) was compared with the last rounds, but only after a whole round of sound offers, and only if it had made one beside another trainer.

**Fix.** One record, the run's count of trainers, now says whether a lone trainer is compared with the last rounds. One question, whether it is in doubt, says what an outsized offer costs it.
In doubt, it is held, as before. Otherwise, with a sampler, it drops the offer and trains on those batches again, and the offer counts if it is as large then. It has [the allowance for a new optimizer](fresh-replacement-is-held-for-good.md) either way.

Held batches used to wait for a trusted worker. If there is none, they now go to the one that must confirm its own, until its next sound offer.
That flag took the place of the one for having had company, so the stored form is unchanged. A founder clears it, since an older checkpoint has the other flag there.

**What was tried.** The figures are from the tests below, in which a sound step moves a weight by 0.001 and a wild one by 50.

| option | result |
| --- | --- |
| The two old rules | With four parts, the wild step moved the synced weights by 50. With one part, one offer is a whole round, so there the gap was only a worker that never had company. |
| Keep a worker in doubt for its whole first round | One that never had company still passed 400 times the usual size. One that was held in that round did not get its batches back. |
| The survivor's rule from the first sound offer on | The wild step stayed out. But a lasting new rate stopped the training: each fresh batch was held, and waited for a trusted worker. With four parts, 40 further steps moved nothing. |
| The same, and it gets its batches back | A new optimizer's offer of 100 times a converged run's was dropped, in four tests. |
| **The same, with a new optimizer's allowance** | The wild step stays out, and a new rate, a warm-up that doubles at each sync and a new optimizer all count. |

Two drafts of the test on real workers seemed to show that a new rate stops a replacement for good. In both, its first offer with a gradient already held the large step, so it was still in doubt. That is [the known cost](lone-wild-replacement-is-its-own-median.md) of the first rule.

**Cost.** A rare sample or a new rate costs a lone newcomer up to a round, as it does a survivor. A fault that lasts confirms itself, and one under eight times a new optimizer's offer passes while that allowance holds.
The rule [now holds without a sampler too](lone-trainer-without-a-sampler-is-not-screened.md).

**Tests.** `tests/outer/test_lone_trainers.py` and `tests/torch/schemes/test_replacements.py::test_a_lone_replacement_confirms_an_outsized_offer_after_its_first_sound_one`.
