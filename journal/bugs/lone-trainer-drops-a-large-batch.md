# Without a sampler, a lone trainer dropped each large batch with the steps around it

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** One batch in 60 was sound, and 60 times as large as the others. The trainer dropped each of them with about 16 further steps, which was over a quarter of its work.

**Cause.** [The screening of a lone trainer](lone-trainer-without-a-sampler-is-not-screened.md) knew only the offer's size, and took a large one for a fault unless the next was as large.

**Fix.** The trainer has the fact that a sampler gets by dealing the batches again: whether their gradients explain the offer. Its claim says how many times the median of the last 32 gradients the largest one was.
Among `n` steps, one of `r` times the usual size allows an offer of `r / √n` times the usual limit, and [several such steps add up](lone-trainer-drops-a-run-of-large-batches.md). A flipped weight or a spoiled optimizer has no such gradient, and is dropped as before.
So is any offer beside a rate that has jumped eightfold, or beside a gradient of over 512 times the usual size.

That bound cannot be avoided. A gradient of 60 times the usual size must count and one of 50,000 times must not, and the two runs differ in nothing but that factor.
An accepted batch raises the yardstick for two rounds, to at most 8 × 512 usual steps, which is still a twelfth of the wild one.

These other designs were reasoned about, and not built.

| option | what is wrong with it |
| --- | --- |
| Set the dropped work aside, and add it once the size recurs | A wild step that recurs would count twice, and a sound one that comes once would still be lost. |
| Keep the work in the model, and defer the offer | The trainer would go on from a wild step. |
| Skip the large step, as one that is not finite | The steps around it would stay, but each large batch would be lost. |

**Cost.** A note takes up to four more bytes for each sync in a run without a sampler. A fault that gives a lone trainer a gradient of under 512 times the usual size counts, as it did in 81ce9419.

**Tests.** `tests/outer/test_lone_trainers.py::test_without_a_sampler_a_rare_large_batch_loses_nothing` and the two after it, and `tests/torch/schemes/test_rates.py::test_without_a_sampler_a_lone_trainers_large_batch_counts`.
