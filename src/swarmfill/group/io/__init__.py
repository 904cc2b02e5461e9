"""The sockets and the clock that drive a node."""
