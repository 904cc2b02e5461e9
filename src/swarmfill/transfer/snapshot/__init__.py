"""The trainer's half of a donor, which reads the state between two steps."""
