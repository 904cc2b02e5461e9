"""The worker's own copy of the state: what may be done to it, and when it goes to a file."""
