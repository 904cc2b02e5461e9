# A plain sampler after a mixture read past the end of its data set

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a handover from the sources "code" and "data" to a plain sampler, the workers died on index 10^14 + i.

**Cause.** A sample's number holds its source's slot, and only a mixture's loader took that off. "data" has slot 0 only if it is the first by name.

**Fix.** A plain sampler gives plain indices whatever its slot is, and takes them in its notes and its log.

**Test.** `tests/data/test_changed_sources.py::test_a_plain_sampler_goes_on_from_a_mixture_with_plain_indices`
