"""The ways to train together: `Replica`, `DiLoCo` and `StreamingDiLoCo`."""
