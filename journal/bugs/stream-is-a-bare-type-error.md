# A data set that cannot seek ended the worker with a bare `TypeError`

Subject: Training. Rank 3. Fixed.

**Found by** a model that tried Hugging Face's streaming data sets.

**How it showed.** `worker.batches` raised "object of type 'IterableDataset' has no len()". With a length added, as a user does next, the error came from deep in the loader.

**Cause.** The loader assumed indexing.

**Fix.** A `ConfigError` says that a lost worker's samples could not go to another, and what to pass instead. Streams are still not supported.

**Test.** `tests/torch/data/test_mixtures.py::test_a_stream_is_refused_with_what_to_use`, and `tests/torch/data/test_formats.py` for the real library.
