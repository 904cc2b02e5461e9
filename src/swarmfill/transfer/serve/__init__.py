"""The sidecar's half of a donor, which answers joiners."""
