"""What the adapter has to know about other libraries' optimizers and schedulers."""
