"""Which worker trains on which samples: the sampler, its leases and its quarantine."""
