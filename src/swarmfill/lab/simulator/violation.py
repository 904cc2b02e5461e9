"""What the checkers raise."""


class Violation(Exception):
    """A broken promise."""
