"""Loads the batches that the sampler deals to this worker."""
