"""What the leader puts in each record: contributions, admissions, evictions and voters."""
