# Workers with other samples under the same indices are not found out

Subject: Training. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

Found by a reading of the project's own record, by a model. Only the data set's length is compared. A digest of a few samples would differ
between sound workers whose augmentation or decoding does.

A fix from the samples would refuse programs that work. Take a worker whose data set masks tokens with a generator that it seeds from its own name and the index, and one
that was given other text. Each reads the same bytes every time, and other bytes than the run's, so even reading twice and comparing only
integers does not tell them apart. The first works today, though a model's review held that it bends the manual's rule of the same samples, so the proof is the one below. Only a name for the data, given by
the program, could tell, and that is a new option which programs would have to use.

**Tried, outside the product.** A digest of one batch, read through the loader with that batch's seed, was compared between processes of one program with one data set. Images that are resized
and get noise from PyTorch's seeded generator gave another digest with AVX2 than without. Tokens that are masked by the data set's own generator gave another in each of three
processes. So it would refuse sound workers, for floats and for integers alike.

**A second attempt** was the most careful rule: read 32 samples twice through the loader, and compare digests only if both reads gave the same integers. Each data set was read by two processes.

| the two data sets | verdict |
| --- | --- |
| The same tokens | Rightly accepted. |
| Other tokens throughout | Rightly refused. |
| One file of 100 differs | Missed. |
| Other tokens, masked anew at each read | Missed. |
| The same tokens, masked once at each start | Wrongly refused. |
| The same tokens, padded to each machine's own length | Wrongly refused. |

The last pair gives the same gradients if the model ignores its padding, and is other data if 0 is a word. The reads are the same in both, so no rule on reads is right in both.
A name for the data is the program's word, and would be the same on a machine with a stale copy.

**What is done.** `Sampler(fingerprint=...)` takes the program's word for its data, such as the hash of a manifest that lies with the shards. A joiner with another, or with none where the run has one, is refused before it loads anything.
A restore takes on a new fingerprint and keeps its place in the epoch, since mending one file changes the hash. Without one, only the lengths are compared, and plain DDP compares nothing.

**Test.** `tests/torch/test_limits.py::test_a_worker_with_other_samples_under_the_same_indices_trains_on_them` and `test_plain_ddp_checks_neither_the_ranks_data_nor_the_buffers_that_it_hands_out`.
`tests/torch/data/test_fingerprints.py` tests the fingerprint.
