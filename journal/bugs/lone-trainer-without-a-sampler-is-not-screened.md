# Without a sampler, a lone trainer's wild step reached the synced weights

Subject: Training. Rank 1. Fixed.

**Found by** a reading of the project's own record, by a model, which then reproduced it in lockstep.

**How it showed.** All trainers but one had gone from a run with no sampler. One step of 50,000 times the usual size went into the synced weights, under either DiLoCo, with no warning.

**Cause.** A lone trainer [confirms an outsized offer](lone-newcomer-is-its-own-median.md) by training on the same batches again. Only a sampler can deal them again, so without one the rule was off.

**Fix.** The rule holds either way. The trainer drops its unsent work, resets its optimizer, and remembers the size of the offer. Its next offer for that part may be as large, since it comes from other steps. So a passing fault stays out, and a lasting new rate counts. The reset optimizer has a new one's allowance. Plain DiLoCo, which keeps the work of a missed round, does not keep this.

These other designs were reasoned about, and not built.

| option | what is wrong with it |
| --- | --- |
| Clip the offer and hold the trainer, as in company | A sync with only clipped offers changes no weight, and those that have left outvote a held trainer. A new rate would stop the run for good. |
| Let the dropped size excuse every part for a round | A second wild step in that round would count. Now it does only if it first shows in the very part that was dropped. |

**Cost.** A sample of [over 512 times the usual gradient](lone-trainer-drops-a-large-batch.md), or a jump of the rate beyond eight times, costs a lone trainer its unsent work, and up to a further round if every part must confirm it. A fault that lasts confirms itself, as it does with a sampler. A run that never had two trainers is still not checked.

**Tests.** Those named `test_without_a_sampler_…` in `tests/outer/test_lone_trainers.py`, and `tests/torch/schemes/test_rates.py::test_without_a_sampler_it_confirms_an_outsized_offer_with_its_next`.
