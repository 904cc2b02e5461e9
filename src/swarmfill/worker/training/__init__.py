"""What a worker notes about the steps that it takes part in."""
