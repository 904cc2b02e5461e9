"""How a worker prepares, pulls the state and stands by."""
