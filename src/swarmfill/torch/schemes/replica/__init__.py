"""Data-parallel training, in which all workers apply one mean gradient in every step."""
