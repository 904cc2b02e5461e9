# A resumed loop that rounded its count once for all epochs was refused

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With 9 batches and an accumulation of 2, `epoch * len(loader) // 2` raised `ConfigError` at a resume. 22d16f27 went on.

**Cause.** [The check of offsets](schedulers-offset-is-not-seen-after-a-resume.md) knew only counts that round each epoch.

**Fix.** It accepts that count too, rounded down or up. The first fix forgot the second. To round up within an epoch too let an offset of one pass, so only whole epochs are. The rate never depends on the count.

**Cost.** None.

**Test.** `tests/torch/integrations/test_scheduler_counts.py::test_a_resumed_count_may_be_rounded_once_for_all_epochs`
