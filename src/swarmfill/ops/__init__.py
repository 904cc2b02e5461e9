"""What operators ask of a run: status, metrics, diagnosis, recovery and revocation."""
