"""Which donor sends what, from live rates. All of it is pure."""
