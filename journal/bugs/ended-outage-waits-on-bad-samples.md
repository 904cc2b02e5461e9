# After an outage, workers wait for bad samples

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A small source was partly away for 8 s, and another had a few corrupt samples. Workers then stood still long after the outage had ended.

**Cause.** A batch that had been put off counted as being in an outage for five minutes, whichever of its samples failed.

**Fix.** The batch keeps up to four samples that failed when it was put off. Its outage lasts only while they all fail, and only for their source.

**Test.** `tests/torch/data/test_putting_off.py::test_no_bad_sample_is_waited_for_once_its_batchs_outage_has_ended`
