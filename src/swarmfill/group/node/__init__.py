"""One worker's side of the group protocol, which puts the other parts together."""
