"""What both DiLoCos replicate and decide in a sync. Nothing here needs PyTorch."""
