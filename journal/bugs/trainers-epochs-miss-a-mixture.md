# Under Trainer, an epoch of a mixture repeated some samples and never used others

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One epoch made four passes over a small source, and left out a third of the large one. After a source was added, 440 samples came again.
After one was dropped, the run ended 13 steps later, with 434 samples unused and no decay. A lab that came late lost 188 of 800.

**Cause.** The connector turned the epochs into a count of samples, and made every source endless. The count was of the present sources, while the samples used
included dropped ones.

**Fix.** `num_train_epochs` is the sampler's `epochs`, and the run ends when the sources are used up. Its length comes from the sampler's state, and [the
schedule is made for that](../length-of-a-run.md). A source with `epochs=math.inf` is refused unless `max_steps` ends the run.

**Test.** `tests/torch/connectors/test_lengths.py::test_epochs_are_the_default_for_each_source_and_the_rate_decays_with_all_of_them` and
`tests/torch/connectors/test_lengths.py::test_after_other_sources_the_rest_is_used_once_and_the_rate_decays_with_it`.
