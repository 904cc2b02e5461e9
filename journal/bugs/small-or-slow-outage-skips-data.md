# An outage of one server, or behind a slow cache, cost sound samples

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With one of 32 servers away for 20 s, 98 samples were given up. Behind a cache that took 50 ms a sample, 3 of 800 were.

**Cause.** Each try judged by its own probes alone, so one lucky draw ended the wait, and each blame raised the usual share.

**Fix.** [A worker's reads are pooled into one test](../outage-test.md). A wait ends only when something that failed loads, or its time is over.

**Cost.** Up to 256 probes while unusually many fail, and 3 more for each earlier blame of a batch. A ruined file of several batches that is read in order now costs a wait, however small its share of the data.

**Test.** `tests/torch/data/test_outages.py::test_an_outage_of_one_server_costs_no_sample`
