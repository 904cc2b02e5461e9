"""Plain DiLoCo, in which the whole model syncs after each round of local steps."""
